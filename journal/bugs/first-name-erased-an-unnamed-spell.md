# A first name erased what an unnamed spell had hurt

- **Found by** a tester (a model). A verdict cleared with no name, two sites moved off its link, and it came back and was named. Their 16 rows left `affected`, and `history` no longer found the incident by those sites.
- **Cause.** A record's first name started it afresh, even across a clear. Only a change of name looked at `recurrences`.
- **Fix.** After a clear, no name starts a record afresh. The list stays marked as not whole if the first spell's was.
- **Test:** `TestAFirstNameKeepsTheRowsOfAnEarlierSpell`.
- **Cost.** Such a list keeps the rows of the places that were only suspected, in either spell.
