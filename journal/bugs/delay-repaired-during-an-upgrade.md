# A delay that was repaired during an upgrade stayed open

Found by an independent tester of the operator's tools.

**How it showed.** 14f837d named 30 ms, which ended while the nodes were stopped. In 4 of 11 runs the verdict was still open 140 s later.

**Cause.** The new engine cannot know whether it learnt a flow's round trip during the delay or after, and always took the whole delay off. A round trip of 8 ms was then held against 1 µs, and looked like what was left of the fault. In six of seven runs with debugging output that code never ran, and those cleared.

**Fix.** Only as much is taken off as the flow's trace has room for: the longest of the step across the place, the step before it, the last step and any long one between. A hop that the flow did not time takes its time from another flow of the site; the first attempt lacked that, and 2 of 7 real runs still stayed open. A round trip is capped by those of later hops, so a slow router hides nothing.

**Test.** `TestAnInheritedVerdictClearsOnlyWithItsFault`, with a delay that is repaired beforehand, and one that has only lessened and must not clear.

**Cost and limits.** If that step adds more than both 4 ms and a tenth of the delay, it cannot be told from a remainder. The verdict then ends as `unconfirmed` after an hour: `TestKnownARepairedInheritedDelayOnALongLinkIsNotCleared`. Taking any step under a third of the delay for the link's length was rejected, since it would clear a delay that had only lessened.

**Not cured.** With the final code the tester's script still failed in 5 of 8 runs, all made at once on two cores beside other tests. Whether that load or a further cause kept them open is not known. Its links are at the very limit: two untimed steps add 4 ms, and a trace's round trips are slightly longer than a probe's. Next, print each member's usual round trip and hops in such a run.
