# A chunk that started like a saved one was confirmed and dropped

- **Found by** a tester (a model), with a program of its own. One run offered records 0 to 9, and then 0 to 99. The answer listed none as known, and 10 of 100 were counted.
- **Cause.** A run's repeat of a chunk is told that it saved it. The mark of that hashes only the run and the first record.
- **Fix.** That answer is given only if every record of the chunk is saved.
- **Test:** `TestAnotherChunkThatStartsLikeASavedOneIsNotConfirmed`.
- **Cost.** None.
