# One fault hid or ended another

**Found by** a tester who ran pairs of faults with real agents and a webhook.

**How it showed.**
1. With one lossy host, a blackout of all traffic never paged. It was shown as the host's verdict, at 2.5% of traffic.
2. A named uplink fault vanished when one of its site's two agents went dark.
3. A dead host was `cleared`, or vanished, after an outage of the link before it.
4. A verdict of 100% loss outlived its repair, where a 10% fault lay on the same flows.

**Cause.** A trial kept its incident wherever it moved, and any finding on an incident's flows could take that in.
1. The host's trial moved to the dead router. Its worry was filed under the host's incident, which only took its name back and kept its figures.
2. The uplink's trial found the site's other agent sick. That finding is quiet, and absorbed the worry and so the verdict.
3. Read from the code: the host's trial heals on a wider panel, in which one host is lost, or the outage's finding takes its vigil's flows.
4. A vigil noted that the loss had lessened, but the verdict kept the figure of its last trial.

**Fix** (`overlap.go`). An incident accounts only for harm that its place explains.
- A later worry whose flows mostly avoid the place gets an incident of its own, and the old one is left to its vigil.
- An incident that has had a place is never absorbed with its worry. Its vigil decides.
- A later finding that is far worse, or wider than a host, only hides it. So does a finding of agents, for a loss that was placed inside the network.
  The vigil goes on with the flows of agents that are not dark. With none, the verdict is out of sight, and goes as unconfirmed after the usual time.
- Only a repair at the host clears a host.
- A name that was taken back follows the figures of its worries, and any verdict those of vigils that see under a third of its loss.

**Test.** `TestOneFaultNeitherHidesNorEndsAnother`. Its cases for 1 and 2 fail without the fix.
The case for 3 passes without it too: that showed only on the wall clock, and 46 variants in virtual time did not show it.
So `TestOnlyARepairAtTheHostEndsItsVerdict` sets up the state that the code suggests, and fails without the rule for hosts.
`TestAVerdictShowsTheLossThatIsLeft` covers 4.

**Cost and what is left.** The older verdict stays open but `undetermined`, often for as long as its fault lasts.
In case 4 the outage still takes over the older verdict's id and `since`, so that its echo passes for a fault on a way back.
Only loss is covered: a second delay of the same size is still taken for an echo.
