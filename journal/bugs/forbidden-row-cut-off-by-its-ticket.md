# A do-not-probe row was dropped if its ticket had a # inside

**Found by** a tester, with `targets set --list forbidden`, every time.

**How it showed.** A list whose first line was `INC#4411,192.0.2.0/24` was saved without that row. So were rows that start with `[#INC4411]`, `#INC4411.2`, `#RT 4411` or `#4411:`, on any line.

**Cause.** The `#` cut the first line short, and what was left passed for a title. The other shapes were not known as tickets, and so were comments.

**Fix.** A new list is refused if a `#` cuts a line that is no header off from all its addresses (`losesItsAddress`). The patterns for tickets take the other shapes.
The tester's wider rule, to refuse every comment with an address and no space after its `#`, was not taken: `#10.0.0.0/8` and `#RFC1918 10.0.0.0/8` are how people disable and annotate rows. So a ticket of yet another shape that starts its line can still pass for a comment, as `#Jira 4411` and `#INC4411/A` do.
A second tester found that `Subnet #1:` still passed for a header, and that the first fix had made `#AS 64500,` a comment. Both are mended.

**Test.** `TestNoShapeOfTicketDropsARowOfANewDoNotProbeList`.

**Cost.** A title with an address in a comment after it now refuses a new list, with a message that says what to change. A stored list forbids the rows of the new shapes that start with their ticket.
