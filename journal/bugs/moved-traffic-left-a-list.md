# A segment's list went wrong once its traffic had been moved

**Found by** CI, in `TestTheExampleControllerSteersAwayAndBack`. Only the end of its output was kept, so whether it met one of these is not known.
Both were seen on Linux routers, with 32 runs at once on an overloaded machine. In each, the IPv6 uplink was first named as a segment of two links.

**A wrong guess** was CI's short disk. With 400 or 900 MB free the test passes, and the server warns of its history. With 100 or 200 MB it refuses the settings. CI's log had the settings and no warning.

## A name that narrowed lost all its rows

This failed 2 of 116 runs.

- **Cause.** A segment's rows come only from its links that hurt. When the name narrowed to just those, it replaced no surveyed place. So the leader fell back on the rule for one that knows no places, which starts a young record afresh. The traffic had left, and the new survey was empty.
- **Fix** (`Guesses.Updates`). A leader that knows the places drops a name's rows only by a survey of those that were replaced.
- **Test:** `TestANameThatNarrowsToItsSurveyedLinkKeepsSteeredRows`.
- **Left.** A leader that is new just as a name changes, within 30 s of the record's start, still starts it afresh. The list is then marked as not whole if routes have left.

## A healthy link came back on the list

With the first fix, and both verdicts' lists checked, this failed 1 of 127 runs. Two healthy sites were advised to move every IPv6 prefix.

- **Cause.** A link is left off only while another plainly suffers over the last 30 s. After a move, only an egress's few probes cross the fault. After a repair, none suffer.
- **Fix** (`Hurting`). While no link plainly suffers, those of the last survey stand, if the name and the spell are the same.
- **Test:** `TestALinkThatWasPlainlyWellStaysUnlistedOnceTheHurtTrafficHasLeft`. In virtual time, with a move and a repair, the link came back on 4 of 36 seeds before, and on none after.
- **Cost.** If the fault passes to the other link, its traffic is listed only once that plainly suffers.

Neither fix changes a probe or a verdict. [Other ways to fail](../chance-on-linux-routers.md#the-controllers-test) remain.
