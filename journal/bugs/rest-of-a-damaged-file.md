# The rest of a damaged file was not set aside

Found by an independent tester of the operator's tools.

**How it showed.** Four bad bytes in the log of a cluster of one. After the manual's salvage of the `.aside` files, 410 of 990 results were back. A second salvage under the name `stray-1` never finished.

**Cause.** A start set aside only the files after the damaged one, which stays in the log for the entries before the damage. And the folder could not be renamed while `salvaged-1` existed.

**Fix.** A start copies the damaged file, from the damage on, to an `.aside` file before it begins the segment that voids those entries. A salvaged folder takes the first free name. The tester's script now gets back all but the one batch that was overwritten, twice running.

**Test.** `TestWhatFollowsDamageInItsOwnFileIsSetAside`, `TestAStraysNameMayBeUsedAgain`.

**Cost and limits.** A start that meets damage copies at most one segment. It makes no copy on a short disk, where `.aside` files are deleted at once.
