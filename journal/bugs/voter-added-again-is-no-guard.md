# A voter that is added again does not guard against old disks

**Found by** [the search of changes of voters](restart-waits-for-a-removed-voter.md). It is still open.

**How it shows.** A voter is removed, and added again at the same address. All the others are then rolled back to disks from between its removal and their next start without it.
If it is silent as they start, they serve without it, though `--peers` lists it. It need not have been added twice: a founder that stayed in `--peers` does the same.

## No rule can close it

C has been removed from A, B and C, and is in their `--peers`. Copy the disks of A and B.

| history | then | A and B must |
| --- | --- | --- |
| 1 | They lose power, and start again. C is gone for good. | Serve: every voter is up. |
| 2 | C is added again, and entries are confirmed. A and B start from the copies, while C is down. | Wait: only C has those entries. |

In both they read the same bytes and flags, and hear only each other. Clocks do not help, since the power may stay off for any time.
Whatever `cluster add` does or demands in history 2 comes after the copy, so the rollback undoes it. It can only refuse for good, or demand flags that history 1 never has.

`TestAVoterThatCameAndWentHoldsUpNoRestart` and the expected failure `TestKnownAVoterAddedTwiceBetweenTwoStartsDoesNotGuardAgainstOldDisks` are such a pair, and share their set-up up to the copy.

## What was tried

`TestTurnover` ran on seeds 1 to 1,000, changed to demand the guard after every addition. A run ends at its first failure. None of these was kept.

| rule | a lawful restart never served | old disks served |
| --- | --- | --- |
| The present one | 0 | 338 |
| Wait for every listed node that is no voter | 671 | 0 |
| Wait for a former voter if the last start did not list it | 32 | 318 |
| Wait 3 s for a listed former voter, and then go on | 0 | 331 |
| Restart every voter without it before adding it again; disks from after those restarts | 0 | 0 |
| The same, with disks from before them | 0 | 343 |

The third waits in the known test, and so would pass it, but only by stalling its twin. The fifth looks like a fix, and the sixth shows that it only moves the copy.
It would also have made a rolling restart part of `cluster add`. One run of the sixth showed [another bug](two-histories-in-one-term.md).

## What would work

Each changes what the manual allows, so none was made.

- Refuse a former voter's address for good. A repaired machine would need a new name or port. An operator can do this today, and the README says so.
- Have `--peers` name each voter with the version that added it. That is new syntax, and guards only those who use it.
- Demand that a removed voter leave `--peers`. That is the second rule, and brings back the outage that began all this.

It takes bad disks on a majority of the earlier membership, as does the manual's limit of a rolled-back majority.
