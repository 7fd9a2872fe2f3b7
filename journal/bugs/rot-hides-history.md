# One rotten bit hid an hour of series, and `audit` passed

- **Found by** a tester (a model), who flipped a bit in a bbolt page's count. The node served 1,200 probes of 1,800 for good.
- **Cause.** Only values had checksums, so nothing missed one that was gone. Summaries and numbers had none, and `audit` did not read the file.
- **Fix.** Each chunk names the one before it, and the last says so. Records are counted in their summary. Summaries and numbers are sealed, and the lists of summaries and periods are read side by side. `audit` checks the whole file.
- **Not done:** to hold rows to the summary's sum in the scrub alone. Reads would be wrong for the hours that a round takes.
- **Test:** `TestWhatRotHasHiddenIsMissedAndCopiedAgain`.
- **Cost.** A key more in each 4 KB chunk. A report walks the keys of all versions. `audit` reads all of `HISTORY`. Rot in a version's key is found only by the scrub or `audit`.
