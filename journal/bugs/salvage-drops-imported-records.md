# Salvage dropped imported records

Found by models' independent checks of the core and of the operator's tools.

**How it showed.** A chunk with one known record was dropped whole, and the log said `refused=0`. 10 of 1,000 records were counted.

**Cause.** The state refuses such a chunk and says which records it has. The importer offers the rest, and salvage did not.

**Fix.** Salvage cuts the known records out and offers the rest. It also reads on past damage. A batch keeps traces and probes apart and rounds their times, so the
importer now orders a chunk's ids by the rounded times.

**Test.** `TestSalvageMergesRecordsAndRevocations`, `TestAChunkLosesOnlyTheRecordsThatAreKnown`, `TestIDsFollowTheTimesThatTheBatchHolds`.

**Cost.** None.

**Wrong turns and limits.** In a chunk from an earlier importer, a probe and a later trace within one millisecond can be taken for each other. That matters only if the
cluster has just one of the two.

A model's attack also showed that salvage logged the whole retained history again: 12 MB became 49 MB for one lost batch. It now asks the state first
(`TestWhatAnotherLogAcknowledgedIsAlwaysCounted`).
