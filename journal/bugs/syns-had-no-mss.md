# A rule against SYNs with no MSS paged as total loss

**Found by** a tester, on Linux routers.

**How it showed.** A transit router began to drop SYNs that have no MSS option, which is a stock rule against floods. A critical verdict of 100% loss was still open after three minutes, while every real connection worked.

**Cause.** Probes had no TCP option, unlike any real SYN. The test for filters sets port against port, and both were dropped.

**Fix.** Each SYN has the MSS of Ethernet.

**Test.** `TestASYNHasAnMSSAsARealOneDoes`. The tester's script now gets no verdict.

**Cost.** A small probe is 4 bytes longer.

**A surprise.** The emulator draws a packet's luck from its checksum, so this moved every seed of every test. It now uses the checksum without options, and a day's account has the same lines as before.
While the seeds had moved, `TestEachFlowsCountsAreTheEmulators` failed. One of its cases passes by luck: a new firewall whose resets come with just the host's TTL. On 40 seeds, 8 had wrong counts 25 s after it began, and the latest at 32 s.
