# Two kinds of row were misread in silence

**Found by** an outside tester, at b632c0dd.

**How it showed.** Under the header `ticket,prefix`, the row `#INC4411,...` passed for a comment, and its address was probed. `"64,500"` beside a mask was read as AS64.

**Cause.** Only a `#` before a digit was doubted. Any row with a length was taken for CAIDA's layout, where a comma parts two origins.

**Fix.** Where the first column is not the address, any `#` with text right after it is refused, with the line. A comma that may mark thousands is refused unless the row is three bare cells between tabs, with no header.

**Test.** `TestARowThatStartsWithATicketIsNotTakenForAComment`, `TestAnASNumberWithAThousandsCommaIsNotCut`.

**Cost.** In such a table, a row that is commented out needs a space after its `#`. Stored lists are read as before.
