# A dual-stack link paged twice

**Found by** a tester (model-run).

**How it showed.** One fault had two critical verdicts, one for each version of IP, each with a part of the traffic.

**Cause.** Findings were joined by their routers, and only an alias list joins addresses of two versions.

**A fix that was taken back** (640f8800). Findings of two versions share a verdict if they began together, have one size, and some site meets both at the same hop after the same round trip.
It lists both places, so it is true even if they are two faults. 10 runs of 10 then had one id.

**Test.** `TestKnownADualStackLinkPagesTwice`, which is expected to fail.

**Why it went.** The scope became `segment`, since nothing proves that the two are one link. On the dual-stack network of the steering tests, 17 of 17 segments then never narrowed to one link. Two verdicts that share a page would keep both names exact.
