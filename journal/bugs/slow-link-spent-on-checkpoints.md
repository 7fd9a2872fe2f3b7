# A node that was catching up spent its link on checkpoints

**Found by** a model's check of the clients' record. It is what [the first fix](slow-link-never-catches-up.md) left.

**How it showed.** Three voters took 67,000 results a second. One was away for 17 s, and returned on a link with 1.5 times the log's rate. Bytes on each connection showed where the spare third went.

**Cause.** A node counted as caught up once it had what was committed when it started. It then began checkpoints, fetched shards for them, and gave up after 5 s because it lacked their entries.
The nearer it came, the further each attempt got, and the more it took from the log.

**Fix.** A node begins no checkpoint at a cut that is over 0.5 s old while the leader has entries that it lacks. A short disk still gets one.

| | ready after |
| --- | --- |
| before | 143 s, and not in the 100 s of another run |
| after | 85 s |

These are single runs, on three shared cores. After headers and hellos the link gains about 0.25 s of log a second, so 17 s away cannot take much under 70 s.
The node then stayed ready for the rest of the run, 87 s, in which it took on 9 shards.

After 32 s away, with a checkpoint every 10 s, it was sent one and was ready in 34 s. But each of its own then took 20 s or more to fetch, and it refused reads meanwhile.
That is left: a checkpoint's connections get as much of a full link as the log's does.

**Test.** `TestANodeThatIsFetchingTheLogStartsNoCheckpoint` checks the rule. No test shapes a link.

**Cost.** A node that stays behind saves no checkpoint, and so trims nothing, until its disk is short.
