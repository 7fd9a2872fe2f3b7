# Sites and agents' names had no limit

**Found by** a model's reading of the code, and shown on the state machine.

**How it showed.** 48,000 silent sites with the costliest names made an answer of 72 MB. The log refuses an entry over 32 MiB, so the watermark would stand until they expired or were retired.
Every agent's name was also kept for ever, in each checkpoint.

**Cause.** An answer lists each site that lags, and nothing bounded the sites.

**Fix.** Sites with agents may take 4 MiB of an answer, and sites that were imported with results from the last 15 minutes as much again. That is about 60,000 of each.
Agents may have 131,072 names. New ones are then refused before the log. Salvage and an earlier release's entries are not, since they were acknowledged.

**Considered.** Leaving sites out of the answer would hide that they are behind. Forgetting a name would let its spool count twice.

**Tests.** `TestAnAnswerFitsInAnEntryHoweverManySitesLag`, `TestAgentsNamesAreLimitedAndNoneIsForgotten`.

**Cost.** A fleet that takes new names at each start must reuse old ones in the end. Past 2,600 sites, each new one costs a pass over the rest.
Chunks are checked only before the log, so those that are on their way together can pass the limit.
