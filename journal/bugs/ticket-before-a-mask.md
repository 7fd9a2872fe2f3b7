# A ticket hid the mask of a do-not-probe row

- **Found by** a tester (a model). `192.0.2.0,INC #4411,255.255.255.0` forbade one address, and the rest of the block was probed.
- **Cause.** The `#` started a comment. Other lists spare a column of text by their header, but this list is read word by word, with no columns.
- **Fix.** In a do-not-probe table, a ticket that ends a cell after the first starts no comment. The row then reads as it does with no `#`, in stored lists too.
- **Test:** `TestATicketInALaterCellHidesNoneOfAForbiddenRow`.
- **Cost.** A comment such as `#4411, 10.0.0.0/8` after a row's second cell now forbids that prefix.

## Second fix

That left `192.0.2.0,#4411 abuse,24`, every table with tabs, and a quoted first cell, `"# 4411"`, which dropped its row. Another attempt refused all such rows, but a stored list cannot be refused, and stayed cut short.

- **Fix.** `hidesCells` asks what the `#` would hide, and no longer what a ticket looks like. If a later cell has an address, a mask or a length, the `#` is text. `# word` stays a comment. Where the text may be a sentence or a disabled entry, or only spaces align the table, a new list is refused and a stored one keeps its comment. So a list that is taken reads the same once stored. A quoted first cell is a row's.
- **Tests:** the same, `TestNoDoNotProbeRowIsDroppedForItsTicket` and `TestACommentThatMayHideACellRefusesANewDoNotProbeList`.
- **Cost.** `192.0.2.0/24,#was,10.0.0.0/8` forbids both.
- **Left.** With single spaces, `192.0.2.0 #4411 24` is an address and a comment, as documented.
