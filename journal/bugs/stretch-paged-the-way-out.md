# A placed verdict paged the way out for a fault on the way back

**Found by** an outside tester, on the real programs.

**How it showed.** Beside seven names, loss on replies was `placed` in the network of the forward path, and paged it. Both of that network's balancers hash a flow and its reply alike.

**Cause.** A stretch needed only siblings for its direction. Without a second witness it was listed both ways, as if fooled siblings meant the same links backwards. They mean any way back.

**Fix.** A stretch is put to `orient`, as a name is. One that fails keeps its own verdict and its candidate, as `no_direction`, and gives no networks. Nor does one whose router sends each packet its own way.
Dropping such stretches is shorter, but their faults would share verdicts again.

**Test.** `direction.txt`, "in a crowd, a stretch gives no networks on the word of siblings". The old solver gave a wrong network on 4 of its first 5 seeds.

**Cost.** A true stretch with only siblings to speak for it calls nobody. See [the figures](../one-rule-for-an-echo.md#before-and-after). It was not measured with 3,000 agents.
