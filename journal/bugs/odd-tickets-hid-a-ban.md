# A ticket of an odd shape hid a row of the do-not-probe list

**Found by** a tester (a model), and then listed as a known issue.

**How it showed.** `#Jira 4411 192.0.2.0/24` was a comment, so the prefix was probed.

**Cause.** A pattern listed the shapes that a ticket may have.

**Fix.** In a new list, any number between such a `#` and the first address may be a ticket, and refuses the file with its line. Dates and RFC, AS and VLAN numbers stay comments. Stored lists read as they did.

**Test.** `TestNoShapeOfTicketDropsARowOfANewDoNotProbeList`, which took over the expected failure's cases.

**Cost.** A comment such as `#Room 4 uses 10.0.0.0/8` needs a space after its `#`.

A second tester found that a ticket which looks like a year, or has only a mark before the address, was still dropped. Both now refuse the file. A line that starts with `##` or `# ` stays a comment.
