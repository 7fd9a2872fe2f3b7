# A wrongly joined address hid a router's limit

**Found by** `lab bench --loop --class plain --runs 1 --family chain --seed 7048`.

**How it showed.** A right segment was cut down to the link before the fault.

**Cause.** The router between the links was short of replies, and lost 15. The map had joined its address with those of other branches of the diamond, which answered well.
So it seemed to lose replies only on the flows that suffer. That gave 5 nats for the link into it, though it was known to be limited.

**Fix.** Lost replies prove as much as their other causes are rare, plus what the replies that come back *from the same addresses* add. Those from joined addresses add nothing.
The bracket is not capped, since there lost replies stand against a claim.

**Test.** `TestRepliesFromAJoinedAddressDoNotShowThatARouterHasNoLimit`, which failed on all of its 50 seeds before. The run now keeps the segment.

**Cost.** Measured with [the link into a hub](link-into-a-hub.md).

**Wrong guess.** The prior seemed to be at fault. It gave only 2 of the 7.5 nats, and is unchanged.
