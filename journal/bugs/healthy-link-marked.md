# The graph and the ticket marked a healthy link

**Found by** an independent check of the pages in a browser.

**How it showed.** For a verdict that lists a link both ways, the link before it was marked as named too.

**Cause.** On a flow that crosses the fault, any hop before a link's far address was taken for its near router. The way back is listed by the same two addresses, so its far address is the one at which the healthy link ends.

**Fix.** `NamedHops` marks what is known to match. It guesses only if a crossing flow has no such match, and then not for a link whose near address is elsewhere on the path, nor for the second of a mirrored pair.
A ticket no longer lists a flow as going round a link that its path shows.

**Test.** `TestOnlyWhatIsNamedIsMarked`.

**Cost.** In a ticket for a segment, a first link that the flow enters under another address is left unmarked.
