# A delay was never named again after its agents had been away for 16 minutes

**Found by** an independent tester, with real agents cut off for 945 s during a 40 ms delay. The verdict read "nothing probes the place any more" until the repair. After 600 s away it was named again in 3 s.

**Cause.** A flow leaves the map after 15 minutes without evidence. The shelf kept its path, but not its usual round trips or the path's age. It came back as a flow younger than the fault, learnt the delay as normal, and gave the trial no counts.

**Fix.** The shelf keeps the flow's `Delay`, the date of its path, and how each hop answered. The reply distances matter too: they show a way back that changed meanwhile. A path that has changed resets all this, as for any flow.

**Test.** `TestADelayIsNamedAgainAfterItsFlowsWereShelved` fails on 4 seeds of 4 without it. On the tester's network in virtual time, 10 runs of 10 are named again within 11 s, and clear within 9 s of the repair. The tester's run with real agents is named again 32 s after they return, on busy cores, and clears 5 s after the repair.

**Cost.** About 120 bytes for each shelved flow, and a change to the checkpoint's structure.

**Wrong guess.** An outage of the cluster does not show it: that time ages no flow.

**Left.** At 50 probes a second, a delay that began 20 s after the agents started was not named again in 2 runs of 4. The verdict stayed open, said that the flows suffer, and cleared. The likely cause is that some flows had learnt their first round trip during the fault.
