# A list header above a comment was passed over

A tester's (model-run) list of networks began `# prefix,rank,asn` and `# exported today`. The rank was read as the AS number. So was the count under `Prefix  Seen by  ASN`.

- **Cause.** Only the last line before the first entry could be the header, and a line with a word like "by" was a title.
- **Tried, and undone.** To take the last comment that names the columns. A second tester showed that prose such as `# Top prefixes, Frankfurt, ranked by traffic` then became the header.
  A list lost all its weights in silence, a stored one lost its AS numbers at an upgrade, and five sound files were refused.
- **Fix.** The old rules come first, and other kinds of list are read as before. If a list of networks has no header by them, the lines before it are tried, nearest first, and also parted at their wider gaps.
  One counts only if the first entry has exactly its columns, with a prefix and an AS number where it says, and position would take another number.
- **Refused.** `Prefix Seen by ASN`, with single spaces, cannot be parted. The file is refused if every line has a second number where its name would start.
- **Tests.** `TestAHeaderIsFoundAboveACommentOrWithAJoiningWord`, `TestAHeaderWhoseColumnsCannotBePartedIsRefused`, `TestATitleMovesNoASNumberThatANumberFollows`, `TestProseAmongTheFirstCommentsIsNoHeader`.
- **Cost.** A stored list with such a header gets its right AS numbers at an upgrade, and the log names the line.
