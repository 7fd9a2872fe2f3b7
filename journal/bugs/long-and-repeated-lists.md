# Long lists, and lists in a row, stalled the cluster

**Found by** independent checks under stress and of the clients' record.

**How it showed.** A routing table and then three one-line lists stopped the watermark for 18 s, and a restart for 34 s. A do-not-probe list of 4,000,000 entries stopped acknowledgements for 40 s, and took 6.5 GB.

**Cause.** A node kept two parsed *sets* of lists. Its 17 copies reach each change at different times, so with three changes in the log they pushed each other's sets out, and parsed the table again and again.
The do-not-probe list goes whole to every agent, and had only the limit that the other lists have.

**Fix.** Each list is parsed once by itself, and sets are joined from those. The do-not-probe list holds 250,000 entries, and a longer one is refused at that line. One that is stored already stays in force.

**Considered.** Sending each agent only the entries that touch its targets would keep the old limit. But the cluster does not know an agent's own `--targets`, and the list must cover those too.

**Tests.** `TestCopiesAtDifferentChangesShareEachParsedList`, `TestAListTooLongForEveryAgentIsRefusedUnlessStored`. The script for lists in a row passes. The other passes at the new limit, with 240 agents on 2 cores; at its own size the list is refused.

**Cost.** The limit was 4,000,000. A node keeps up to three parsed versions of each list, where it kept two.
