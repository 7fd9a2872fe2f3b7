# One fault pages twice if all replies from some prefixes cross it

**Found by** a tester with real agents and a webhook, after the fix for second faults that were taken for echoes. It is not fixed.

**How it showed.** All replies from ten prefixes came back across a link with 50 ms of delay, or 20% loss. The link was named, and those prefixes got a second verdict that paged. Before, it was `info`.

**Cause.** `singledOut` in `echoes.go` takes harm that spares no flow to a few of a named link's prefixes for a fault of its own.

**Why it stays.** A second fault on those prefixes' last link, with the same size and onset, hurts the same probes as much. That includes the replies of their last router, and no trace shows their way back.
To mute harm of the same size and onset would lose the page for two ports that fail together. A lost page is worse than a second one. This was reasoned, and no mend was run.

**Test.** `TestOneFaultPagesOnceWhereAllOfSomeRepliesCrossIt` is expected to fail. `TestASecondFaultHasAVerdictOfItsOwn` holds the other side.
