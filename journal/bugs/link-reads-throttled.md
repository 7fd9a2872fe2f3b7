# Readers of links throttled each other, and every look-up

**Found by** independent checks of the clients' record and under stress.

**How it showed.** Forty reads of different links at once got 429 on an idle cluster. 300 watchers starved the look-up page and `/metrics`.

**Cause.** Each link's freshness took a turn at the one gate that keeps look-ups to a tenth of the shards' time, and 256 answers were kept.

**Fix.** `crossings` gathers all the links that are asked about into one question, outside that gate. A known probe proves a link watched for 60 s, so a watcher does not wait for the next answer.

**Test.** `TestReadsOfManyLinksNeitherWaitForLookUpsNorGetThrottled`, and both first scripts.

**Cost.** The shards answer up to one more question every 250 ms when those are slow.
