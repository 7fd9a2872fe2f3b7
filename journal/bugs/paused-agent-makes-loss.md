# A paused agent makes other sites lossy (open)

**Found by** an outside tester, at 7273763c.

**How it shows.** One of three agents gets SIGSTOP for 25 s. The other sites read `lossy`, and their series keep 17% loss. No verdict opens.

**Cause.** Its port stays bound, so its host neither answers nor refuses. To a sender that is packet for packet a dead way, which must be reported within seconds.

**Not fixed.** It looked like the same missing rule as [the restart's](restart-while-cut-off-made-loss.md), but there the sender knows the cause. These ways were weighed, and none was built:

| way | why not |
| --- | --- |
| Leave out losses to an agent that the cluster has not heard | A site that is really cut off is just as silent, and those losses are the evidence for it. |
| Take the losses back once the agent reports its stall | The sums lie in other shards and in the history, which only add. Remote write may have sent them. |
| Leave the port unbound | The kernel would refuse every probe as well as the agent answering it. |
| Once all flows to a peer are silent, send to a closed port of its host, and take a refusal as the excuse | This is the likely fix. It adds probes to every blackhole between sites, so it must be judged on fresh seeds, and a filter for the reflector's port alone would be excused too. A paused machine would still read as loss. |

**Test.** `TestKnownAPausedReflectorMakesLoss` is expected to fail.
