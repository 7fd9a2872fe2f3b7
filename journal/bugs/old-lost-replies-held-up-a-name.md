# Replies that a router had lost to its own limit held up a name

**Found by** one failure of `TestASilenceOnOneNetworkHidesItsFaultsAndNoOthers`. A link that lost 20% said `paths_unsure` for 14 s. It was named 22.7 s after its fault began, and so first paged with no network.

**Cause.** The router before the link gives 100 replies a second. For some seconds after the fault began it lost about a fifth of them, as it would behind the fault. Then it lost none.

1. Those replies made the claim take in the link before the router, since `clearedAt` wants flows to clear every rival there. One rival had only flows that suffer: far outdone, but never cleared.
2. Only some flows of that link suffer, and the router's way of answering was unknown. That looks like [a parallel link with no address](parallel-link-with-no-address.md), so the claim waited.
3. Good replies wore the evidence down slowly. After 472 with one loss it was still 2.7 nats, where 2 hold the claim.

**Fix** (`wasShortOfReplies`). After 10 s with no name, such replies no longer widen a claim if their loss has stopped while all the flows go on losing. Each router that lost any must show that by 17 nats, as much as `clearedAt` asks of flows.

**Figures.** The test's case in virtual time, on seeds 1 to 240, with the faults at second 70 plus a tenth of the seed's last digit:

| what would fail the test | before | after |
| --- | --- | --- |
| the larger fault pages before its name (seed 205) | 1 | 0 |
| the smaller fault has no name (67) or no verdict (132) within the minute | 2 | 2 |

Seed 205 is named after 15.8 s, where it took 22.8. The other 239 histories stay byte for byte. It was no regression: 59d41c68 and a1fc309d give the same 240 histories.

**Test.** `TestALinkBehindARouterThatWasShortOfRepliesIsNamedBeforeItPages`.

**Wrong guess.** That `mayLieBefore` widened the claim. The log's `near` is that of the widened claim, and so hid the router's lost replies.

**Not tried.** Letting an outdone rival count as cleared. That would drop the wait altogether, but weakens a guard against naming the link after a fault.

**Left.** 23 of the 240 seeds say `paths_unsure` for a while, and one other is named only after 16.7 s. A router that stays short of replies still holds the name.
