# A second link into a router with one address had no verdict

**Found by** a tester who checked the fix for [gateways with one address](gateways-with-one-address.md) with real agents.

**How it showed.** Sites had private gateways, and their provider's router answered from one address. One uplink lost 10%, and 15 s later another did. The second was never shown on 14 seeds of 20.

**Cause.** Both trials found the right link. But filing takes links into one address for one link until the router's way of answering is known, and kept only the first.

**Wrong guess.** The tester traced it to the rule that a step over a hole is no second link out of a router. Without that rule the healthy gateway was named as a router, and so filed apart. The rule stays.

**Fix** (`waysin.go`). If neither finding holds every way into the address, other flows have shown that it stands for several links. A later finding on another of them gets a verdict of its own.
Two uplinks that began at once share one that lists both, since their gateways may be one router.

**Figures.** Both are named apart on 20 seeds of 20, and no gateway is named. Two that begin together were both listed on 0 of 10, and now on 10.

**A first try** paged twice in 1 of 24 runs with two gateways on one router: a finding that was tested anew got a later date. It now stays with its verdict.

**Cost.** One fault behind two such gateways is shown as a segment with both their links, not as one of them.

**Tests.** `TestTwoLinksIntoOneAddressAreBothNamed`, `TestTheFirstOfTwoUplinksIntoOneAddressEndsAlone`.

**What is left** (`TestKnownSecondFaultsAreFiledWrongly`).
- Flows between agents may date the second uplink from the first, and the two then share a verdict that lists both.
- Further out, the first finding may come to hold every way into the address while the second link suffers. The second then loses its verdict. No cure was tried.
