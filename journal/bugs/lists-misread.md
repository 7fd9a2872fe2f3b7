# Targets and AS lists were misread, and ordinary ones refused

**Found by** independent checks from field reports and outside workloads.

**How it showed.** An empty origin made the length the AS number, `64 500` was AS64, and ranges and masks became single hosts or the address to probe. Tables with rows that have no AS, integer ranges or a lone quote were refused, and a name was cut at `#12`.

**Cause.** A column that the header did not name was passed over, though it made the address a network. Tabs counted as blanks, so an empty or spaced cell shifted the rest.

**Fix.** More headers are known, and `missesExtent` refuses a header whose unknown column makes the first entry a network. Masks and exact ranges are read for targets. A number that may be a length, or half of a spaced number, is refused with both ways to write it.
Rows with no AS are passed over, unless no row has one. A `#` inside a name is part of it when a digit follows or a letter comes just before.

**Considered.** Refusing every `203.0.113.0 24` among targets would refuse long lists of hosts for one unlucky weight. It is refused only if every line is like that.

**A bug that the fix made.** At first any row whose AS cell was empty was passed over, unread. An independent attempt showed that a doubled tab or two swapped cells then gave the covering prefix's network.
Such a row must now parse, and have no number in the name's place. The same attempt found that one `32` among lengths hid them, and that `64,500` was still AS64.
A short number after two tabs and before a space is refused too, since it may start a name.

**Tests.** `TestOrdinaryTablesOfNetworksAreRead`, `TestRangesAndMasksAreReadWholeOrRefused`. Every file that first showed it now gives its right value or a refusal with the cause.

**Cost.** `192.0.2.1 24 Name` needs `AS24`. Lists read a fifth slower.

## More that were misread in silence

**Found by** an independent check of the clients (model-run).

| input | was read as | now | test |
| --- | --- | --- | --- |
| `::ffff:0:0/96` in a do-not-probe list, as lists of IPv6 bogons have it | All of IPv4, so a dual-stack fleet showed no IPv4 fault | Nothing, in a stored list too | `TestNotesAndCommentsForbidNothingMore` |
| `192.0.2.1-.50`, `A up to B`, a length of `16.00` | Only the addresses written | Refused | `TestALineThatMaySayMoreIsRefusedOrElseReadWhole` |
| A do-not-probe table headed `start,end` or `start,count` | Only the addresses written | Refused | `TestATableOfRangesIsRefused` |
| A network inside an earlier range, and equal to one of its prefixes | The range's | Its own | `TestALineInsideARangeWinsItsAddresses` |
| A target named `PoP #1` before its weight | Weight 1 | Its weight | `TestANumberedNameHidesNoWeight` |
| `"dup":null` or `"err":null` in an Atlas packet | Set, so the packet was skipped | Absent. A trace keeps its former id. | `TestANullInAnAtlasPacketIsAnAbsentField` |

**Cost.** None known. **Left:** a row whose first cell starts with `#` is a comment.

### What those fixes broke

Another independent check (model-run) found three faults in them.

- Tables of dates, headed `ip,start,end`, were refused as ranges, since the header's cells were matched as one word. Now the first two cells must name a start and an end, and a line is refused only if its own cells make a range. A header in a comment counts too (`TestATableOfDatesIsNoTableOfRanges`).
- A stored table of ranges was said to be read for the most that it may mean, but only its ends were forbidden. It is now widened (`TestAStoredTableOfRangesIsReadWhole`).
- An Atlas ping with `"dup":null`, imported under a release, was counted again after the upgrade. Only traces kept their former ids, and now pings do (`TestAPingWithANullKeepsItsFormerID`). It costs two more readings of each ping.

A third check (model-run) found two faults in that reading of ranges.

- A note after a range's end or size hid the range, since the whole cell was parsed. Now the line's first two words are (`TestAStoredTableOfRangesIsReadWhole`).
- Comments such as `# From Tom` and `# from last audit` were taken for headers, which widened stored lists. A comment must now name the end in whole words, and not read as such a sentence (`TestAPlainCommentIsNoHeaderOfRanges`).
