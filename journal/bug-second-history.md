# A founder with a lost disk started a second history

Found by the project's own records ([whole-logs.md](whole-logs.md)).

**How it showed.** The first node of a grown cluster, wiped or rolled back, served without acknowledged results. The lists and revocations that it confirmed were lost.

**Cause.** A node without `--peers` cannot tell a lost disk from its first day, and the README's first server has none. Salvage took only evidence.

**Fix.** `cluster add` refuses until the founder runs with `--peers`. From then until it has grown, it serves only once those peers have answered, so a disk from before
the growth is safe too. Salvage merges revocations. It applies a list unless the cluster has set that list since or its author is revoked, and otherwise leaves it in the
folder.

**Test.** `TestAClusterOfOneGrowsOnlyOnceItsCommandNamesTheOthers`, `TestAFounderThatGrewWaitsForTheOthersWhateverItsDisk`,
`TestAStrayListHoldsOnlyIfItIsTheLatestAndItsAuthorIsNotRevoked`.

**Cost.** Growing from one takes a restart, and a script that grows without it now fails. Two histories' lists are ordered by their clocks.

**Wrong turns and limits.** A rolled-back majority of a past membership still serves its old history until it hears of the later one. Its disks and commands equal those
of an ordinary restart, so no rule can tell (`TestTheLimitsAreReal`). `TestARolledBackMajorityServesNoOldHistory` is expected to fail. The same holds for a founder that
grew under an earlier version and still has no `--peers`.

The first salvage of lists made two new bugs, which a model's attack found. It dated a list by the last cut, which is stale just after a recovery, and so undid a later list.
And it dated a salvaged list by the salvage, so that an older stray beat a newer one. A command now carries the time at which it was given
(`TestTheListThatWasGivenLastWinsInWhateverOrderHistoriesMeet`).
It also took a node's fast clock off the stray's time even where that was the voters' median (`TestAFastClockCountsAgainstAStrayListOnlyIfItSetThatHistorysTime`).
And it merged revocations that a long-revoked admin had made at a wiped founder. They now carry an author and a time (`TestAStrayRevocationHoldsUnlessItsAuthorWasRevokedFirst`).
A second attack found that a stray list with the text already in force left no date, so one from between the two then won. It is now set again.
