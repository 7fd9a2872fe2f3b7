# One rule for an echo

**Problem.** An outside tester hid large faults behind named ones in four ways: a drained link, any reroute in the fleet, a named link with a sixtieth of the traffic, and a delay that flaps.
Each hidden fault had no verdict and no page. Harm could pass for an echo by six routes, and each asked its own part of the questions. Only one of them knew the limit of twice the traffic.

**Rule.** `causes` asks whether a fault can be crossed now, is heavy enough and began with the harm. `putDown` asks about traffic, and nothing is muted as an echo without it, or without `tooLarge` for bursts.
What is left of the routes only says which shapes of harm are offered to it.

## A reroute

| a reroute stands in for a common onset | result |
| --- | --- |
| Always, as before | Any later fault is an echo, in any part of the network. |
| If the harm's own flows moved | Not built. A drain that moves replies onto another lossy link would still be hidden. |
| Never | Not built. A rehash passes a true echo to flows that were well, so each drain would page again for an old fault. |
| **At a suspect that had this fault's echo before, and spares some flows** | Both hidden faults get verdicts 8 or 9 s after their onsets. A true echo still gets none after a drain. |

The list of such suspects was there already, for retries. Asking which of them a harm's flows cross would be more exact, but costs up to 64 searches of 12 flows for each fault, in every look.

## What failed

- **The limit on traffic alone left a tiny delay hiding a large one.** The harm was found too large from second 48, and still got no verdict. A trial that takes its harm for an echo ends within 2 s, and new harm beside a fault waits 5 s. Each trial began that wait anew. It now runs from the cause's first doubt. The tiny outage's second verdict came at 53 s in place of 89 s.
- **Comparing delay with a flapping cause's pauses found only harm that spares no flow.** Again the trials ended before they had 5 s of a pause. A trial is now not cut short while its cause pauses.
- **Witnesses for all harm under an unproved name** kept a repaired delay open for good, on 2 throws of 2 that passed before. The flows had moved onto a longer way, whose delay became a group of witnesses. Delay now gets them only after a relapse.
- **Flows that a rehash moved onto a named dead link** got a second verdict, which outlasted the repair. A reroute also stands in where the fault itself is among the harm's candidates.
- **Reopening a cleared name only for its very link** gave a flapping link behind a silent router a second id, on 1 day of 180. Any step that leaves that silence by the same address now counts.

## Before and after

Both sweeps use fresh seeds. The build after has this rule, the test of direction for a stretch's networks, and the fix for outlasted names, and one for moved traffic that was later taken back. They were not run apart, and later fixes were judged only by the pooled tests.

| `lab days --seed 9100 --all`, the first 180 days | before | after |
| --- | --- | --- |
| False blames; false all-clears | 0; 3 | 0; the same 3 |
| Misses; hidden for 90 s | 192; 17 | 192; 17 |
| Second ids | 12 | 13, before the last fix above |
| Stuck; verdicts in calm | 14; 7 | 13; 8 |

| `lab bench --loop --faults 25 --gap 4 --hold 45 --runs 8 --seed 9300`, 200 faults | before | after |
| --- | --- | --- |
| Named in 90 s; median time | 158; 9.2 s | 154; 8.3 s |
| Placed | 4 | 6 |
| No verdict in 30 s | 22 | 25 |
| False blames; false all-clears | 1; 0 | 1; 1 |
| Second ids | 6 | 8 |

Neither sweep shows a gain, and neither has many of the tester's cases. Five names went in one event, in which six branches of one diamond failed together.
The false blame is a parallel link's twin. The false all-clear is a name through a silent router, one of whose listed links failed as its own fault ended. Neither was traced to this change, nor shown to be apart from it.
The pooled tests' first throw and the tester's scripts are the rest of the evidence. The machine was too busy for more seeds.

## Left

- Harm of the same loss that begins with a named fault, and hurts under twice its traffic, is still its echo. No probe tells them apart.
- A named link that only flows between agents cross has no size, so it explains any amount of harm on a way back that began with it.
- A link that carries over twice as many replies as probes now gets a second verdict for its echo, as `alerts.md` always said.
- A later delay on under 15% of any link's flows still passes for the echo of a steady one of the same length.
- The rule did not make the code shorter. The tests for shape, for uplinks and for silence all still decide cases.
