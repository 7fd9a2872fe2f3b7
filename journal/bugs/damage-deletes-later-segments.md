# A start that found damage deleted the entries after it

Found by a model's reading of the code.

**How it showed.** After one bad record, a start deleted every later segment. After a bad checkpoint it also deleted the older files beyond the one that it fell back to.
If no other node had those entries, as under `--force-alone`, sound evidence was gone.

**Cause.** The store assumed that the other voters would send them again.

**Fix.** The files are renamed `.aside`, and go as any entries do: after `--retain`, or when the disk is short. Salvage reads them in a stray folder.

**Test.** `TestEntriesThatDamageCutsOffAreKeptLikeAnyOthers` and `TestEvidenceThatDamageCutOffIsHandedOverFromAStrayFolder`.

**Cost.** Those entries may be on disk twice for `--retain`.

**What is left.** An operator has to move the files to have them salvaged, and the scrub does not check them. Sound records after the damage in the damaged file itself
stay in that file, until it is trimmed or mended.
