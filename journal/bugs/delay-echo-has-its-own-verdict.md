# A named delay's echo gets a verdict of its own

This bug is open.

**Found by** an independent tester, in virtual time.

**How it showed.** One link adds 30 ms both ways and is named. Half a minute later a second verdict, `undetermined`, shows the same 30 ms on 16% of traffic. It would page if it lasted, but it went after 2 s, and after under a second on the day of the test. A printed history has no line for a verdict that just goes, so it first seemed to last 50 s.

**What is known.** The cause has not been traced, and no fix has been tried. The second verdict is dated 33 s after the first, and is not marked as a likely echo. No run has shown it page: 13 runs of a single delay on real processes each paged once.

**Expected to fail.** `TestKnownANamedDelaysEchoGetsAVerdictOfItsOwn`.
