# A provider's ticket held the operator's note, and other providers' links

**Found by** an outside tester (a model), in the browser.

**How it showed.** The ticket of a closed verdict gave the note from `close --note` and its author. An undetermined one listed every suspect: other providers' links, and the operator's sites and prefixes.

**Cause.** The filter for providers covered the evidence, and not the verdict's own fields.

**Fix.** It drops the note, and keeps one place: the one last named, or else the first suspect if that is in the network. Only flows that show this place stay.

**Test.** `TestAProvidersTicketIsDiscreetInEveryState`.

**Cost.** The other suspects need `explain --internal`.
