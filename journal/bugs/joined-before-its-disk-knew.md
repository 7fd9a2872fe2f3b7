# A voter read as joined before its disk could vouch for the log

**Found by** CI, where `TestFreshSeeds` drew seed 251417026448: "the cluster did not recover".

**How it showed.** A voter with a damaged, slow disk caught up, and its status stopped saying `joining`. A second voter was wiped, and the first restarted 0.3 s later. Both then counted as blank, and the cluster waited for `recover --accept-loss`.

**Cause.** A log that began empty or damaged stays marked until a later write lifts the mark. The status looked only at admission, which comes before the catching up and before that write.

**Fix.** A voter is `joining` for as long as it would answer a roll call as blank. The simulator's operator reads that same line of the status; it used to read the admission alone.

**Test.** `TestAVoterIsJoiningUntilItsDiskCanVouchForTheLog` failed on 20 seeds of 20. With the fix, CI's seed and 18,000 others of the three sweeps pass.

**Cost.** `cluster replace` waits for the new voter to catch up.

**A wrong guess** was that a recent change to reads or to start-up had done it. The trace showed neither. The seed was only the first to land in that window.
