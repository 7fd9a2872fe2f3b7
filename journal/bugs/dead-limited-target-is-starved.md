# A dead target with a reply limit can go unseen

This bug is open.

**Found by** the script "a target with a limit that is switched off", whose seed began to fail when the order of packets changed. It fails on 2 of 10 seeds with the agent from before, and on 5 of 24 now.

**Wrong guess.** The agent's new probes, for padding and for gateways, seemed to be using up the target's replies. The failures are as common without them.

**Cause.** The target's 7 probes a second are spread over 48 flows, so no flow's streak rings in time. The losses ring a link's alarm instead. That trial presses the target's steady leases down to a fifth,
its siblings' traces run the agents 5 to 7 s into debt, and it is dismissed before a silent flow's first loss is reported. For 12 s almost no result comes from the target.

| tried | failures of 24 |
| --- | --- |
| Nothing | 5 |
| What trials wanted of a limited target fades from its limit, not from their wish | 9 |
| An alarm when three flows to one target have each lost two probes in a row | 5 or 6: starved flows get no second probe |
| Both | 9 |
| The shard reports a limited target that has ignored its last four probes, and that rings an alarm | 5 or 6 |

None was kept. With the last, a trial on the target did open, at 122 s, but got 12 probes in 6 s and named nothing.
So the alarm is only half of it. The next thing to try is to keep siblings' traces from running a limited target into debt.
