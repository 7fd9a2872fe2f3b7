# Results were left out of links' totals if their definition came over a minute later

**Found by** reading [the fix for overtaken definitions](overtaken-definitions.md).

**How it showed.** A flow was defined in a batch that waited in a backlog for 5 minutes. None of its newer results counted on its links.

**Cause.** A result waited for a minute, whether or not its definition could still come. An agent restates only the flows that it still has.

**Fix.** While batches of that start are missing, a result that has waited for a minute waits on as a sum, for up to 50 minutes. The agent leaves the map after an hour.

**Tests.** `TestResultsCountThoughTheirDefinitionIsLongInABacklog` and `TestResultsDoNotWaitForEverForAMissingBatch`.

**Cost.** Up to 65,536 such sums in a shard, each looked at in every cut. That is a quarter of the room, so that they cannot crowd out new ones.
