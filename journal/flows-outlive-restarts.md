# A flow is its sender and its tuple

**The problem.** A flow was named by an agent's start and a ref, so it died with the process. A restarted agent drew new ports and kept only flows that worked, which are the ones that avoid a fault.
Seven rows of known issues had this root, and [revivals](bugs/restart-hid-the-dead-flows.md) mended only a part: they needed a living flow to the same target, a solver that remembered the dead one, and a path lent from the old flow to the new.

## The options

| option | outcome |
| --- | --- |
| Keep the incarnation and the refs across a restart | Not built. Dedupe needs the exact next sequence number, so a stale or lost file would lose data or look like a clone. |
| Derive ports from the agent's name, with no file | Not built. It gives the same tuples only if mapping repeats exactly, and a dead flow is never kept. |
| Copy the old flow's baseline to a new flow in the shard | Not built. The flow's id would change under every trial, and the old start's spool would count on another flow. |
| One flow with several names, a file on the agent, and pins | Built. |

The three parts back each other up. The file saves the mapping. Adoption keeps the id, path and baseline, with or without the file. A pin makes the flow again if the agent lacks it.

## What each part gains

Three agents on `scenarios/diamonds.json` restart together beside a dead link (`TestRestartingTheFleetMapsNothingAnew`). In the next 20 s:

| | new flows | hops traced |
| --- | --- | --- |
| no restart | 0 | 1 |
| restart without the file | 926 | 8,309 |
| restart with it | 0 | 159 |

Pins and adoption alone, with the file lost, bring back a dead flow with its id, whole path and baseline (`TestADeadPinnedFlowOutlivesItsAgent`).

With 48 agents and every quirk, on five families at seed 7301, a restart with the file made 1.0 to 1.3 times the new flows of a fleet that did not stop. Without the file it made 14 to 116 times as many. [flows.md](../docs/flows.md#figures) has the table.
The fleet still traces 1.6 to 2.1 times the hops in the next 30 s, against 9 to 21 times without the file. The likely cause is that holes are all asked again, since their timers and the evidence for inferring hops are not saved. That was not traced.

## Choices within it

- **Which name leads.** Incarnations are random, and an old spool arrives after the new start's first batch. So the planner's view of the present start decides, and only that name can retire the flow.
- **A restored path keeps its old date.** Dated now, a file that is 10 s behind would move the flow back to a path that it has left. The planner took such a batch for a backlog, so it now dates batches only by measured hops.
- **ECMP groups that had been explored stay closed.** The kept flows alone are too few for the stopping rule. They are also no fair sample, so they lend no evidence for inferring hops.
- **Pins are a list that is restated,** and the rate and retrace of a pinned flow travel as ordinary orders by ref. Only the list of tuples is new, and it goes only to agents whose hello offers it. Older agents refuse a plan with an unknown part.
- **A pinned flow may be retired.** The first plan was to move it to a private target whenever its own was dropped, renumbered or found at another host. Making it again from the pin covers all three with no case of its own.

## Mistakes

- A pin that the agent lacked was first given its lease for a trace before any rates. Three pins that the agent refused for good then held the target's whole spare cap, and two sound pins got no extra probes. Such leases now come last.
- The first trace of a pinned flow went on after its target was forbidden, since only listed targets were reviewed. Found by reading; `TestThePinnedFlowThatIsBeingTracedStopsOnceItIsForbidden`.
- Adoption kept a dying trial alive. Flows between agents have only 64 ports, so a start with no file makes a few of the old ones again. Their counts hid the silence by which [such a trial is dropped](bugs/trial-outlives-its-flows.md), and `TestAFaultIsNamedSoonAfterEveryAgentRestarts` got its name after 32 s.
  A trial is now dropped too when under half of its flows are held. Of 120 such restarts on 30 seeds, a0bae613 was over the 20 s in 6 (median 13.25 s), this work before the rule in 1 (11.75 s), and with it in none (11 s). The middle figure includes other changes to the agent and the solver.
- Pins first outlasted the removal of their target from the list, which is how an operator stops probes. Now the shard says whether the target is listed, and the agent adds its own file.
- The test of a rollout first demanded a name for the dead link. That link is named in 45 s on only 5 seeds of 8 with no restart at all, so the test now asks for an unchanged verdict there, and for an unchanged name on a lossy link.

## Left

A pinned flow between two agents is held only while the planner pairs them. An agent that is away for over 30 s gets its peers anew, and flows to them that are not pinned get new ports.
