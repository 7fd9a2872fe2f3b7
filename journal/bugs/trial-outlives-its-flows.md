# A trial waited 30 s for flows that were gone

**Found by** a fault test of ours, `TestAgentsThatAreKilledAndPausedKeepThePromises`, which failed in a trial run of CI: a 3% loss had no verdict 23 s after the last restart.

**How it showed.** With real agents it failed 3 times in 16, against 0 in 8 at 14f837d, so we first suspected this release: the agents' new wait for a plan, and then the solver's stricter rules. Without the wait it failed as often.
The same restarts in virtual time settled it. The name came too late in 20 of 150 runs at 14f837d, and in 18 of 150 here. So the test had always failed about one run in eight.

**Cause.** A restart gives an agent new flows. A trial that was open then kept its old ones, got no more counts, and ran until its term ended. Meanwhile it still spoke for its suspect, so the new flows' alarms opened no trial there.

**Fix.** A trial is dropped when a lost probe crosses its suspect over 3 s after it last heard anything. Its gauges go on ringing, so another opens at once.

**Test.** `TestAFaultIsNamedSoonAfterEveryAgentRestarts`; two of its four restarts fail without the fix. Of the 150 runs none is now late, and the 97th percentile is 8 s inside the limit. The fault test is unchanged.

**Cost.** The dropped trial's counts are lost.

**It came back.** The same fault test failed in a later trial run of CI, and then in 3 of 18 runs on a busy machine. That day's changes to the solver
were the first suspects, but 60 runs in virtual time gave the same times before and after them, and the code from before them failed 1 run in 8.
A kept log showed the rest. The restarted agents' spools rang an alarm with flows that were already gone. A trial with no live flow counts as one on a
recording: it orders no probes, and the rule above passed it over, so it spoke for its link for 30 s. The rule now holds for every trial that a live flow's loss passes by.
Replayed, that log drops the trial at the next lost probe, 8 s after it opened. `TestATrialThatBeganOnFlowsWhichWereGoneMakesWay` shows the rule; virtual time has no spools.
