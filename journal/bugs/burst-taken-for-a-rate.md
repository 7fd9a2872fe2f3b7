# A host's burst of replies was taken for a rate, and the host was named

**Found by** `lab bench --loop --class plain --runs 1`, on `clos` 15062, `mesh` 16021 and `internet` 16075.

**How it showed.** About 30 s after a fleet started, a healthy destination was named for 99% loss.

**Cause.** Each host gives two replies a second. It answered its first 14 to 29 probes from its burst. The dose test multiplied that share by the flows' present rates, and so held that the host had carried 5 to 11 probes a second. No limit that high loses so much, so it saw an outage.
The [wait for new flows](new-target-swamped-by-traces.md) only put the claim off: it was then made on the same counts.

**Fix.** A target counts as having carried only the replies that it gave beyond a burst of 100, over the time that it took (`sustained`).

**Test.** `TestALimitedHostIsNotNamedAsAFleetStarts` plays the first 40 s of all three.

**Cost.** In seven small networks, 130 targets began to lose between 35 and 65 s. 95 were named before, and 98 after. A dead one took a median of 7.5 s in both, and its 90th percentile rose from 8.75 to 9.75 s.

**What did not work.** A fifth of the targets in those networks were limited to two replies a second, and the old code named none. So the test keeps the three seeds.
