# A row with no origin stopped upgraded nodes

A tester upgraded nodes whose `--asn-file` had rows of address, length and origin, one with an empty origin. None started.

- **Cause.** Each line was judged alone, and `10.1.0.0 24` may be a host in AS 24, which is how the release read it.
- **Fix.** Such a line waits for the end of the file. If every other line has a length column, and the address starts a block of that length, it has no AS and is passed over.
- **Test.** `TestARowWithNoOriginIsPassedOverWhereEveryRowHasALength`.
- **Left.** A file that mixes layouts around such a line is ambiguous, and is refused with its line number.
