# A full policer starved the near senders

**Problem.** The first run at Kestrel load that had enough cores opened verdicts of 91% and 100% loss for a few sites, at a policer whose other flows lost little. A real policer takes the same share from all.

Packets are [walked ahead of their time](emulator-time.md). A far sender's packet therefore takes a token before a near one's, which arrives sooner, has been sent. The bucket's total was right, and its choice of victims was not.
Answers from reflectors are walked a step after their time, so they came last of all.

| three sites at 4, 11 and 60 ms, a quarter over the rate | their loss |
| --- | --- |
| Judge a packet at its arrival, in virtual time | 10%, 50%, 0% |
| The same, with lanes in turn as on the wall clock | 40%, about 20%, 0% |
| Judge it at its launch, plus a draw of up to one step | 17% to 23% each. But in one calm network of four, ways back between agents still lost everything. |
| Judge it at the newest launch that the policer has seen, plus that draw (**chosen**) | 17% to 23% each, and no verdict in those four networks |

Holding every packet until its time, in one queue for each policer, was not built. It would be exact, but all the lab's agents send at the same ticks, so the order of arrival would itself have been the same at every step.

The price is that a policer no longer sees bursts shorter than 25 ms. Recordings made without packets are judged as before.
Routers' and targets' buckets have the same order of service. They were not measured or changed.

**It was not the whole cause.** I hoped that the false names would go with the starvation. With even policers the same two links were [still named](first-clean-headline.md#the-false-blames-are-real).
