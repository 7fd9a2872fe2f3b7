# A verdict on several faults was merged into a name that listed none of them

**Found by** a replay: `lab bench --loop --class plain --family chain --runs 1 --seed 76208 --egresses 1`.

**How it showed.** Five links lost 3% at once. One segment was named, and the `undetermined` verdict about four others closed as `merged` into it, 34 s before their repair.

**Cause.** A finding holds more flows than cross its name: those on any rival with a small chance, and on the steps that may hide its link. Here it held other branches of its first router.
Holding a flow only keeps it out of other trials, which can be undone. But the same test let a verdict be merged, which is final.

**Fix** (`takesAllOf` in `solve/merging.go`). Harm that was told from other faults is given up only if its flows cross the whole of the claim. A router, or a claim that lies wholly in silence, takes them as before.

**Test.** A new case of `TestAVerdictIsMergedOnlyIntoOneThatCoversIt`. The replay went from 4 false all-clears to none.

**Cost.** A second id whose flows cross only a part of a segment stays open, as `covered`, until the claim narrows or the fault ends.
