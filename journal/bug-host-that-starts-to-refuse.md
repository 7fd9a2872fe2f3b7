# A live host that turned its firewall on was named with 90% loss

**Found by** a tester, on Linux hosts with the stock rule that rejects all but ping and port 443.

**How it showed.** Each host was named within 9 s, and stayed so. With all hosts behind a router, it paged.

**Cause.** Only a search marked a target as one that answers with ICMP errors. A target that began to later was still probed at the full rate. Linux answers one a second, and the rest counted as lost.

**Fix.** The first such error on a flow that is watched puts the target under the ration. Its flows go on, so an open verdict keeps its witnesses.

**Not chosen.** A new search would find port 443, and probe it faster. But it ends the witnesses, and a rule that rejects only above some rate would restart it without end. Setting the search's own flag would make a challenge skip the other methods.

**Test.** `TestAHostThatStartsToRefuseShowsNoLoss`, on 20 seeds. Before, 95% of probes were lost on each. After, none is lost from 2 s on. The tester's script gets no verdict, in IPv4 or IPv6.

**Cost.** Such a host gives about one result a second until its agent searches again.
