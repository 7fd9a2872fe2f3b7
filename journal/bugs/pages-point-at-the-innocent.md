# Pages pointed at the innocent

**Found by.** A tester (a model), in Chromium at b632c0dd.

**How it showed.** The front page put an echo, which suspected another provider, above the named culprit. The graph of a `return_path` painted healthy sites as named.

**Cause.** The headline for harm with no name always came first. A way back lists its ends as its place, and every place was marked.

**Fix.** Fixed. Named faults come first, and the ends of a way back are not marked.

**Test.** `TestANamedCulpritComesBeforeHarmWithNoName` and `TestAWayBackMarksNoSiteAsTheFault`.

**Cost.** Wide harm with no name is now below the table of named faults.
