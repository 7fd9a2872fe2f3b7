# A voter that returned after an accepted loss erased the only history

- **Found by** a tester (a model), on real processes: 20 days of series were gone 20 s after its return.
- **Cause.** To catch up was to become equal to another node, which had nothing.
- **Fix.** A period that holds more than the cluster's moves to an inherited layer. Nodes copy that layer from each other, and it expires like the rest. A read takes the larger row.
- **Not done:** to add the old sums in. Salvage brings the last day again at a time that the file cannot know, so they would count twice.
- **Test:** `TestAReturningVoterHandsOverItsHistory`.
- **Cost.** Each node asks each other for a digest every 3 s. Nodes differ until they have copied the layer, at a parcel each time. A step with different probes in both histories has only the larger part.
