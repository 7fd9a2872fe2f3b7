# A refused STAMP probe took another probe out of the counts

**Found by** `TestEachFlowsCountsAreTheEmulators`, as it was written. No earlier test held every record to the emulator's truth.
It compares sent, answered, size and one-way arrivals for each flow. It has jitter, loss both ways, ways back from two hops shorter to two longer, and a firewall at each hop. A new firewall's first 25 s are checked only for size.

**How it showed.** In 11 of its 35 runs, a lost probe between agents was never reported.

**Cause.** A datagram's id is its checksum, with a spare copy in the IP header, and two ids that differ have both probes left out. A STAMP probe's checksum is no id, but now and then it named another probe of the same flow.

**Fix** (`matchError`). The spare id decides for a STAMP probe. All 35 runs agree.

**Cost.** None.
