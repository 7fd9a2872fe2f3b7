# Two kinds of row were misread in silence

**Found by** an outside tester, at b632c0dd.

**How it showed.** Under the header `ticket,prefix`, the row `#INC4411,...` passed for a comment, and its address was probed. `"64,500"` beside a mask was read as AS64.

**Cause.** Only a `#` before a digit was doubted. Any row with a length was taken for CAIDA's layout, where a comma parts two origins.

**Fix.** Where the first column is not the address, any `#` with text right after it is refused, with the line. A comma that may mark thousands is refused unless the row is three bare cells between tabs, with no header.

**Test.** `TestARowThatStartsWithATicketIsNotTakenForAComment`, `TestAnASNumberWithAThousandsCommaIsNotCut`.

**Cost.** In such a table, a row that is commented out needs a space after its `#`. Stored lists are read as before.

## The first fix needed a plain header

A tester found the row still dropped in a Markdown table, and under `#,prefix`, which passed for a comment itself. So it was with no header, or one in another language.

**Fix** (`listfile/marked.go`). The `#` may follow a border or an empty cell, and the header may be any line above. A do-not-probe list needs no header at all: it is refused if a later cell starts with the line's first address, or if an address follows a word such as `#INC4411`.
A stored list of that kind now forbids the row's addresses, since it is read for the most that it may mean.

**Test.** `TestNoDoNotProbeRowIsDroppedForItsTicket`, with 12 layouts.

**Cost.** A stored row that was commented out as `#old,192.0.2.0/24` stops probes after the upgrade, until the list is set again. `# INC4411,192.0.2.0/24`, with its space, is a comment.
