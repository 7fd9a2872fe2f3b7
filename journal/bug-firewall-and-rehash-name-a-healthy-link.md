# A firewall and a rehash get a healthy link named

**Found by** a tester (model-run). **Open.** No change was made.

**How it showed.** One of three branches has always dropped a tenth of its flows. About 16 s after the router before them rehashes, a segment through a healthy sibling is named.

**Likely cause, not confirmed.** The rehash moves working flows into the filter, while their paths still show the sibling.

**Test.** `TestKnownAFirewallAndARehashGetAHealthyLinkNamed`, an expected failure. It showed on 3 seeds of 4.
