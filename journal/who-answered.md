# An answer must come from as far away as the target

**Problem.** A router began to answer everything with resets. Paths shrank from six hops to three, and all read "Healthy". Only a target's first trace was challenged,
and the challenge needed some other probe to get past the firewall. So `trace` was fooled too by one that refuses everything.

**The rule.** A box that answers in a target's name is nearer than the target. Each reply bears its distance, in its TTL. A target keeps the nearest distance that has passed a challenge, and any nearer answer has its flow traced and challenged.
That is one comparison for each reply, and no packet while nothing changes. The special case for firewalls within four hops went.

| option | fault |
| --- | --- |
| Challenge every flow now and then | It costs packets in the calm, and is late by its period. Reasoned, not built. |
| Count any nearer answer as lost | Ways back get shorter all the time. Reasoned, not built. |
| Hold results until their challenge ends | Each change of a way back would delay answers and not losses. Reasoned, not built; the price is a few seconds of false answers as a firewall starts. |

A firewall that lets a rival through the very same router has closed one port, and is gone round with no loss. Any other is a fault: its refusals are losses, as a silent drop's are.
The reproduction gets its verdict after 12 s, as does its control with a silent drop. One branch of four that starts to reject is named in 10 s.

## What went wrong on the way

A false firewall is false loss of 100%, so two seeded tests pull against each other: 17 kinds and places of firewall against three kinds of target, and 24 routes that get shorter. The first version failed 14 of the 51, and the first of the 24.

- **A rival that goes further proves little.** When a route gains a shorter branch, the rival may take the longer one. An accepted SYN now outweighs that.
- **"No further away than the last router" is not rare.** With two ways back of unequal length, that router's own reply may take the longer. What tells is that a cut path ends at a router which used to lead on to others, and a new route has a new last hop.
- **Pinged targets had no distance,** since echo replies are never challenged. They now vouch for themselves.
- **A minute of loss restarts the search,** which forgot the firewall and took its resets for a new host.
- **A firewall answers at any TTL.** A trace that asks only the old length, and infers the rest, looks whole, and a ping by another branch upholds it. Such a trace no longer vouches.

With no ping to go by, it takes two of three signs: the answer is as near as the last router, the path is cut short, and the target used to answer ping or accept connections.

**Left.** A firewall that is there from the first probe, acts before it looks at the TTL, and drops every other kind of probe in silence sends exactly what a host in its place would. No probe tells those apart.
A host that only refuses, ignores ping, and by chance seems as near as its last router is passed over for that round of the search, and the log says that a firewall answers.

The bug is done in the first way.
