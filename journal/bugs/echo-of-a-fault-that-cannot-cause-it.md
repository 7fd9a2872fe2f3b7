# A large fault passed for the echo of one that could not cause it

**Found by** an outside tester, on the real programs.

**How it showed.** A new fault on a sixth to a third of all traffic had no verdict and no page. It was put down to a drained link, to an old fault after any reroute, to a link with 0.5% of traffic, or to a delay that flaps.
The named fault's share of traffic grew instead, so the wrong provider was called.

**Cause.** A cause only had to have no end. A reroute anywhere in the fleet stood in for a common onset. Harm on a way back skipped the limit on traffic. A cause's pauses were compared only for loss.

**Fix.** [One rule](../one-rule-for-an-echo.md), in `echoes.go` and `echosize.go`. A cause's share takes no echo until its own traffic is counted.

**Tests.** The first nine scripts of `echoes.txt`. All fail without it but the fourth, which shows that a true echo stays one.

**Cost.** A true echo of over twice its cause's traffic gets a second verdict.
