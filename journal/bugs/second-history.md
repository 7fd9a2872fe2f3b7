# A founder with a lost disk started a second history

Found by the project's own records ([whole-logs.md](../whole-logs.md)).

**How it showed.** The first node of a grown cluster, wiped or rolled back, served without acknowledged results. The lists and revocations that it confirmed were lost.

**Cause.** A node without `--peers` cannot tell a lost disk from its first day, and the README's first server has none. Salvage took only evidence.

**Fix.** `cluster add` refuses until the founder runs with `--peers`. From then until it has grown, it serves only once those peers have answered, so a disk from before
the growth is safe too. Salvage merges revocations. It applies a list that descends from the cluster's unless its author is revoked, and otherwise leaves it in the
folder.

**Test.** `TestAClusterOfOneGrowsOnlyOnceItsCommandNamesTheOthers`, `TestAFounderThatGrewWaitsForTheOthersWhateverItsDisk`,
`TestAStrayListHoldsOnlyIfItIsTheLatestAndItsAuthorIsNotRevoked`.

**Cost.** Growing from one takes a restart, and a script that grows without it now fails.

**Wrong turns and limits.** A rolled-back majority of a past membership still serves its old history until it hears of the later one. Its disks and commands equal those
of an ordinary restart, so no rule can tell (`TestTheLimitsAreReal`). `TestARolledBackMajorityServesNoOldHistory` is expected to fail. The same holds for a founder that
grew under an earlier version and still has no `--peers`.

## Lists were ordered by clocks

Found by three independent checks (model-run), each of the repair before.

**How it showed.** A wiped founder ran alone an hour fast and took a do-not-probe list. Its clock was put right, and salvage put that list over a later one. A slow clock that
was put right got a later list refused.

**Cause.** Two histories share no clock. Dating a list by the last cut, then by its command, then less the node's present offset each left a case that was ordered wrongly.

**Fix.** Each list carries the names of its last 1,024 commands. A stray list applies if the cluster's present one is among its ancestors, or there is none. If each side has
a list that the other never had, the cluster's stays and the operator is told. A list that an earlier release saved is named by its content, and is now salvaged too unless
someone has been revoked since.

**Test.** `TestAStrayListHoldsOnlyIfItDescendsFromTheClusters`, `TestAStrayListHoldsOnlyIfItIsTheLatestAndItsAuthorIsNotRevoked`.

**Cost.** A wiped founder has no ancestors, so its list stays out whenever the cluster has one, even if it was the later.

## A slow clock backdated a revoked admin's revocation

**How it showed.** A revoked admin revoked another at a wiped founder whose clock was an hour slow. Salvage took that for the earlier of the two.

**Fix.** A stray revocation is dated later by as much as that history followed a clock which is still slow.

**Test.** `TestASlowClockDoesNotBackdateAStrayRevocation`, `TestAStrayRevocationHoldsUnlessItsAuthorWasRevokedFirst`.

**Wrong turns and limits.** Descent cannot order the two: it would drop every revocation whose author was retired later, with right clocks too. So a slow clock that is put right
before the salvage still lets one pass. Both logs then equal those of a revocation that did come first, and revoking is the safe side.

## `retire-site` was not salvaged

Found by reading the code. The site's salvaged evidence even made it active again, so reads could turn stale. It is now retired after that evidence, unless the cluster has a
later batch from it (`TestAStrayRetirementHoldsUnlessTheSiteHasReportedSince`).

An independent check (model-run) found the reverse: salvaged evidence brought back a site that the cluster had retired. Such a batch is now marked, and does not. The same test covers it.

Another such check found that the mark also hid a site that was retired in both histories and came back in the lost one. Its batches now go unmarked if that history has the site, and the cluster's last retirement of it (`TestASiteThatCameBackInAStrayLogIsListed`).

## Later: the command line is a witness for any size

"Its disks and commands equal those of an ordinary restart" is true only if the commands are old too. Only a cluster of one waited for the peers that its command had gained. Now any node does,
until its log knows them as voters (`TestARolledBackMajorityWaitsForTheVotersThatItsCommandsList`, which restarts twice). With `--peers` listing every voter, as the manual asks, the row is fixed (way 1).

| also considered | why not |
| --- | --- |
| Knowing a restored file by its inode or birth time | It misses a restored volume, and would stop every cluster whose directories were merely copied. |
| Adding a voter only while all are up | The stale voter would then know of the change. But a removed voter that is started again is just as stale, and a cluster with a dead voter could not grow. |
| Agents that say how far the log had come | One lying agent could then stop the cluster. |

**Left (way 3).** Old disks *and* old commands on a whole past membership, with every later voter silent. Each of those nodes then reads the same disk, flags and messages as at a restart before the growth, where it must serve.
Four of five voters are lost in that test, and two of them silently. `TestARolledBackMajorityServesNoOldHistory` still shows it.
