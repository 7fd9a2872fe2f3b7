# A trace on demand rides on acknowledgements

On-call staff could map a target only from a host that they could log in to. An order has to reach an agent, which talks to any one node, and the result has to reach the asker, who may be at another.

Only the last option was built, so the others have no numbers.

| option | why not |
| --- | --- |
| Put the order in the log and the plan, and the result in a batch | It changes three formats. The flows would join the map, so a question could change verdicts. |
| Each agent keeps a request open for orders | 3,000 idle requests, for something that is used a few times a day. |
| Every node holds the order in memory, and sends it in a header of the agent's acknowledgements | Chosen. While unused it sends nothing, and an older agent ignores it. A trace is lost with the node that was asked, and is simply asked again. |

The agent runs a survey as one more core, seeded by the order, so its own dice and flows stay as they were. Each packet takes a token from the agent's budget, and is checked against its present forbidden list.
The role is `admin`, since a reader could otherwise aim the fleet's packets anywhere.

At first a trace ran to its time limit after its asker had left. Asking and cancelling could then have put all of a site's agents on one target, so an agent now drops a trace whose order has been missing for 5 s.

On Linux routers with three nodes, a diamond of four branches took 235 probes for its 15 links. None of the 66,315 steady probes was lost in that run.
