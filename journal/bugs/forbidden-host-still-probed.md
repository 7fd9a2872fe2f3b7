# Agents probed forbidden addresses

**Found by** two independent checks, of the clients and of the operator's tools.

**How it showed.** A host in a listed prefix stopped answering, and was then forbidden. It went on getting 60 packets a second. And an agent with its own `--targets` probed forbidden ones at every start, for as long as the cluster was away.

**Cause.** A new list was held against each target's present address, but the search had moved on and kept the old flows in view. The list was only in memory, and probing did not wait for it.

**Fix.** Flows to a forbidden address are retired, and `launch`, which sends every probe, checks the list. An agent keeps the list beside its spool, and waits for its first plan. If none comes it goes by the kept one.

**Considered.** Never probing without a plan would cost all evidence from an agent that starts during an outage.

**Tests.** `TestAHostThatWentSilentIsLeftAloneOnceForbidden`, `TestAStartProbesNothingThatTheClusterForbids`, `TestTheNextStartRecallsTheNewestList`. The three scripts count 0 packets.

**Cost.** An agent's own targets wait for its first plan, or 5 s without a cluster. One table look-up for each probe. An agent that has never reached the cluster cannot know its list.
