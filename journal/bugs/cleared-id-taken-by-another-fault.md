# A fault on another link took a cleared verdict's id

**Found by** a review of the rule that shows a relapse under its old id.

**How it showed.** One link lost 30% until 70 s, and the next on the same flows from 82 s. The second got the first's id, and `since` 70 s.

**Cause.** The verdict was reopened before the loss had a place, and a verdict with no place takes any finding.
The flows' past held the first fault, and the calm between was too short to part the two.

**Fix.** The id is only lent. If the loss is placed elsewhere, the old verdict is put back as it was cleared, and the loss gets a new id.
Loss whose suspects are all elsewhere borrows nothing. A relapse is dated without the loss of the fault that ended.

**Test.** `TestAFaultElsewhereTakesNoClearedVerdict`.

**Left.** The old id can be open again for up to 8 s meanwhile, and for good if the new loss is never told from the old link's.
A host or site that falls ill just after a repair gets its own id, but can get the first fault's `since`.
