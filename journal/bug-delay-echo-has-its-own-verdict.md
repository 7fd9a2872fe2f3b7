# A named delay's echo gets a verdict of its own

This bug is open.

**Found by** an independent tester, in virtual time.

**How it showed.** One link adds 30 ms both ways and is named. Half a minute later a second verdict, `undetermined`, shows the same 30 ms on 16% of traffic. That is large enough to page, and it lasted 50 s.

**What is known.** The cause has not been traced, and no fix has been tried. The second verdict is dated 33 s after the first, and is not marked as a likely echo. It is rare: on real processes, 9 runs of 9 paged once.

**Expected to fail.** `TestKnownANamedDelaysEchoGetsAVerdictOfItsOwn`.
