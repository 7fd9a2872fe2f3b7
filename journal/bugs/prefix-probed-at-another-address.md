# A listed prefix was known only by the address that is probed

Found by an independent check (model-run).

**How it showed.** Six prefixes with 86% of the traffic, all probed at one router, had an impact of 3.7% and no page. Six /22s, each with a /24 at its start, had 2.6%, and Coverage said that they never answer. `paths` found no flow for a prefix whose address lies outside it.

**Cause.** A flow took its prefix and its weight from the longest match of its destination, or from the last target dealt at that address.

**Fix.** An address stands for all the targets that are first probed at it (`plan.Target.First`). It has the sum of their weights, is shown as the heaviest, is found by a look-up of any of them, and counts as all that lie apart from that one.

**Wrong guess.** Adding up the weights was not enough. An agent was counted once for each target at the address, which divided the sum again.

**Test.** `TestAnAddressStandsForAllThatIsProbedAtIt`.

**A silent first host.** Nested prefixes with no addresses then settled on a later one, which had only the more specific prefix's weight. Agents do not report which target a flow is for, and need not:
the order of the search is now the plan's (`plan.Candidate`), and its first seven hosts are the same for prefixes that start alike. So the cluster knows that they have settled together.
For that, an IPv4 prefix wider than /24 tries `.254` of its first /24 second, and has a ninth try in each round, for its own last host. The first version gave up `.5` for that, and an independent check found that wide prefixes whose only live host is `.5` were no longer probed (`TestTheFirstRoundOfASearchTriesTheUsualHosts`).
Two more cases of the test above show it, and `TestALaterHostStandsOnlyForTheSearchesThatMeetThere` has the opposite ones.

**The eighth host.** Writing a test for what was left showed that `.5` is tried alike too, but did not count as a likely host. It now does, and the order of the search is the same. The case "only the eighth answers" fails without that.

**Left.** If all eight are silent, the wider prefix may settle inside any narrower one, and has no weight there: `TestKnownAPrefixThatSettlesInsideANarrowerOneHasNoWeight`.

**Cost.** Verdicts, their search and silences know only the heaviest prefix at an address. If the wider of two nested prefixes settles on another address, its weight can count at both. Unplaced loss at a router that stands for several prefixes can page.
