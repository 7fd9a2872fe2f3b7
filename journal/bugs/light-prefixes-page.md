# Unnamed loss on light prefixes paged

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** A loss on 0.00125% of traffic was given as 3%, and paged.

**Cause.** A flow with no plan counts as an average flow. A trial makes dozens to its suspects, so each light prefix got the weight of many. The tester guessed at the estimates from the gauges, which proved right but for those same flows.

**Fix.** Fixed. Such flows together carry no more than the plans give their destination. Bounding only the solver's view of a flow left 1 seed of 6 wrong by 126 times, so the gauges' shares are bounded too.

**Test.** `TestUnnamedLossOnLightPrefixesHasTheirShareOfTraffic`. It gave 2,637 times the true share, and now at most 1.71 times on 20 seeds.

**Cost.** None seen. A shard with no plan at all for the destination still takes the average.
