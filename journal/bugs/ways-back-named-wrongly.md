# Wrong answers about ways back

| wrong answer | cause | what was done | check |
| --- | --- | --- | --- |
| A fault on a way back gets a healthy link named, or the wrong direction | A fitted pattern stood in for proof. | Fixed by [the fixed way back](../fixed-way-back.md). | None in 240 runs of three networks, nor in 8 runs of each of three replays |
| A policer on a way back gets a parallel link named | The dose test passes on the echo's earlier probes. | Still open. Its own seed now passes by luck. | 2 runs of 24, after 8 clean ones had misled me |
| A fault's echo is named `return_path`, also that of a router or an outage | The two onsets were not seen to meet, or the outage had taken an older verdict's date. | Widened: no way back is named beside a named fault of its size that began, or was placed, within 45 s. | The outage showed it in 1 run of 20 before. The router's seed is clean, and so are 79 more lossy routers. |
| A rehash onto a slower way back is named | No probe tells it from a slow link. | Widened: it is `undetermined` if other flows got as much quicker, or were as slow before. | None in 5 runs. Before, it showed on the first seed. |
| Senders that take no plans get `return_path` | Nothing had cleared their way out. | Widened: that name needs hop replies. | It never showed on our copy of that network. |
| A way back gets its target named | Its neighbours looked well. | A listener that has received the lost probes now blocks that name. | Not measured apart |

The rehash stays open, since [closing it](rehash-named-as-a-way-back.md) once cleared a true delay. My first version checked each look alone, and one look without the signs named it. The sign now stays with the verdict.

## One hard network

`lab sweep --family clos --seed 9027 --only link:l122:r31` breaks one of two parallel links into a router that answers from the link out. Few flows cross it, and many replies do.

- Its sibling was named late, in 1 run of 7 at b632c0dd too. The fit flipped from a quarter of the flows to all of them, most likely as the spared flows' counts aged out. A claim that has been uneven now needs 9 nats to pass for even.
  It came back with a fit that had never been plain either way. So a claim whose flows have lost two probes each must also favour all of them over some, by 3.5 nats. That the router answers from the link out still goes unnoticed, and the sibling is still named in 1 run of 10.
- It was named `return_path` in 4 runs of 8 once listeners could prove that. The name is true, but a trace does cross the link. It now waits while a trial sees probes lost at a router of those flows. It still shows in 2 runs of 7.

## A name that lapsed early

A way back keeps its name for 45 s after a trial last saw its harm. That time was read from the harms that the verdict still held, so it went backwards when the newest trial ended. It is now kept with the verdict.
