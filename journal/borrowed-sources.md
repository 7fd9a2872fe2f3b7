# Borrowed sources, below the solver

## The problem

Of 95 missed faults in an outside study, 44 lacked only a direction. One five-tuple sent by two ways out has one reverse path, so it gives that direction
whatever the routers hash. But the probe is then sent by one agent and heard by another, in another shard, with another clock. Every way in which the second
agent can fail to hear looks like loss. This entry is about getting true counts to the solver. What they gain in names is measured with the solver's test.

## Where sent and heard meet

| option | cost |
| --- | --- |
| Each agent counts by seconds, and a shard subtracts | Clock offsets are known only to a one-way delay, so probes cross the edges of seconds. At 40 a second and 50 ms that is 2 probes a second, against the 1.2 that a 3% fault loses. Not built. |
| The listener finds gaps in the ids | It cannot tell a sender's stall or failed send from a loss. Not built. |
| Mail the sender's list to the listener's shard, as a guest flow | One more cut, and the flow enters the map, where alias resolution, look-ups, link totals and the recount must each learn to leave it out. Not built. |
| Both list their packets, and the hub joins them | About 10 bytes a packet, only while a borrow runs. Chosen. |

The join needs the offsets only to within 3 s. It learns the true difference from the first reply, and then works on the listener's clock.
No shard counts anything, so moves of shards cannot count a probe twice, and `results_counted` is untouched. A property test gives the join lost, late,
reordered and duplicated records over 300 seeds, with clocks up to an hour apart: no probe counts twice or with the wrong fate.

A loss counts only between two answered probes. That one rule covers a filter from the start, a filter that comes later, and a jump in delay,
which holds up all later replies too. Its price is that a blackhole on a borrowed flow is no evidence.

## Telling the two senders' replies apart

The first build kept a quarter of the 16-bit probe ids for borrowed probes (a6053b3f has all of it but the constant). I guessed that nothing else would notice.
Two seeded tests with no borrowing in them failed, and passed again with the old range. So every seeded replay could have changed.

A mark replaced the range: the high half of a SYN's sequence number, or an echo's spare field and IP id. It changes no ordinary probe, needs no lanes for
several borrowers, and gives a stranger 32 bits to guess in place of 12.

## Consent

The cluster's word that an address is an agent's is not enough, since the promise is to hold whatever the cluster orders. So the sender asks the address itself,
and again each second. That costs one round trip between the agents at the start. It also means that a site whose only uplink is dead outward
cannot be helped, though such a site cannot report either.

## Open ports

A SYN leaves a connection half open until the reset comes, and another SYN on that tuple meanwhile gets a bare ACK or nothing. The sender cannot reset
the listener's connection, whose number it does not know. Handing the flow over wholly would leave nothing to compare with, so the two take slots of
0.6 s in 2 s. In the emulator neither loses a probe (0 of 214 and 0 of 373), and each gets 30% of its rate.

## The rate

Six generated networks of 48 agents, all quirks, half of the sites borrowing, no loss anywhere. Each ran 64 borrows for 12 s, asking for 40 probes a second and a trace.

| leased from | probes counted | lost | first counts after |
| --- | --- | --- | --- |
| The listener's and the sender's shards | 42,460 | 0 | 1.9 s |
| Every shard that watches the target | 56,564 | 0 | 1.3 s |
| The same, and steady probes make way for twice the lease | 90,788 | 0 | 1.3 s |

I had expected two shards to be enough. A target's cap is split by shard, so most borrows got 5 probes a second from the listener's. A borrow may take only half of
what is free, which is why the third row matters.

## Self-tests

Tests go to an agent's reflector, so that no third party gets forged packets from a site that may not be able to borrow. They use ports that the listener
has never sent from. A stateful firewall would otherwise pass replies only while the listener's own probe was in flight, which looks like heavy loss.

- At first the reflector was always at a third site. A filter there failed the tests of two good sites. Now a listener's test may end at the sender's own site,
  and reflectors that borrowed probes have reached come first. A sender's test must still leave its site, so a fleet of three with one NAT cannot borrow in IPv4.
- 36 of 384 borrows went unanswered. The 15 that I looked at came from two sites that had passed their tests, and all died after the first hop: one uplink of two filters, it seems.
  Such a sender now comes last for 30 minutes, and a borrow that was never answered ends after 3 s in place of 5. That left 24 to 26, in runs that order 32 borrows at once and so can learn little.
- Per-packet balancing over such a pair of uplinks would make every borrow lose half. So a sender's first pass needs 16 replies with one loss at most.
  Later tests need only two replies, or a fault would switch borrowing off just when it is needed. With this, 17 went unanswered and none of 94,820 probes was lost.

## On Linux routers

These are single runs on the wall clock of a busy machine, in both IP versions. `status` says `yes` 10 s after the start, and `no` behind strict reverse-path
filtering after 17 s. A filter that is turned on later shows after 63 s. Neither raises a verdict.

A site's only uplink then lost 10% outward. With borrowing, that direction was named after 8 and 9 s, and the borrowed flows lost 0 of 160 and 0 of 72.
Without it, both directions were still listed after 60 s.

It took four tries to build a test that shows this, and only a control without borrowing exposed the middle two.

| the fault and the fleet | with borrowing | without |
| --- | --- | --- |
| The uplink spares packets between agents | IPv6 named. IPv4 stayed `too_wide` in 3 runs of 3, which is still a miss. | no direction |
| It drops all alike | named | named as fast, since flows between agents cross it too |
| The same, with STAMP blocked at the far router | named | named in 4 runs of 5: setting the fault had flushed the block |
| STAMP blocked at the site, and no open ports | named | both directions |

So in a fleet whose own flows cross the uplink, borrowing adds little there. It matters where they do not.
