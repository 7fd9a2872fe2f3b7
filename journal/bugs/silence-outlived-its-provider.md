# A silence on a border link's old provider hid its page

**Found by** a tester of the connectors, with a real Alertmanager.

**How it showed.** A corrected AS list moved a lossy uplink from one provider to another. The alert kept the first one's `asn`, so a silence for that provider's maintenance hid it.

**Cause.** An alert was replaced only if none of its networks was still named. The operator's own network is on every uplink.

**Fix.** It is replaced when one network has gone and another has come.
The first try replaced it whenever one had gone. Two tests refused that: a claim that narrows must not page again.

**Test.** `TestABorderLinkThatChangesProviderPagesAnew`.

**Cost.** A claim that moves from one border to the next pages again.
