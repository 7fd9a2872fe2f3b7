# A name on few flows outlasted its repair

**Found by** a script in `life.txt`, on 1 seed of 20.

**How it showed.** A segment stayed named for 70 s after its repair, while a later fault hurt every way back.

**Cause.** After the name, its trial moved five times, and ended on a step with holes that 8 flows took. The test of siblings began only if a rival's other flows suffered, and that step's rivals had none.

**Fix** (`takeover.go`). Harm to any of the trial's other flows begins the test. The name goes after 15 s in which siblings suffer and nothing shows the way out. This was first built as part of [one test for a place](../one-test-for-a-place.md).

**Test.** "a name with few pairs left does not outlast its repair…" in `life.txt`. No seed of 20 is false now, and 18 get a name.

**Cost.** A true name can go beside a later fault on its way back, if it has too few pairs to show its direction again.
