# A delay of twice the size of a named one comes and goes

This bug is fixed: see [ties-and-anchors.md](../ties-and-anchors.md). The rest is what was known while it was open.

**Found by** an independent tester, on real processes.

**How it showed.** One link adds 30 ms both ways and is named. A parallel link then adds 60 ms to replies only. Its verdict pages, goes as `unconfirmed` after 1 to 8 s, and comes back under new ids. The named link is at times shown with 60 ms.

**What is known.** The cause has not been traced, and no fix has been tried. The second delay has one steady verdict if it is alone, or of 100 ms. A flow that crosses the named link both ways also gains 60 ms, so the second fault may pass for its echo.

**Expected to fail.** `TestKnownADelayTwiceTheSizeOfANamedOneComesAndGoes`.
