# A live host that turned its firewall on was named with 90% loss

**Found by** a tester, on Linux hosts with the stock rule that rejects all but ping and port 443.

**How it showed.** Each host was named within 9 s, and stayed so. With all hosts behind a router, it paged.

**Cause.** Only a search marked a target as one that answers with ICMP errors. A target that began to later was still probed at the full rate. Linux answers one a second, and the rest counted as lost.

**Fix.** The first such error on a flow that is watched puts the target under the ration. Its flows go on, so an open verdict keeps its witnesses.

**Not chosen at first.** A new search would find port 443, and probe it faster. But it ends the witnesses, and a rule that rejects only above some rate would restart it without end. Setting the search's own flag would make a challenge skip the other methods.

**Test.** `TestAHostThatStartsToRefuseShowsNoLoss`, on 20 seeds. Before, 95% of probes were lost on each. After, none is lost from 2 s on. The tester's script gets no verdict, in IPv4 or IPv6.

**Cost.** A host that answers nothing else gives about one result a second.

## The ration alone was not enough

A second run in IPv6 still paged, at 0.6% loss. That kernel answers ten a second, so the agent had to learn the limit from misses, and those counted.
So the first error now also ends the flows that no verdict rests on, and the search goes on to the next method. It does not come back, so it cannot churn. Pinned flows stay, under the ration.
`TestAHostThatStartsToRefuseIsWatchedByWhatItStillAnswers` shows it. Four runs on Linux, two in each version of IP, got no verdict.

## The ration outlasted the firewall

A tester had the hosts refuse for 15 s. They were probed at a twentieth of the rate from then on, and a later 3% fault was named late or not at all. Eight plain answers in a row now lift the ration: `TestAHostThatStopsRefusingIsProbedAsBefore`, on 20 seeds.

## A pinned flow started a search

With the new search, `TestAdviceOnRealVerdictsAgreesWithTheTruth` failed: 63 of 318 alternatives that cross a fault were called clear. It passes if an error on a pinned flow starts no search, so none does now.
My guess is that an agent took over a pin to a host that had always refused. That only dealt the dice: the advice had [a defect of its own](advice-through-a-silent-router.md).
