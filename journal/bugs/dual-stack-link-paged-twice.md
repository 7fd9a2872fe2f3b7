# A dual-stack link paged twice

**Found by** a tester (model-run).

**How it showed.** One fault had two critical verdicts, one for each version of IP, each with a part of the traffic.

**Cause.** Findings were joined by their routers, and only an alias list joins addresses of two versions.

**A fix that was taken back** (640f8800). Findings of two versions share a verdict if they began together, have one size, and some site meets both at the same hop after the same round trip.
It lists both places, so it is true even if they are two faults. 10 runs of 10 then had one id.

**Test.** `TestKnownADualStackLinkPagesTwice`, which is expected to fail.

**Why it went.** The scope became `segment`, since nothing proves that the two are one link. On the dual-stack network of the steering tests, 17 of 17 segments then never narrowed to one link. Two verdicts that share a page would keep both names exact.

## One page for two verdicts

**Fix** (`solve/dualstack.go`, `mirrors` in `alert/event.go`). The same likeness now sets `counterpart` on both verdicts. The second alerts as a warning under the first one's page, and the pair counts once towards a storm. It still pages if it names another network, or if the page has a `site` that it lacks. A verdict has at most one counterpart, and the page fires until both have ended.

**Tests.** `TestADualStackFaultPagesOnce`: 5% loss paged twice on 20 seeds of 20, and now on none. Nor do a dead link, a delay or a lossy router, on 20 each. `TestTwoDualStackFaultsPageOnceEach` passes on 20. On real processes, the webhook got one page.

**Wrong guesses.** Pairing only from the IPv6 side came one cut late, after the page. One matching hop paired two different branches, which are alike at their first. Asking one claim to lie within the other missed segments that only overlap. Claims must match at every hop that both have.

**Cost.** Two faults of different versions share a page if they begin together at one hop and round trip, in the same or unknown networks. A silence on the first one's id then holds both.

**Still open.** There are two ids: `TestKnownADualStackFaultHasTwoVerdicts`, which replaces the test above. The scope `link` holds one link, and no probe proves the two addresses one.
