# `drain` let the last copy go

Found by two independent checks (model-run), on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A voter was drained and wiped while it handed over a stray log. Of 240,050 results, 30,090 were counted. | The wait knew nothing of stray folders. | A node says that it has one, and stays until it is salvaged. | `TestANodeStaysUntilItHasHandedOverItsStrayLog` |
| One voter was short of disk and one was fetching. The third was drained and wiped, and 260 MB of raw evidence were on no node. | A voter that was not fetching was taken to have everything. | One with no room counts only for what it has. | `TestAVoterWithNoRoomIsNoSecondCopy` |

**Cost.** A stray folder that cannot be read blocks `drain` and `remove` until it is moved away. If no other voter has room, nothing waits.

## A drained voter counted as a copy

Found by reading the code. A voter that had been called safe to stop still let the other holder go. Now it counts for nothing (a case in `TestAVoterWithNoRoomIsNoSecondCopy`).

## Rot made the wait endless

An independent check (model-run) flipped one bit on a lone node and grew it to three. `drain`, `remove` and `replace` hung, and the sound older files were never fetched.

**Cause.** A fetch goes backwards and checks each file against the next, so it stopped at rot that no node could repair. Ending the wait alone would have lost the older files.

**Fix.** A node sends what it can read of a damaged file, and says how much is missing. The other takes that only once every member has answered that it has no whole copy.
It stores it as a damaged file, which the scrub reports and can still mend, and goes on.

**Tests.** `TestSoundEntriesBeforeLastingRotAreFetched`, `TestADamagedPieceIsTakenOnlyAsALastResortAndCanBeMended`.
`TestTheLastCopyOfOldEntriesIsNotRemoved` used this bug to hold up a fetch; it now withholds the answer.

**Cost.** The entries after the rot in that one file are not copied. `audit` exits 1 on the new nodes too, until `--retain` has passed. While a member is down the wait goes on, since it may have a whole copy.

## A failed salvage made the wait endless

An independent check (model-run) left a file `stray-1.tar.gz` in a data directory, and `drain` hung. Any name with the prefix counted, and a salvage was tried once.
Now only folders count, a failed salvage is tried again each minute, and meanwhile `drain` refuses with the folder's name and the cause (`TestANodeStaysUntilItHasHandedOverItsStrayLog`).
