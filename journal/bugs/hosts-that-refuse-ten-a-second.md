# Hosts that refuse ten probes a second show loss

**Fixed in IPv6, where that limit is Linux's default. Open in IPv4, where it takes a setting. Found by** a tester, on Linux hosts, in 6 runs of 6.

**How it showed.** Hosts that reject everything showed 1% to 8% loss, and 3 of the runs had a critical verdict.

**Cause.** A host that gives more than one error a second was owed every answer. Its limit was learnt from eight misses, which counted as loss, and was later dropped and learnt again.
A limit that cost under a sixth of the probes was never learnt.

**Fix** (`agent/pace/ledger.go`). A host's answers put a bound on the interval of any bucket with Linux's burst. A miss is no result if such a bucket would have been empty,
and one interval explains the misses before it too. Three of those set the limit. A miss that no limit explains counts, and so do the next three.

Three agents and 16 IPv6 hosts, 20 seeds each. Times are medians.

| ten errors a second | before | after |
| --- | --- | --- |
| No fault | 2.7% lost, 2 runs with a verdict | 0.01%, none |
| The hosts start to refuse | 2.8% lost, 11 runs with a verdict | 0.01%, none |
| A branch loses 3% | 9 named, in 46 s | 20, in 14 s |
| A branch dies | 20 named, in 11 s | 20, in 7 s |
| A host dies | 18 named, in 13 s | 20, in 8 s |
| A host loses 10% | none named | 18, in 22 s |

On the tester's Linux hosts, three runs lost none of about 33,000 probes each, and had no verdict.
With no limit, a lossy branch and a dead host are named as often and as soon as before. So is a dead host that gives one a second.

**Tests.** `TestHostsThatRefuseSeveralProbesASecondShowNoLoss`, `TestHostsThatStartToRefuseSeveralProbesASecondGetNoVerdict` and `TestTrueLossShowsAtHostsThatRefuseTenProbesASecond`.
`TestKnownIPv4HostsThatRefuseTenProbesASecondShowLoss` is an expected failure.

**Cost.** A few true losses are left out when a host is first asked at a new rate. A limit near the rate of asking still costs three probes when it is first met.
Not covered: a larger burst, agents that share an address, and the extra UDP flows to a host that is watched by TCP or ping.

## Tried

| option | result |
| --- | --- |
| Keep a learnt limit for good | False loss after the first minute fell from up to 1.6% to 0.1%. But a host that then died got a verdict in 8 runs of 20, where it had in 17. |
| Believe a limit only after seven misses, so that hosts with none are hardly touched | No false verdict, but those misses cost names: a branch that loses 3% had 9 of 20, where it had 13. |
| The fix in IPv4 too | As good on the written cases. But 2% of generated hosts refuse without a limit, and it left out a miss in all five pinned accuracy tests that were tried. Those must all be run first. |

To try the last, drop the test of the IP version from `mayMeetLooseLimit`.
