# A list header above a comment is passed over

Done in the second way: nothing tells the two readings apart, so the file is refused with the cause.

A tester's list of networks began `# prefix,rank,asn` and `# exported today`. The rank was read as the AS number. So was the count under `Prefix  Seen by  ASN`.

- **Cause.** Only the last line before the first entry can be the header, and a line with a word like "by" is a title.
- **Tried.** To take the last comment that names the columns, and to part a title at its wider gaps.
- **Why it was undone.** A second tester showed that prose such as `# Top prefixes, Frankfurt, ranked by traffic` then became the header. A list lost all its weights in silence, a stored one lost its AS numbers at an upgrade, and five sound files were refused. Such comments are far commoner than the files that it mended.
- **Tried next.** To take an earlier comment only in a list of networks, and only if the first entry has exactly its columns.
- **Why that was undone too.** A third tester put `# IP to ASN` above rows of a prefix, an AS number and a count. Three words make three columns, so the count became the AS number, in silence. `# Prefix list for AS64500` got a sound file refused. No rule about words has yet told a title from a header.
- **A wrong guess, again.** The second attempt was written once more before this entry was read. It passed its tests, and was thrown away.
- **What holds.** All three attempts chose a reading. The reader now chooses none: if the first entry has a second number, and a line above it names the AS column further right than its usual place, the file is refused. `AS64500` in that entry, or a plain header, settles it. A stored list is read as before.
- **Cost.** `# IP to ASN` above a prefix, a bare AS number and a count is sound, and is refused too.
- **Tests.** `TestALineThatMayBeAHeaderOrATitleIsNotGuessedAt` and `TestProseAmongTheFirstCommentsIsNoHeader`.
