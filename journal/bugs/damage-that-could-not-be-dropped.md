# Damaged history stayed damaged beside healthy voters

- **Found by** a tester (a model). Up to three pages of a stopped node's `HISTORY` were put back to older contents, as after lost writes. In 3 rounds of 11 the node refused reads for good.
- **Cause.** A repair drops the damaged period. An old page in the lists of periods puts their keys out of order, so the drop found nothing, or failed with an error that was not taken for damage.
- **Fix.** If a step meets damage in a period that it has dropped, or bbolt finds the wrong kind of value, the file is set aside and copied whole. This replaces a narrower check in `repair`.
- **Tests:** `TestDamageThatCannotBeDroppedHasTheWholeFileCopied`, `TestAPeriodThatIsLostWithItsSummaryIsCopiedAgain`, `TestRotThatWouldEndTheProcessIsFoundBeforeTheFileOpens`.

A sweep of such lost writes on a small file stuck in 3 runs of 300 before. With that fix alone it found two worse things:

| what | how often | fix |
| --- | --- | --- |
| A wrong sum was served, 7 probes of 20. Both lists had probably gone back alike, which no check could see. | 1 in 3,000 | The file keeps the total of its summaries, and checks it as it opens. |
| A read never ended, in a ring of pages that the repair's own write had made. | about 1 in 5,000 | Before the file opens, each page must start with the key that its parent lists, and no free page may be in the tree. |

The free list was the first guess for the ring, and its check alone did not end it. With all three, 24,000 runs ended right.
`TestEveryTreeThatBboltWritesPassesTheCheck` guards against setting a sound file aside. It also passed with 20,000 rounds.

**Cost.** More files are copied whole: about 3 in 5 of these. Dropping a period makes the next write add up all summaries.

**Left.** The leaves of a large period are not read before the file opens. Only their checksums guard them.
