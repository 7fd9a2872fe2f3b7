# Harm elsewhere reopened a repaired link's verdict

**Found by** an outside tester, on the real programs.

**How it showed.** A delay in another network reopened a cleared name as `refuted`. The verdict was cleared every minute while the delay went on, or was held by the old link's maintenance window.

**Cause.** Harm joined a cleared name for its size alone, or for being on the same flows. A verdict that once had a place took no new witnesses, so the repaired link's flows judged harm that they did not meet.

**Fix.** Harm reopens a name only if that is its likeliest suspect (`suspectsName`), which is the test that decided between `retesting` and `refuted`. Other harm gets its own id.
Harm that does reopen one brings its witnesses, and so does loss under a name that has lost its proof.

**Tests.** The last two scripts of `echoes.txt`.

**Cost.** A fault that comes back, and first shows only as replies or at a neighbour, has a second id until it is named.
