# A stored list stopped inference, or changed its meaning

**Found by** an independent check of the operator's tools. A second found the silent half.

**How it showed.** c4e8eda had taken a list with a title and a header. After the upgrade every shard panicked on it, while `/readyz` said 200. Under the comment `# prefix probe weight`, targets silently lost the addresses to probe.

**Cause.** The log holds a list's text, and every release parses it by its own rules. Only some of the newer refusals were switched off for stored text, and for only two of the four lists.

**Fix.** Every refusal goes through `list.refuse`, which a stored list ignores. A line that does not fit its header is tried in the two ways that c4e8eda read it, and a forbidden line is taken for the most that it may mean.
A node logs, and `targets show` prints, why an inherited list would be refused today. A comment no longer hides a target's address, and a header may follow a title such as "Block list".

**Considered.** Keeping each release's parser is exact, but keeps its misreadings, and a forbidden list must forbid all that it says. Storing the parsed list would not help the text that is in logs already.

**Checked** against both releases' parsers, on 400,000 generated files, once and outside the tests. No forbidden prefix or alias was lost. Targets or networks were lost from about 0.3% of them; the 35 that we read were nonsense, such as a weight of `NL`, but for a dash before an AS number, which is read again.

**Tests.** `FuzzAStoredListAlwaysLoads`, `TestStoredListsKeepTheirEntries`, `TestAListThatWouldNowBeRefusedStillLoadsAndIsPointedOut`.

**Cost.** An inherited list is parsed once more at each start, until it is set again. A stored forbidden list may forbid more than it did.
