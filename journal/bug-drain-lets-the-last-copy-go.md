# `drain` let the last copy go

Found by two independent checks (model-run), on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A voter was drained and wiped while it handed over a stray log. Of 240,050 results, 30,090 were counted. | The wait knew nothing of stray folders. | A node says that it has one, and stays until it is salvaged. | `TestANodeStaysUntilItHasHandedOverItsStrayLog` |
| One voter was short of disk and one was fetching. The third was drained and wiped, and 260 MB of raw evidence were on no node. | A voter that was not fetching was taken to have everything. | One with no room counts only for what it has. | `TestAVoterWithNoRoomIsNoSecondCopy` |

**Cost.** A stray folder that cannot be read blocks `drain` and `remove` until it is moved away. If no other voter has room, nothing waits.

**Open.** A fetch goes backwards and checks each file against the next, so it stops at rot that no node can repair. The sound files before that stay on their node, and `drain`,
`remove` and `replace` wait for it until `--retain` has passed (`TestSoundEntriesBeforeLastingRotAreFetched`). Ending the wait alone would lose those files. A fix was not tried.
