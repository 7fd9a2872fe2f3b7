# Backing off from policers

## The problem

[The first clean headline](first-clean-headline.md) kept dozens of policers at 2 to 15 times their rate. The fixes that followed stopped most false names, but not the load.
It shows with 48 to 60 agents under `--lag 2s`. A throwaway build counted what each policer was offered, by the packet's purpose. At the one in `hidden-policer.json.gz`, of 1,000 a second:

| probes a second | steady | trials | witnesses of lost probes | in all |
| --- | --- | --- | --- | --- |
| before it filled | 686 | 32 | 8 | 911 |
| 20 s later | 319 | 2,621 | 833 | 4,304 |
| 100 s later | 187 | 2,054 | 569 | 3,206 |

The caps worked on steady probes. But the policer hid behind over 40 places, each was tried again after 15 s, and each trial's push rang the others' alarms.

## Options

Thousands of probes that policers dropped from second 60 on, in one run each with `--lag 2s`. Each row is on top of the last, but for the rounds. The networks are `lab gen --quirks policers=SHARE`.
The first row's runs of 95001 and 95003 lasted 160 s, and the others of generated networks 150 s.

| change | hidden | internet 95001, 15% | clos 95003, 15% | internet 95021, 6% | clos 95023, 6% |
| --- | --- | --- | --- | --- | --- |
| Before | 118 | 423 | 226 | 162 | 24 |
| All known limits are tested in the same rounds. Caps follow the steady loss. Agents do not trace flows that keep losing some probes. | 134 | 414 | | 255 | |
| In place of the rounds, trials of *choked* flows take turns, and other trials do not draw them | 99 | 281 | 75 | 104 | 8 |
| Heavy loss that our load may have begun must first outlast a *hush* | 33 | 114 | 51 | 86 | 8 |
| The last build, without the agents' part, and with that hour's other changes | 7 | | 47 | 98 | |

**Wrong guess: that a policer can be managed by its places.** A full one drops traces, so new places with holes keep appearing, and their first trials were no part of any round.
That design is the commit "Test all known limits in the same rounds, and let caps follow the steady loss".

Flows need no map, but at 0.3 probes a second one takes half a minute to show that it is choked. So turns end an overload, and the hush shortens its start.
[The first hush](policers.md) failed because it took loss that outlasted it for a fault. This one only comes before the swing, which must still pass.
With turns alone, one policer was named: busy agents sent fewer traces as the trial sent more, so its load never moved. Another got a verdict. With the hush neither did.

The agents' part cut retraces at full policers from 66,000 to 25,000 on 95001, in the row that dropped no fewer. It also changes the map wherever a host is lossy.
With it, `TestADeadProviderIsSizedByAllThatItCutsOff` showed 65% of traffic for a true 48%; why was not traced. It went, in "Let agents trace lossy flows as before".

## What it cost true faults, and the mends

- Flaps choke flows too, and the next trial then drew only healthy ones. Turns now begin once a policer has been met, and stop in a storm.
- A verdict's witnesses heed no hush, so 30% loss was never named. After 20 s any load will do, unless other trials are loading the same holes.
- The echoes of heavy bursts were hushed and capped, which blinded healthy links. A second fault beside them failed its test on 9 of 20 fresh seeds. Echoes now get neither, and 2 of those 20 fail.
  In the two earlier failures that were read, the right trial ended for want of a direction, and not at a limit.

270 fresh runs of six agents (`heavy-loss`, `already-bad`, `bursty`, `plain-one` and `reroute-because`, with 3% of links policed) named 112 faults before and 113 after, with the agents' part.
Heavy loss had no verdict in 30 s for 23 before and 28 after. Names that were slow to clear went from 4 to 10, which was not traced. **False claims went from 0 to 6, in two runs:**

- On `heavy-loss` clos 95252, probes that no gauge shows filled a policer, and the onset seemed to come under a load that was borne. The flows' own counts now add to that load, and the seed is a test. Other dice may be why it passes.
- On `reroute-because` clos 95244, the branch beside a silent router's was named. No link had a limit or a full policer. It is not mended.

## Others of the kind

- A large fleet named 85% loss with no calm. The test allowed for 1,500 unseen probes a second, where a policer of 2,000 that loses so much bears 13,000. The bound is now on what gets through. That it was a policer is not proved.
- A cold fleet named a host that answers 50 probes a second. Its answers to the trial stayed at 26 to 37 a second throughout. A host whose flows were new at the onset must now be seen to double them. Two runs of 60 agents did not show the bug, so the test has only those counts.
- A recording's policer was named once its gauge had come to take the slight loss for normal, and the load for borne. The doubt now stays if a fifth of the flows were new. Without that condition, a true fault lost its name.
- Gateways with one private address now have a reply limit each. The list of limits shows the lowest, at the plain address.
- An outage in a router's first seconds can still pass for a limit. A second test for routers asked under 100 times a second did not reach the known case, which asks 200, and was dropped.

## It is not in the product

On a08e91ca three tests failed that pass on today's code, which also lacks two other changes. Interim figures with 3,000 agents showed no gain, as the merge's message says. That was wrong: in the end it named 276 of 358 faults against 240, with at least 16 false blames against at least 6. That commit is kept in the history.
