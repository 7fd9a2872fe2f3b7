# A named fault's impact was frozen, so a warning never became a page

**Found by** a tester with real nodes, a webhook and Alertmanager.

**How it showed.** A link was named while it carried 0.001% of traffic. A reroute gave it half, and five minutes later it was still a warning. A fault that one site saw kept its `site` label when all sites came to cross it, so a silence on that site hid it.

**Cause.** The census ran only when a finding changed. And neither the history nor the alerts took note when `site` stopped being true.

**Fix.** Each named place inside the network is counted again every 10 s. The result is added to the verdict that goes out, and never lowers it. The solver's own figures stay, so filing and probing are as before. An alerted verdict that loses its `site` is logged once, and its alert is replaced by one without the label.

**Wrong guess.** That was at first all. But a census of an uplink also counts the other sites' flows to this one's agents. Such a page had its `site` only because the first answer came before the census, and would now have lost it at once. The census now says which sites send to prefixes, and `site` goes by that.

**Tests.** `TestImpactFollowsTrafficOntoANamedLink`, `TestADeadUplinkStaysItsSitesAlone`, `TestAFaultThatLeavesItsSiteIsLoggedOnce`, `TestAPageLosesItsSiteOnceOthersSuffer`.

**Cost.** One census for each named place every 10 s, and no probes.

**Left.** Impact does not fall below the count at naming. A destination's was [counted once](host-impact-counted-once.md) until later.
