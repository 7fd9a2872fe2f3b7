# The do-not-probe list was read as less than it said

**Found by** independent checks from field reports and of the operator's tools.

**How it showed.** `203.0.113.0 255.255.255.0` and a first and last address each forbade two hosts. `198.19/16` or `203.0.113.*` on a first line passed for a title. Agents probed the rest.
Meanwhile a note with a date, and a block list's `; EOF`, refused the file.

**Cause.** The reader took each cell that parsed, and refused a few that looked wrong. It never asked whether two cells belong together, and a title was anything without three dots.

**Fix.** `forbidden.go` works out the widest reading of each line, word by word, and refuses the file if that is more than the plain one. The message gives the prefix to write.
`extent` is the one place that knows what a later word can do to an address: a mask of three kinds, a length, a size, the end of a range. A line that starts with a number, or holds anything like an address, is no title unless that is a date.

**Wrong turns.** Reading every pair of addresses as a range would let `8.8.8.8 192.0.2.1` forbid most of the internet, and refusing every pair would break lists of hosts. A pair is in doubt only within one /8, or on the edges of networks.
The first message for an uneven range gave four prefixes "and so on". Pasted back, that would have been read as four prefixes and a note.
Allowing a dash before a note let `2001:db8::1-ff` pass for an address and a note, which the old reader refused. An independent attempt showed that; a number or a group of hex digits after a dash is now refused.

**Tests.** `TestALineThatMaySayMoreIsRefusedOrElseReadWhole` has 39 forms, each in three places. `TestNotesAndCommentsForbidNothingMore`.

**Cost.** Two nearby hosts on one line are now refused. A list with a note on every line reads in twice the time: 2.5 s for 400,000 on a busy machine.
