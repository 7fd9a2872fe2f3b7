# Lost quorums, clones and lying agents can bend a verdict

These are open. None has a test that shows it, as none has a seed that repeats it.

**Found by** the project's own fault runs and experiments, before 14f837d.

| how it showed | what is known |
| --- | --- |
| The link after the faulty one was named, after three losses of quorum in 25 s. | [Once in 780 rounds](../checking-promises.md#with-one-solver). The same seeds did not repeat it, and the cause was not traced. |
| A link was named in the wrong direction after an agent was cloned. | [Mostly mended](../cloned-agents.md#a-clone-spoilt-the-map): 1 run of 40 is left. The loser's last few batches can still land on the winner's flows. |
| One agent's false results turn a name `undetermined`, or get its own site's way back named. | [It can no longer name or clear a link](../one-agent-and-the-rest.md#lies) that others watch. Stricter rules dropped honest witnesses, and gave more false claims. |

No fix was tried for these since. The other known ways have their own entries: [a parallel link](parallel-link-named.md), [two faults at one router](claim-ends-inside-a-tunnel.md#two-scripts-that-no-solver-can-pass), and [a slower way back](rehash-named-as-a-way-back.md).
