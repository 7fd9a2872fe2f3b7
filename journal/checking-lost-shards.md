# Checking standbys and the solver that skips

[Standbys](lost-shards.md), a solver that skips the log, twins that come back one at a time and a leader that yields act only on a busy cluster. The fault tests in CI are too light to reach them.
So someone who had not written them read the code, and ran the fault checks on a build with lower thresholds:

- `Inertia` was at least 2 s.
- Every site shard had a standby, renewed every 5 s.
- The solver skipped once it was 1 s behind.

That build was not kept. Nothing here ran at full size, or across an upgrade.

## What was wrong

| fault | found by | now |
| --- | --- | --- |
| After any handover a busy solver had no time yet, so it seemed years behind and skipped again, for good. | Reading | `TestASolverThatHasJustHandedOverDoesNotSkipAgain` |
| With full disks on three voters, both solvers skipped. An unsound copy gave no checkpoint, so there was no room for the handover. It was still stuck after 130 s. | Reading, then real nodes | It replays for its checkpoint, and was back in under 20 s. `TestAShortDiskGetsItsCheckpointWhileTheSolverWaitsForAHandover` |
| The solver never got its twin back on 2-core nodes, on a slightly slow one, or while a node was down. Nor did site shards on a cluster that is 60% busy. | Reading | `TestANodeThatComesBackRestoresEveryTwin` |
| Placement dropped the only running copy, beside one that seemed down. | Random faults, 5 seeds of 60 | `TestNoPlacementDropsTheLastRunningCopyAndEveryTwinComesBack` |
| A shard with one copy could not be moved. | Reading | `TestAShardWithNoTwinCanBeMoved` |
| The lead could go every 16 s to a node that cannot keep it, or to one that is being drained. | Reading | `TestALeadThatKeepsComingBackIsHandedOverEverMoreSeldom` |
| Losing one node dealt the standbys again: of 11 shards that were left with one copy, none kept its own. | Counting | Such a shard keeps it. |

The fault runs found none of these. They restart nodes within seconds, and none ran a build that had the first fault.

## What held

| run | standbys started | skips | outcome |
| --- | --- | --- | --- |
| `lab chaos`, two clusters of five voters at 20,000 results/s, 134 rounds | 320 | 17 | No violation. |
| The same after the first fixes, with `bridge` and `full-disk-all`, 141 rounds | 212 | 30 | Two waits were too long. See below. |
| The same after all of them, without `bridge`, 96 rounds | 171 | 13 | No violation. |
| An outside recorder of every kind of request, five voters, 16 faults | 40 | 5 | Two waits were too long. All else held. |
| The lab's agents on four workers, with moves, kills and closed verdicts, then `audit` | 44 | 6 | No copy differed, no verdict vanished, and the counts agreed. |

So promises 1, 2, 4 and 5 of [guarantees.md](../docs/guarantees.md) held, and no run made a false name.

In virtual time, a solver was saved at 40 s, lost at 90 s and resumed from that save at 110 s. In 106 runs on four small networks, one fault (4% or 20% loss, a dead link, or a delay) began and ended before, in or after that span.
No repaired fault was named again, and no open one was cleared early or given a new id. Some of these faults got no verdict even before the loss, and so show nothing.
In 44 more runs with only reroutes, limits on replies or sick hosts, no link was named.

## What a skip costs

- It takes 8 to 9 s whatever it saves: 5 s of silence before the handover, and 3 s to settle. After a power loss, reads were fresh in up to 14 s with a skip, and in about 2 s without.
  Twice a `bridge` cut off both solvers, and the watermark stood for 10 to 11 s.
- A second loss before the next checkpoint replays the log and then needs another handover. Reads were fresh after 15.3 and 20.1 s, against the promised 15.
- A named link widened to a segment that holds it in 3 runs, for 2 to 12 s.
- A fault that begins and ends while the solver is lost is never shown.
- `audit` recounts every batch, but reproduces no answer between the handover and the next checkpoint.
