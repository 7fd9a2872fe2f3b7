# The fault checker forgot what a verdict was about over an outage

**Found by** `TestStaleReadsAreRefused` on a fresh seed, 874764544: an undetermined verdict had `asns` "where no fault lies".

**First guess.** That the product had given a network that it had not shown. The record says otherwise. The verdict had rightly named a link within that network. Its fault ended at second 69, as all agents fell silent,
and at second 143 it was still open as `unwatched`, with its last name and its provider. That is what a verdict that is lost from sight must do.

**Cause.** So that no claim counts as read during an outage, the checker puts an empty line there. The scorer took that for the verdict's end, and tied its return afresh, to the faults of the last minute. Its own had ended 74 s before.

**Fix.** A verdict that returns under its id, and gives a `last_named`, keeps its tie. The saved record then has no finding.
`TestAVerdictMayKeepOnlyItsOwnNetworkOverAnOutage` fails without that, and checks that another network, a new id, and a name that still stands are all still false blame.

**Rejected.** Telling the scorer of the outage in place of the empty line. It would excuse a name that is served once, just after the outage.
