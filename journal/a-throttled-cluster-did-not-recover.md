# A throttled cluster stopped naming, and grew until it was killed

**How it showed.** [At 2M results/s](headline-with-failures.md), five slow 4-core nodes named 4 faults in ten minutes and ran out of memory. Verdicts said that paths were unsure. Flows' journals were about a quarter of the heap.

**Cause.** A batch that is throttled for 2 s joins its agent's backlog. Backlogs waited from a pressure of 0.1, which a solver 6 s behind holds for good.
So gaps never closed: results named nothing, and each flow kept a journal, which added to the load. Surveys of what incidents hurt took 16% of all CPU, in the shards' own queues.

## Options

All are on top of thinning the steady probes.

| | change | kept |
| --- | --- | --- |
| order | A throttled agent keeps its batches in order for 20 s. | no: c3fbc1f5, reverted |
| slack | A solver under 15 s behind holds nothing back. | yes |
| surveys | While probes are thinned, surveys get a tenth of the time. | yes |
| room | A refused backlog thins probes too. It needs slack, or they would stay thinned. | yes |
| cuts | The bound on results that wait for a cut grows with the fleet. | yes |

One run each on five 4-core nodes. These hosts were faster than those that collapsed, so **the collapse itself was not run again**. Hosts differ, and only large differences mean anything. Slack and order were not run alone.

| 480 s, 151 faults | named | false blames | oldest watermark | batches left 30 s after the end |
| --- | --- | --- | --- | --- |
| none | 63 | 34 | 57 s | 77,227 |
| order, slack | 69 | 33 | 46 s | 0 |
| and surveys | 82 | 25 | 50 s | 0 |
| and room | 70 | 29 | 43 s | 0 |
| all but order | 105 | 4 | 33 s | 0 |

**I had looked in the wrong place.** In every run the watermark was 23 to 30 s old at 300 s, and four had hardly been throttled. A guard against floods forced a cut at each 4M results, or 2.25 s, where the solver needed 2.5 to 3.7 s.
Cuts queued, and names outlasted their repairs. With cuts alone the age at 300 s was 7 s, and under 11 s until then. The next runs have it, and lose the leader and one more node from 300 to 360 s.

| 600 s, 233 faults | named | false blames | until the watermark passed the crash | batches left | largest node |
| --- | --- | --- | --- | --- | --- |
| cuts | 111 | 4 | 25 s | 151,982 | 16 GiB |
| and order, slack | 112 | 29 | 60 s | 179,520 | 14 GiB |
| and surveys | 141 | 6 | 50 s | 6,562 | 16 GiB |
| and room | 114 | 36 | 100 s | 0, and counts exact | 18 GiB |

The stall goes by which copies died, and the false blames by the stall. The last was made longer by [a solver that differed](bugs/twins-differed-at-kestrel-size.md).
Only room emptied the backlog every time. Surveys named more both times. Order showed no gain.

**Costs.** Lists of what incidents hurt come late under overload. A backlog keeps probes thinned for longer. A host may hold 8M results for a cut, where it held 2M.

**Tests.** `TestAFleetsUsualRateForcesNoCutOnASlowSolver`, `TestOnlyASolverThatIsFarBehindHoldsAgentsBack`, `TestSteadyProbesMakeRoomForBacklogsButNotForImports` and `TestSurveysRestOnlyWhileProbesAreThinned` each hold one rule. None runs the whole circle.

**Memory is still not bounded.** With all that was kept, 2 of [the last 10 runs](runs-before-636a9491.md#on-the-wall-clock) lost most of their nodes at 17 to 19 GiB of 20, with no panic logged. Nothing limits the journals or the snapshots in flight by bytes.

**Still open, with no test.** Two dead nodes of five nearly always held both copies of some shard. To rebuild one took 14 to 73 s, so the promised 30 s was missed in three runs of four, and acknowledgements stopped for up to 17 s. A third copy would end that, for half as much CPU again.
