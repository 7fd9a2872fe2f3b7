# The first fixes to `steer` and `feed` left gaps

**Found by** a tester (a model) who read those fixes, and wrote a script for each of these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Held prefixes stayed on a dead provider after the router had failed over. This was new. | A way counted as dead only if another egress probed the prefix. | Nothing is held on a dead way, nor any prefix that no egress probes. | `TestNoHoldKeepsAPrefixOnADeadWay` |
| A mistyped `--via` stayed a black hole after the router had failed over to that very egress. | No loss is worse than a dead old way's. | A move whose traffic gets no answers for two windows ends anyway. | `TestAMoveWhoseTrafficIsDeadEndsThoughTheOldWayIsDeadToo` |
| The cluster refused a feed's list, and nothing was held. This was new. | The two guards count differently. | The feed holds what the cluster takes for cut short. | `TestAListThatTheClusterTakesForCutShortIsHeld` |
| One prefix that got a route of its own passed for a failover, and sent the rest back to a dead way. This was new. | One witness was enough. | It takes three. | `TestOnePrefixsNewRouteIsNoFailover` |
| One site's traffic took a line for all sites from the silent ones. | That did not count as a loss. | It does, in `targets set` too. | `TestWhatAListLosesIsCountedByLine` |
| A site lost all its own lines unnoticed, beside lines for all sites. | Those counted only in the new list. | They count in both. | `TestLinesForAllSitesCountBeforeAndAfter` |
| After a restart, the file's lines passed for traffic. | They stood at a measured site. | A line that equals the file's is the file's. | `TestTheFilesLinesAtAMeasuredSiteAreNoTraffic` |
| A cleared verdict's ticket listed all its suspects. | Only undetermined ones were trimmed. | Every verdict with no name is. | `TestAProvidersTicketIsDiscreetInEveryState` |

A record's own AS now counts only where no network is listed, since a router may give a steered prefix its own.

**Cost.** A prefix stays on a lossy way if any listed one inside it has no egress's probes. A feed's first list after an operator's plain one always waits for a confirmation.
