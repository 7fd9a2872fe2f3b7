# Half of all prefixes died at once, and nothing paged

Found by an independent check of the clients. 20 of 40 prefixes, behind different routers, got 20 verdicts of severity `info`.

The threshold of 10 prefixes and 5% of traffic was held against each verdict, and only hosts behind one router share one. Verdicts on
destinations that began within a minute of each other are now summed. The heaviest becomes critical unless one of them already is, so the
outage pages once, and its summary gives the totals. Making all of them critical would have sent 20 pages.

A second check found that the first fix paged again at the repair: the paging host cleared a moment before the others, and the next was promoted.
A verdict that cleared under 45 s ago, or lost its name, now still stands for the group.

`TestHostsThatFailTogetherPageOnce` and `TestARepairedOutageOfHostsDoesNotPageAgain` show them. Hosts that die one by one over hours still do not page. If the paging host recovers first
and the rest are still an outage, the next one pages.
