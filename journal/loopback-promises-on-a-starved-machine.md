# Why `TestPromisesOnLoopback` can fail

It failed once in CI, on seeds 555277208 and 555277209, and the output was lost. **That run's cause is not proved.**
The seed fixes the rounds but not the timing, so passing on it again says little.

## A slow clock, and a first batch that is overtaken

It failed again on seeds 411817378 and 411817379, with 204 of 206 probes on a link, and that time the files were kept.
[The product was wrong](bugs/slow-clock-unplaces-an-early-batch.md), and is mended. It needs a witness that restarts with a slow clock just before the cluster goes down, and no starvation.
The lost run may have had this cause, or the one below.

## A retried first batch

[This test once counted 19 of 20 probes](proving-age.md#a-retried-first-batch) on a link. That was a true wrong answer, and it is mended.
It needs only that an agent's second batch overtakes its first, and no long stall. Nothing records whether it was the same run.

## What starvation alone can do

The test passes over findings of the kind `deadline`. These others also depend on the machine:

| failure | needs | shown |
| --- | --- | --- |
| `recovery`: "reads were refused as stale while a majority was up and agents were reporting" | The checker's process, which holds the agents, stands for 60 s in a round that spares a majority. | Yes |
| "the run failed", in setting the cluster's networks | The servers take over 30 s to start. | Yes |
| `recovery`: a node or a verdict is not back in 90 s, or the last batches are not counted in 5 minutes | A stall that long. | By reading |
| `no false blame` | An answer is dated by its read's return. One that is 60 s behind names a link that has been repaired. | By reading |

The first is the checker's mistake. The cluster is right to refuse, and `checkRounds` never looks at whether agents were reporting.
It should go by the writes, as `checkFreshness` does. That is not mended.

One cluster with seed 555277208 was stopped with SIGSTOP in six ways, once each:

| stopped | for | findings |
| --- | --- | --- |
| The checker | 3 s in every 3.3 s | Deadlines only |
| The servers | 3 s in every 3.3 s | Deadlines only |
| The servers | 35 s in a round | Deadlines only |
| The servers | 35 s at their start | The run fails |
| The checker | 65 s | Deadlines, and the stale reads |
| All | 65 s | The same |

None gave a wrong count, order or verdict.

## Ruled out by reading

- A read that times out is `no_answer`, and the command exits 3 on it. Neither is a finding.
- Runs side by side cannot take a killed node's port: each process has its own loopback address.
