# A comma in a ticket's cell hid the cells after it

**Found by** a tester who was trying to break the fix for tickets.

**How it showed.** In a tab-separated do-not-probe list, `Acme, Inc #4411` hid the next cell's prefix, and a real agent probed it.

**Cause.** The last separator before the `#` was taken for the row's own.

**Fix.** The row's first separator is tried too.

**Test.** Two more rows in `TestATicketInALaterCellHidesNoneOfAForbiddenRow`.

**Cost.** None seen.
