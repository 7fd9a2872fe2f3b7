# A do-not-probe row with a dash after its ticket was probed

- **Found by** a tester (a model). With no header, `#INC4411 - 192.0.2.0/24` passed for a comment.
- **Cause.** A ticket made a row only if the address was the next word, or began a cell. One rule served new and stored lists, and had been kept narrow because [in a stored list it stops probes](a-comment-forbade-the-targets.md).
- **Fix.** A new list is refused for any line that starts with a ticket and holds an address. A stored one forbids the address unless words run straight into it. A mark may join the two with no space.
- **Test:** `TestWhateverPartsATicketFromItsAddressTheRowIsNotDropped`. All 13 forms were dropped in silence before.
- **Cost.** A true comment that starts with a ticket and holds an address needs a space after its `#`.
- **Left.** In a list that an earlier release stored, `#INC4411 Example Ltd 192.0.2.0/24` stays a comment, as it was there. Nothing tells it from `#CHG12 never list 10.0.0.0/8`.
