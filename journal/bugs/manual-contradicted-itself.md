# The manual contradicted itself

**Found by** a model, which listed every promise in the manual of 14f837d. Two pages disagreed in 17 places. The README also said that each promise named its test, and none did.

**Cause.** Most rules were stated on two or three pages, and a change reached one of them.

**Fix.** Each pair was read against the code.

| subject | what holds |
| --- | --- |
| Upgrades | All nodes together. The changelog has one list of steps for both releases. |
| `stale`, and a site that is behind | Both go by the age of the evidence, and not by when something last moved. An open verdict on an unprobed link is still served. |
| What a read holds | The newest committed answer. A batch is in it from the next cut on. |
| Memory | Imported records' ids are kept for good, and [now have a limit](imported-ids-unbounded.md). |
| Every copy of a shard is gone | 30 s if their nodes are lost. A panic in both is a bug, and can take longer. |
| Open verdicts in a crash | They keep their ids. The page that denied it was right about the code, which [is now fixed](verdict-without-an-heir.md). |
| Fresh reads in 15 s, and the bound on taking a way back for the way out | The promises stand, and each now says where it is missed: [at full load](promised-times-missed.md), and [where routers hash alike](routers-that-hash-alike.md). |
| Targets for each agent, hops, bytes that wait, a rate of 0 | The figures were of different things, and now say which. |
| What pages, what needs root, and what the lab replaces | The shorter text had left out a condition. |

**Test.** None. A script, run once, checked that each link leads somewhere and that each test which the manual names exists.
