# A follower of the history never heard of a close

**Found by** an outside tester, at b632c0dd.

**How it showed.** `/v1/history?after=` lacked the closing, so the verdict stayed named for that reader. Two different answers also shared one watermark.

**Cause.** The change was filed under the watermark that had been served already.

**Fix.** A closing moves the watermark on by a microsecond. That also wakes watchers and alerts while inference stands.

**Test.** `TestAFollowerOfTheHistoryHearsOfEachCloseOnce`.

**Cost.** None. Entries of earlier releases keep their rule.
