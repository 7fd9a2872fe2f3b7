# A firewall and a rehash got a healthy link named

**Found by** a tester (model-run).

**How it showed.** One of three branches has always dropped a tenth of its flows. About 16 s after the router before them rehashed, a segment through a healthy sibling was named.

**Cause.** The rehash moved working flows into the filter. Their paths lost the hops after the router, but kept their old ends. No well flow had such holes, so they passed for a link on which all flows die. The claim was spelt along the one flow that had kept most of its old path.

**Fix** (`solve/strayed.go`). If most dead flows died as they moved, and no next router has answered them since, the verdict is that of a [dead end](flows-on-a-dead-branch.md).

**Test.** `TestAFirewallAndARehashGetNoHealthyLinkNamed`. It showed on 26 seeds of 30, and now on none of 40.

**Cost.** The verdict is `undetermined`, and lists the router's branches. It ends within 20 s of the filter's removal.

**Wrong guess.** At first a flow counted though it had worked since its move. A link into a silent router that died 5 s after a rehash was then named in 4 runs of 16, where it had been in all. It now is in 45 of 48: `TestALinkIntoSilenceThatDiesAfterARehashIsNamed`.

**Left.** If the healthy sibling's router is silent, a wrong name is still given in 2 runs of 128, down from 7 of 16. The one that was looked at is a segment over two hidden hops, where routers do answer. Its cause was not found. Asking that three quarters of the flows have moved was no cure. The test is `TestKnownAFirewallAndARehashGetAWrongNameBesideSilence`.
