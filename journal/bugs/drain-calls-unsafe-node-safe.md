# `drain` called an unsafe node safe

Found by a model's independent check of the operator's tools.

**How it showed.** It did so just after another of three voters had died, and for two of three at once.

**Cause.** It looked once at who had been heard in the last 1.5 s, and counted drained voters as up.

**Fix.** The node first tells the others that it is leaving, and then counts those that answer a new question, are current and are not leaving. It does so before and
after it sheds its work. `remove` does not count drained voters either.

**Test.** `TestAVoterLeavesOnlyIfTheRestHaveAQuorumNow`.

**Cost.** A drain takes 0.2 s longer. Two that start together may both be refused.

## A refused drain stayed half done

Found by reading the code. If the second count failed, the node was not drained, but took no shards and shunned the lead until it restarted. A drain that fails now takes both back
(`TestADrainThatFailsLateIsTakenBack`).
