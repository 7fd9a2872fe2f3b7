# A way in read dead and `refuted` when its site's agents stopped

**Found by** testers (model-run), and left open by [the first fix](loss-of-bursts-and-repairs.md).

**Cause.** Its witnesses are flows to those agents, which then lose every probe. The verdict kept its named size only once it was `unwatched`, 30 s later.
In 1 run of 20 it never was: witnesses that were taken on after the fleet had forgotten the agents did not know their far site. Such a verdict would not have expired with a retired site either.

**Fix.** The solver is told which sites have sent nothing for 1.5 s. While a verdict's witnesses are sent to those, it goes out with its named size, and as `unwatched` in place of `refuted`. A new witness takes its far site from an older one to the same address. No probe moves.

**Test.** `TestAWayInDoesNotReadDeadJustAfterItsSitesAgentsStop`, which was an expected failure. It passes on 20 seeds of 20.

**Cost.** A way in that truly dies, and silences its site, shows its earlier loss unless it is named again. For a second before the name goes, 2 seeds of 20 show 17% for a true 5%.
