# A dead end's verdict waited for bursts that it never had

**Found by** `TestFlowsThatEndInABlackHole/one_of_two_is_drained_and_put_back`, after a merge. The verdict cleared 81 s after the repair. Other changes moved that to 48 s, which passed and hid the cause.

**Cause.** A trial pools dead flows with living ones, and its loss rises and falls with the turns that they get. That passed for bursts. The vigils then waited out a pause, and a few chance losses began the wait again.

**Fix.** A worry about flows that end at a router carries no bursts and no rhythm (`strand` in `solve/deadend.go`): those flows lose every probe.

**Test.** Days with no restart must now clear within 40 s. The two with a new branch take 48 s without the fix. On the commit where the first day failed, this change alone clears the verdict 31 s after the repair.

**Cost.** Bursts that only such a worry saw no longer lengthen its verdict. Runs with no dead end are unchanged.
