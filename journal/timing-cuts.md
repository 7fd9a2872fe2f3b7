# Cuts that wait for the solver, and not the other way

## The problem

With the collapse gone, a cut took 7.2 s to its ruling, of which the solver's step was 3.8. Its reports waited 1.8 s in the solver's queue. Cuts were spaced by a mean of earlier steps, and three could queue, so one long step delayed the next several.
The solver also shared a node with the leader, which spent 0.5 cores on the log and 1.1 in the kernel.

## Options

Let S be the solver's step, and C the shards' time for the same evidence.

| | from a result to its ruling | at S = 1.2 s, C = 0.55 s | |
| --- | --- | --- | --- |
| Cuts 1.5 S apart, as before | 0.75 S + C + S, and the queue | 2.9 s and the queue | |
| **Each cut timed so that its reports meet a free solver** | 0.56 S + C + S | 2.4 s | built |
| A cut every 250 ms, and the solver takes all that are complete | 0.5 S + 0.33 s + S | 2.1 s | not yet |

These are estimates. The steady beat is the design, but it gains about a tenth of a trip while S is over a second, and it adds to S: a report holds at most 1,024 flows' losses, so rare cuts hide work.
Shards would also pay their fixed cost eight times as often, on nodes that have no cores left. **It pays once S is near 0.3 s.**

A step is a fixed part F and a share e of the evidence's time. With a rest of an eighth, cuts settle 1.125 F / (1 - 1.125 e) apart. So the beat is short only while e is well under 1, and e was 0.8 to 0.9 in every run.

The solver's twin must replay the same steps, and can catch up only in the rests. So the rest is half a step while the twin trails.

## What it gained

One run each, on different machines. The second also has the solver off the leader, a smaller budget for looks, and one worker for each core, so only the queue's row is this change's alone.

| mean, s | before | after |
| --- | --- | --- |
| the reports' wait for the solver | 1.78 | 0.21 |
| the solver's step | 3.80 | 1.83 |
| cut to ruling | 7.23 | 2.98 |

## Whose turn it is

All copies on a node count at the same cut, and half of them are not waited for. Turns now go by deadline, and a twin's is 0.3 s later. With strict priority, a busy node's twins would starve and reload.
For the shards up to the 90%, the wait for a core before the report was 0.03 to 0.16 s, against 1.3 s in all for 636a9491. The last shard still mostly waits for a core, because the solver leaves three nodes for 28 copies.
