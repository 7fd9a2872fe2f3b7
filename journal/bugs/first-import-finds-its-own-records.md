# A first import said that records were there already

**Found by** an outside tester, once: 6,181 of them.

**Cause.** The client asks a second node if the first is slow, and repeats a request whose answer is lost. The repeat found the records that the first try had saved, and the importer booked them as old. The cluster's counts were right.
That run cannot be repeated, so this is the likely cause; the test shows the same symptom.

**Fix.** Each run of an import names itself in a header. The name goes into the entry's ticket, and the state keeps one more id for each chunk, which says who saved it. A repeat by that run gets the answer that it missed.

**Considered.** Asking first which records are known. Two imports that race would then both claim them.

**Test.** `TestAnImportThatRepeatsAChunkIsToldThatItSavedIt`.

**Cost.** 8 bytes of state for each chunk of up to 2,048 records.
