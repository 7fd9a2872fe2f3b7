# A probe is left out only for when it was sent

**Problem.** Agents that were paused for 0.6 s in every 4 s read "Healthy", with 0 lost, across a dead link. So did agents beside a program whose pings overflowed their ring.
A stall or a drop discarded every probe that was not yet reported. That was meant to be fair, since answered probes went too ([probe outcomes](probe-outcomes.md)).
But answers are reported within a second and a flow's first loss waits 5 s, so with trouble every 4 s all such losses went, and few answers.

| option | outcome |
| --- | --- |
| Discard nothing after a stall, since the ring keeps replies with the kernel's timestamps | Right for a stopped process. A paused virtual machine drops replies with no sign, and the agent cannot tell the two apart. Reasoned, not built. |
| Give losses the same timeout as answers | Added delay reads as loss, which the 5 s exist to prevent. Reasoned, not built. |
| Leave out the probes whose replies were due during the trouble, and which would not have been reported yet had they been answered (chosen) | The dead link is named 4 to 7 s after it dies, with pauses, with pings, and with pauses for 70% of the time. |

The second condition is the one that is easy to miss. Without it, any window that reaches back past the last report drops losses whose answered fellows have already been sent.
`TestProbesAreLeftOutWhateverTheirFate` draws stalls and drops at random, and holds the reported loss to three standard errors of the link's 0%, 30%, 60% and 100%.

Two smaller ways to lose only losses went with it. The ring of probes could overwrite one that waited its 5 s, and now holds the sender back. A hop probe that a firewall refused was "not measured", and is now lost.

A probe whose send takes over 3 ms is left out too, since its round trip would include the time that the agent did not run.

Drops are now looked for at each step, not at each batch, and the socket's filter keeps other programs' pings out. The filter alone would have passed the reproduction, so it was also run with pings that pass the filter: named in 6 s.

## Saying so

An agent that leaves most probes out is truthful and useless. Each batch now carries a byte of reasons, and the ledger lists a site as blind and behind while none of its agents is without one.

- Reads are not refused for it. With stalls for 70% of the time the fleet still named the link in 6 s, and a refusal would have hidden that.
- A reason must show in two reviews, 4 s apart, so one long pause sets none.
- A missing route counts only for an IP version that has worked. Many hosts hold a private IPv6 address with no route, and would be blind for ever. The price is that an agent which restarts with no IPv4 route does not say so.

## Where the probes go

A starved run had sent 288 million probes and reported 116 million results. Every probe is now booked once, and `lab run` prints the sums.
With 240 agents, their routers and a node on one core for 45 s, a0bae613 sent 1,604,524 probes for 856,608 results, which is the same kind of gap. This agent sent 1,455,862 for 747,030:

| what became of them | probes |
| --- | --- |
| Reported as probes | 268,133 |
| Sent for traces. About 479,000 hops came of them; the rest were repeats, scouts, searches and traces not yet finished. | 992,144 |
| Auxiliary: witnesses, soundings, challenges and tests | 173,305 |
| Left out for stalls and drops | 11,720 |
| Still waiting, or on flows that moved | 10,560 |

I had guessed that stalls were the gap. Here they are under 1%: a starved fleet stays cold, and most of its probes go on mapping, of which half become results. That was not repeated at Kestrel size.

## Checksums

Replies were taken with any checksum, because veth and loopback deliver unfinished ones, and a test pinned that. The ring's header says when the kernel would not check a packet either.
The socket finishes those sums, and the core checks every packet. Passing a flag to the core was the other way, but would have changed every network that an agent can run on.
On Linux routers, damage to 30% of resets now opens a verdict with that loss. The damage must follow a TUN device: across veth alone the kernel accepts it too.

## The host's own uplinks

Linux routes a raw socket's packets as if both ports were 0, so one of two equal uplinks was never probed. A note in `trace` would have satisfied the reproduction, and left the uplink unwatched.
The agent now asks the kernel which member a connection would take, only for multipath routes, and sends by that device and gateway. Of 100 connections 47 and 53 took the two uplinks, and `trace` shows both.
Naming the device alone failed for two gateways on one device. Sending to the gateway's address works, unless both are `onlink` with no route of their own.
My first test of this passed on a0bae613 too: its 16 targets hashed apart with no ports. It now has one target of each IP version.

All of these are done in the first way: fixed, with a test that fails without the fix.
