# Trials got a twentieth of a router's replies

**Problem.** With 3,000 agents, and nine routers in ten limited, 122 to 126 of 300 faults got no name in 90 s. The guess was that calm traces flood those routers.

**Result.** Most were not flooded. The planner and the trial had each cut their own questions to a few a second. With that and some needless vetoes mended, **two runs named 210 and 215, against 174 and 178.** False blames were 7 and 4, against 5 and 9. Names are not shown to come sooner, and the usual network gains nothing.

## How it was found

A throwaway build logged each alarm, look and ending with a few of its flows, and the emulator's routes then told which fault those crossed. Each half second of a fault went to the furthest step that any of its trials had reached.
In virtual time it also logged what each router was offered, and what the planner granted.

The small networks have 500 agents and about 3,300 routers, as in [a verdict for each fault](one-fault-one-verdict.md#before-and-after), with seeds 61101 and 61102 and `--gap 1`. They ran for 200 s, and faults count if they began by second 170.

A clean router needs about 130 replies to give 4 nats against a loss of 3%. At routers that answer 50 or 100 a second, the median trial counted 3 and 5.

| cause | how it showed | change |
| --- | --- | --- |
| **The planner was testing for a limit.** A fault or one burst makes replies go missing. The test then allows the rate that happened to be asked, for up to 90 s. | A quarter of the routers that trials wanted were under test. Those that answer 100 a second were allowed 23 at the median, and a quarter of them under 10. Limits that had been learnt were right: 97. One router with no limit was held to 12 for a whole fault. | Meanwhile trials may take a router to answer 50. Steady leases keep to the test. |
| **One burst ended a trial's questions.** Its own siblings and the traces of other trials on that fault come in the first seconds. | A router was offered 187 probes a second for 5 s. The trial dropped its counts, and asked 3 a second from then on. | Under light loss only the overrun seconds are left out, and the pace stays at 25 or more unless every second is overrun. A suspected limit no longer caps it for good. |
| **A doubted hop passed for a sprayed one.** | Right claims at 100 nats and more waited for a minute, at routers that balance by flow. | Flows that suffer and meet one next hop time after time lift the doubt. |
| **That doubt came from an earlier balancer.** Agents doubt every hop after a sprayed one. | At full size it still held about seven faults, at routers with no such balancer near. In three panels with 500 agents, 39 of the 45 doubted flows had an earlier sprayed hop. | Such flows do not count, if 24 others pass the router. |
| **Siblings vetoed one-way counts.** | The two largest faults of one network had up to 190 nats for the way out, and no name. Their siblings suffered too. *Guess:* those cross the link in their holes. | Siblings yield to 28 nats of one-way counts, 14 of them beyond any one rival, with a bracket. |

Lost replies prove no more than before at a router that was overrun: the test for bursts still sees the seconds that were left out. Only its clean replies gain.

## Measured

Seed 730915 of `kestrel-wide`, on the wall clock, each run on its own machines. The new builds also wrote the log. Neither had the change for an earlier balancer.

| of 300 faults | before | before | with a fix to agents' false reroutes, alone | these changes and that fix | these changes, and two patches against retraces |
| --- | --- | --- | --- | --- | --- |
| named in 90 s | 174 | 178 | 174 | **215** | **210** |
| in 30 s; in 15 s | 137; 84 | 126; 52 | 119; 34 | 155; 83 | 165; 94 |
| as one link | 92 | 89 | 96 | 118 | 123 |
| placed | 54 | 56 | 54 | 24 | 27 |
| false blames; false all-clears | 5; 0 | 9; 0 | 3; 0 | 4; 0 | 7; 0 |
| vague | 8 | 5 | 5 | 5 | 8 |
| the solver's step, p50, s | 0.40 | 0.71 | | 0.53 | 0.53 |

The two patches took a withdrawn hop for no move, and traced a sample before the whole panel. They were left out, since the agents' fix ends the same retraces at their source.

| of 96 faults, with 500 agents | named | in 30 s | in 15 s | as one link | vague | false blames; false all-clears |
| --- | --- | --- | --- | --- | --- | --- |
| before | 72 | 66 | 58 | 37 | 2 | 0; 0 |
| the changes, but for the earlier balancer | 77 | 70 | 60 | 44 | 6 | 1; 0 |
| only the room during a test | 73 | 64 | 57 | 40 | 4 | 0; 0 |
| the changes, and the two patches | 81 | 75 | 64 | 51 | 7 | 0; 0 |
| the same, without repeated answers | 80 | 68 | 59 | 46 | 7 | 0; 1 |

The changes were written from these two networks, and chance moves a row by about three names. With the changes and the patches, the median replies at routers that answer 50 and 100 a second rose to 6 and 16.
**No change is shown to gain by itself.** The room alone left those replies at 3 and 6. The pace alone named 42 of the first network's 53, against 39, and 45 with all the changes. The two vetoes were not run alone.
The false blame named a link near a fault, after a router in a tunnel. It has no log.

A last run had every change, and other changes to the solver. An agent crashed near second 600, so only the faults that began by second 500 count: 167 of 248 were named. The runs in the table had 150, 149, 149, 177 and 174.
On the usual network that build named 269 of 300, with 6 false blames, against 270 and 271, with 7 and 8. Its median was 11.3 s, against 8.4 and 10.1, and its step 0.56 s, against 0.34 in the second of those. One run cannot say whether that is the build's or the machines'.

## Only in large fleets

The room and the pace act from about 400 agents on. At first they acted everywhere, and two tests with a few agents failed. Each was then played on 24 seeds.

| test | failures with; without | |
| --- | --- | --- |
| `TestAVerdictLastsAsLongAsItsFaultThoughTheProbePortIsClosed`, at a loss of 20% | 5; 0 | A firewall's resets passed for answers until the verdict had cleared. *Guess:* more hop probes delay the trace that finds the firewall. **That was not tried in a large fleet.** |
| `TestAnEgressProbesEachPrefixThroughAnIncident` | 19; 15 | Some prefix gets no probe by the other egress for 8 s, after traffic moves back. The test's own seed is a lucky one, and the defect is not mended. |

At 667 probes a second in place of the test's 200, the first failed on none of 24 seeds, with both changes. So the hop probes most likely use up a small agent's rate.

Nothing was measured between a few agents and 500, so the bound of 400 only says where the gain was seen.

## What is left

These are the 90 misses of the run with the two patches, by the step at which each spent most of its time.

| step | misses | |
| --- | --- | --- |
| No trial at all; none for most of the time | 17; 17 | See below. |
| Too many routers, or rivals left | 31 | Most of the ten that were read had several holes in the stretch. |
| Links cannot be listed | 13 | About half are still the doubt of spraying, where the next hop is a hole or few flows take it. |
| A vague, wrong or late finding | 6 | |
| No harm shown, or an end not ruled out | 6 | |

A fault that was named spent on average 3.8 s with no trial, 4.2 s with one that had shown no harm, and 6.3 s too wide.

**All 200 places for trials are taken, all the time.** Four trials in ten show no harm, cross no fault or policer, and are evicted after 9 s. They hold 57 places. No retry was running at 140 of 146 samples.
While faults keep beginning, new alarms go first, and there are always enough of them. So an alarm that is over 20 s old, or at a gauge that was tried before, is never reached. One rang at 200 nats for a minute.
The threshold is 15 nats, which a thin or diluted fault may take over 20 s to reach.

**Try first:** rank alarms by how many hosts their witnesses go to, and let newness count double in place of coming first. [This patch](tried/alarm-order.patch), on db70751a, has that. It has not been run.

## Wrong guesses

- **That the planner's test was the one cause.** Lifting it alone named one more fault of 96.
- **That the routers were flooded in calm.** Those at the first 22 faults of one network were mostly offered a tenth to a half of their limit. Floods came with the fault's own trials.
