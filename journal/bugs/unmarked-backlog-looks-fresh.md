# An unmarked backlog could look fresh

**Found by** an outside reading of the manual, which had moved the case from the known issues to the limits of a promise.

**How it showed.** A sender's clock steps back by 90 s in an outage. It then sends its spool, unmarked, at the pace of its making. All but the first batch were dated 90 s too late.

**Cause.** Those are the same bytes as fresh results from a machine that stood still for 90 s, and the state believed that story.

**Fix.** It now takes the one that claims less. Whatever the clock can have read before the step keeps the earlier offset, until a batch proves that it was made afterwards, by a higher number and an earlier date.
A sender that has marked a backlog, or states a version, is believed as before.

**Failed try.** Without that proof, `TestOffsetFollowsClockButNotJitter` failed, rightly: a clock that steps back between two batches leaves no doubt.

**Test.** `TestABacklogThatIsSentAtItsOwnPaceIsOldUnlessItsSenderWouldMarkIt`.

**Cost.** Another sender, or an agent of an earlier release that has never sent a backlog, reads as behind after its machine stood still, for as long again as it stood.
