# How the leads in the ledger and the server came out

A model's reading of the code left these, none of them shown.

| lead | outcome |
| --- | --- |
| `ReadLog` stops short | [Fixed earlier](bugs/log-read-stops-short.md). |
| An evicted verdict's watermark goes back | Fixed earlier: `TestAVerdictThatIsGoneSaysSoAndKeepsItsWatermark`. |
| `/v1/history` serves an unwatched link | Fixed earlier: it has the check of `/v1/verdicts`. See `TestWhatNoProbeReachesIsNotWatched`. |
| `cluster replace WORKER VOTER` | [Fixed earlier](bugs/replace-demotes-a-voter.md). |
| A worker on `:7400` lacks a certificate for its address | [Shown and fixed](bugs/worker-and-a-node-with-no-address.md). |
| A follower on a slow link never catches up | [Shown and fixed](bugs/slow-link-spent-on-checkpoints.md). |
| A checkpoint holds a lock that Raft needs | [So it did; fixed](bugs/checkpoint-held-up-raft.md). |
| A backlog evicts an agent's live start | [Fixed earlier](bugs/old-starts.md). |
| Agents' names are never forgotten; lagging sites push an answer past 32 MiB | [Shown and bounded](bugs/names-without-a-limit.md). |
| Each stalled reader holds a list | [Shown and fixed](bugs/each-reader-held-a-list.md). |
| 4,000,000 targets take 2.2 GB | Still so. On an idle node with 3 shared cores the peak was 2.4 and 2.6 GB in two runs. In the longer one the watermark stood for about 20 s, and 0.8 GB stayed. That is the largest list allowed. |

## Delayed commands

The simulation already delayed and repeated messages, orders to recover and changes of members. Its entries meant nothing, so it could not see a list undone.
`TestDelayedCommands` sets lists through the same faults, and gives the acknowledged log to the real state machine. In 12 seeds, 68 commands were logged after a later one had taken effect.
With the check for that taken out, seed 1 fails.

The search draws none. Its entries have no content and commit in one step, and the rule is the state machine's alone: `TestNoCommandTakesEffectAfterALaterOne` draws its orders.

## Three expected failures that stay

- **Two voters, two clocks and no logged offsets.** One clock reads a second after the last cut, and the other an hour after. That is a quick restart with a fast clock,
  or an hour's outage in which one clock stood still. The inputs are the same, so no rule is right for both. The earlier clock would serve hour-old evidence as fresh, so the later wins.
  Going only a minute past the last cut hides no outage, but is wrong in both cases, so it is [kept for wide gaps](bugs/recovery-took-a-fast-clock.md).
  A machine that has stayed up [now breaks the tie](bugs/ties-of-clocks.md).
- **A backdated stray revocation.** [Only the machine's uptime shows the wrong clock](bugs/slow-clock-backdates-a-stray-revocation.md), so it stays if that machine restarts.
- **A site shard with no core left.** A replay from the checkpoint would help only if the log did not cause the crash, and nothing of the wreck could be read, and there is no twin.
  The test starts after the decision to start afresh, when the totals are gone. It was not tried.

## Later fixes, tried without the fix

Each was taken out again, a file at a time, and its tests were run.

| fix | without it |
| --- | --- |
| [A second survivor](bugs/second-survivor-captures-empty-nodes.md), [an earlier release's lists](bugs/earlier-list-not-salvaged.md), [a wild clock](bugs/recovery-took-a-fast-clock.md) | Each test fails. |
| [An inherited name](bugs/inherited-name-taken-back-early.md) | Each of its two rules has a test that fails. |
| [Three messages](bugs/messages-that-mislead.md) | Each test fails. `cluster list` had none, and now has. |
| [A command on a removed node](bugs/command-on-removed-node.md) | The test passed without the server's part. A second one fails. |
