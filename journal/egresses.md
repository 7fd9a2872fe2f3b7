# Each egress is one more agent

## The problem

An agent probed only the way that traffic took. It could page the right provider, but could not say whether another was healthy, and steering away left the faulty link unseen.

## Options

Only the last was built. The others were weighed by reading the code, so they have no measurements.

| design | what it touches | why not |
| --- | --- | --- |
| The egress is a field of a flow, in one core | Batches, plans, pins, the file of flows, witnesses, and the agent's graph, whose inferences all start from one root | It is the neatest model, but changes every stored format. A budget for standby ways would be a new rule in the planner and the prober. |
| One more core, in a site of its own | Nothing in the agent | This was the first plan. But the site would hash to another shard, so no shard could compare a site's ways. A private gateway would split into several routers, a credential is bound to one site, and every list of sites would need folding. |
| One more core, as another agent of the same site | The driver, and about 100 lines of the planner | Chosen. |

The core did not change. The name, `ams-1 via b`, carries the egress, so batches and plans did not either, and every page that shows an agent shows its egress.
Each core keeps to its own part of the rate, so their sum keeps to the agent's. All cores see all replies, and know their own by probe id.
Its flows are siblings of the site's other flows, and the solver can have an egress repeat its own agent's five-tuple, by the same orders as a borrowed source.

It costs a batch a second for each egress, and an egress keeps up to 256 flows however low its rate. Three egresses at each of 3,000 agents would about double the map. That has not been run.

## What went wrong

- **The planner was left alone at first.** On Linux routers the controller then moved 4 of 16 prefixes: as one of its site's agents, an egress was dealt targets in proportion to its rate. It also took a part of their traffic.
  Now it takes its own agent's heaviest targets and stands for no traffic. On one tiered network, the share of clear alternatives that were called so rose from 48% to 78%, with one small change to last routers in the same step. A standby fault needs no rule of its own: with no traffic it is a warning.
- **Peers.** There are 64 ports for STAMP flows, so two cores with one address would soon share a five-tuple, and the reflector would count both as one. An egress keeps only the peers that it reaches from an address of its own.
- **The status left out stray egresses** when other look-ups had just run, since it waited 0.5 s and the shards rest for up to 1 s. It now waits 1.5 s.

Moving back needed no code. An incident already replaces witnesses that were rerouted with flows that cross the same stretch, and the egress has those.

## Which way is in use, and which egress strays

Asking the kernel was rejected, since the policy usually lives on a router. Both are read from the first eight hops.
An unbound flow takes the egress whose addresses it keeps to. An egress strays if a tenth of its flows keep to another's.
When two take one way, nothing says whose it is, so both are reported, unless only one has moved or spreads wider.
No emulated egress strays, yet 3 of 12 fresh networks had a few sites reported. The likely cause is two links into one router, or into silent ones; that was not checked. It costs advice, and gives no wrong advice.

## The cost to the headline

`lab bench --loop --class plain --runs 10 --seed 7100`, 34 faults. That is too few to show a small difference.

| | named | false blame | vague | median |
| --- | --- | --- | --- | --- |
| `--egresses 0` | 28 | 2 | 0 | 6.9 s |
| `--egresses 1`, a quarter of the rate | 29 | 0 | 1 | 7.6 s |

With the egresses' pins, `--runs 20 --seed 76200` has 84 faults. Two more such pairs were run, but we cut off their tables by mistake.

| | named | false blame | contradicted | second ids | `since` within 5 s | median |
| --- | --- | --- | --- | --- | --- | --- |
| `--egresses 0` | 77% | 1 | 0 | 1 | 89% | 10.4 s |
| `--egresses 1` | 80% | 0 | 3 | 6 | 68% | 10.2 s |

Names come as often and as soon. We did not find why ids and dates are worse, or whether the pins add to that.

After [the fixes for steered traffic](after-the-move.md) and for pinned traces, and other work on the solver, the first 12 of those runs have 54 faults:

| | named | false blame | vague | second ids | `since` within 5 s | marked unknown | median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--egresses 0` | 87% | 1 | 0 | 4 | 78% | 8 of 45 | 8.5 s |
| `--egresses 1` | 87% | 1 | 5 | 4 | 72% | 12 of 46 | 12.7 s |

The gap in ids and dates has mostly closed, but by the first row being worse, so no fix is shown. Nearly all of those dates are marked as unknown, and not wrong. The slower median is new, and we did not find its cause.

## The emulator

A packet now enters at its sender, with the number of an egress, and no longer at the owner of its address. Equal packets that leave by two ways draw different luck, or a pair would lose together.
The fingerprint that router processes compare printed whole structs, so every new field changed it. It now hashes the scenario's JSON, which omits unused fields. Matching the earlier releases' would take a copy of their structs, so those are still refused.

## A mended egress put the sound one astray

In one run on Linux, `a` stayed astray after `b`'s rule was put back. The cause that fits: a few of `b`'s flows still had their old traces by `a`, so `a` seemed to keep to addresses of `b`.
The exception for an egress that has just moved covered only moves onto the other's way. It now covers moves off it too, and a test on written traces shows both.

## Sound egresses astray

Every case that we looked at on generated networks had two links into one router, or one link into a silent router. Two egresses now stray only if both show their first router and its round trips agree within 0.1 ms, or if one has moved.
One case survived that. A shard had filled an egress's silent first hop from the site's other flows, so it seemed to enter the other provider. An egress is now known only by the hops that it has measured, each at its TTL.
A wrong guess was that the path's mark for a fresh hop would serve; the case stayed until we went by a measured round trip at that TTL.

A row's egress was wrong where the first hop was a hole and the ways had joined again: one egress then lacked an address by chance. Past a hole, an egress is now ruled out only if it shares no address at that TTL. That took one fabric from 4.2% wrong to 0.

## The Linux test sent replies out again

The controller's test failed in 3 of 70 runs. In two, the IPv6 uplink stayed listed in both directions, so the other provider, whose replies come home by it, was not advised.
The solver's log showed that nearly every pair sent by an egress went unanswered, in the runs that passed too. We first blamed the standby pins for taking the egress's rate, but it had sent about 500 such probes.

The test's routers marked packets by DSCP on every interface, where the manual's recipe matches the site's sources. Linux gives a reset or an echo reply its probe's DSCP, so the site's router sent those back to the provider.

| the site's router marks | runs | seconds until all prefixes had moved |
| --- | --- | --- |
| every packet | 70 | 11 to 26, median 18, and two over 30 |
| only the site's own | 30 | 6 to 15, median 10 |

The test now marks as the manual does, with the same fault and limits. It had never exercised those pairs on Linux.

What it showed of the solver is still open. Routers' replies alone took 13 s to give the 5 nats that drop a direction. By then a rival had crept back, and a trial whose place is in doubt does not get as far as its direction.
