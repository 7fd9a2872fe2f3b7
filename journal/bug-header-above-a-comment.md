# A list header above a comment is passed over

This bug is open: its fix was undone.

A tester's list of networks began `# prefix,rank,asn` and `# exported today`. The rank was read as the AS number. So was the count under `Prefix  Seen by  ASN`.

- **Cause.** Only the last line before the first entry can be the header, and a line with a word like "by" is a title.
- **Tried.** To take the last comment that names the columns, and to part a title at its wider gaps.
- **Why it was undone.** A second tester showed that prose such as `# Top prefixes, Frankfurt, ranked by traffic` then became the header. A list lost all its weights in silence, a stored one lost its AS numbers at an upgrade, and five sound files were refused. Such comments are far commoner than the files that it mended.
- **To try.** Take a comment only if the first entry has exactly its columns.
- **Tests.** `TestKnownAHeaderIsMissedAboveACommentOrWithAJoiningWord`, and `TestProseAmongTheFirstCommentsIsNoHeader` for the next attempt.
