# The ids of imported records had no bound

**Found by** the list of promises, made by a model: memory was promised to stay bounded, yet every node kept 8 bytes for each imported record for good.

**Cause.** An id that is forgotten lets its record count twice, so none ever is, and nothing refused new ones.

**Fix.** A node refuses a chunk before the log if one of its ids falls in a full bucket. That bounds the set at 2 GiB, and also the cost of one insertion,
which ids that begin alike would have made quadratic. Records that are known are still answered, and salvage is not held to the limit.

**Test.** `TestImportedRecordsAreRememberedUpToALimit`.

**Cost.** A cluster takes about 250 million imported records in its life. That figure is worked out from the buckets' spread, and was not run.

**Not taken.** A count of all ids would be exact, but needs a new stored field, or a walk over 65,536 buckets for each chunk.
