# After an accepted loss, a new fault took a paged fault's id

**Found by** a tester of the operator's tools.

**How it showed.** One voter was down while a fault was named `v-1` and paged. The others lost that history, and `cluster recover --accept-loss` went on without it.
The next fault, on another link, was `v-1` too. A pager that merges on `key` folded it into the old, acknowledged incident.

**Cause.** Ids count up in the solver, which an accepted loss rolls back. Their suffix changed only with the solver's generation.

**Fix.** Each cut names its leader's history, by a number that a new era or `--force-alone` changes. From the first cut that names another, new verdicts' ids end in its time. Verdicts that are shown then keep theirs.

| rejected | why |
| --- | --- |
| A new generation at each recovery | The lost history may have had that one too, and open verdicts would have to be found again. |
| An entry of its own for the fork | A cut could come before it. |

**Found on the way.** A handover looked up a verdict's ancestor under the wrong key. So a verdict that had been inherited once had to be found again at the next upgrade.

**Tests.** `TestAFaultAfterAnAcceptedLossTakesNoIDOfTheLostHistory`, `TestCutsNameAnotherHistoryOnlyAfterAnAcceptedLoss`, `TestOnlyTheFirstCutOfAnotherHistoryIsForked` and
`TestVerdictsKeepTheirIDsOverAForkAndAHandoverAndLaterOnesGetNewOnes`. On real processes, the second fault now pages under its own key.

**Cost.** Up to 10 bytes in each cut, and long ids after a recovery, such as `v-1.0.0.1799371062`. A fault that outlasts the lost history pages once more.

**Left.** The tester's script still fails, since the first page gets no end before it expires: no node that recovered knows of it. `TestKnownAPageFromALostHistoryGetsNoEnd` shows that.
Voters that are all restored from backups accept no loss, and cannot know of one, so they can still reuse ids.
So can a survivor whose log is from before the upgrade, as a second tester showed: no cut in it names a history.
