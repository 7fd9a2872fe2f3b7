# A ticket hid the mask of a do-not-probe row

- **Found by** a tester (a model). `192.0.2.0,INC #4411,255.255.255.0` forbade one address, and the rest of the block was probed.
- **Cause.** The `#` started a comment. Other lists spare a column of text by their header, but this list is read word by word, with no columns.
- **Fix.** In a do-not-probe table, a ticket that ends a cell after the first starts no comment. The row then reads as it does with no `#`, in stored lists too.
- **Test:** `TestATicketInALaterCellHidesNoneOfAForbiddenRow`.
- **Cost.** A comment such as `#4411, 10.0.0.0/8` after a row's second cell now forbids that prefix.
- **Left.** Words after the ticket, as in `#4411 abuse,24`, still make a comment. The tester also saw a quoted first cell, `"# 4411"`, drop its row once. Nobody has repeated that.
