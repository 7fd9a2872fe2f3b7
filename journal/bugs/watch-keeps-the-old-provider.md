# `verdicts --watch` kept showing the old provider

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** The AS list was corrected, and the watcher printed nothing more.

**Cause.** It compared only each verdict's state and place.

**Fix.** Fixed. It also compares networks, severity, site, kind, window and sight, and `may_cross`.

**Test.** `TestAWatcherHearsOfEachChangeButANewFigure`.

**Cost.** A few more lines.
