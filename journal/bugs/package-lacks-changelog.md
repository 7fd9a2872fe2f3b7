# The package lacked the changelog

**Found by** a tester.

**How it showed.** The installed manual sends upgraders to `CHANGELOG.md`, which was not installed.

**Cause.** It was not in `packaging/nfpm.yaml`.

**Fix.** It is installed beside the manual.

**Test.** `TestInstallsAndRunsTheDemo` reads it.

**Cost.** None.

**Left.** The manual's link is `../CHANGELOG.md`, which is right only in the source tree.
