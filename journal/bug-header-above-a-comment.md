# A list header above a comment was passed over

A tester's list of networks began `# prefix,rank,asn` and `# exported today`. The rank was read as the AS number. So was the count under `Prefix  Seen by  ASN`.

- **Cause.** Only the last line before the first entry could be the header, and a line with a word like "by" was a title. Targets and ranges not to probe had the first mistake too.
- **Fix.** The header is the last heading that names the columns, or else the last such comment. A line with a joining word is a header if its wider gaps part it into cells that name the address and the value.
- **Test.** `TestAHeaderIsFoundAmongTheLinesBeforeTheFirstEntry`.
- **Cost.** A stored list of this kind is now read by its header, and the log says so.
- **Refused.** `Prefix Seen by ASN` with single spaces has the shape of the title `Prefixes by AS`. If its first entry has two numbers that could be the AS, the file is refused (`TestATitleThatMayMoveTheASNumberIsRefused`).
