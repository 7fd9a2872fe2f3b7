# Agents were acknowledged for ever with no plan

**Found by** an independent check (model-run) of the clients' record.

**How it showed.** An agent whose voter was cut off from the workers went on probing a forbidden address. With no fault, a list of 250,000 entries had not reached 151 of 180 agents on voters after a minute.

**Cause.** A node asked only the shard's hosts, and an acknowledgement with no plan reads as "your plan is current". A plan that took over 250 ms was thrown away, and one answer held a copy of the list for every agent that asked, so each took longer than that.

**Fix.** The leader relays if no host answers, since shards are placed where it can reach them. An answer takes no more assignments once it has 2 MiB. A late plan goes with the agent's next acknowledgement.
A first try had that acknowledgement wait for the late plan. A lone agent then waited for each unreachable host in turn, and the leader was never asked.

**Tests.** `TestTheLeaderIsAskedForAPlanIfNoHostAnswers`, `TestAnAnswerHoldsFewLongLists` and `TestALatePlanGoesWithTheNextAcknowledgement`.

**Cost.** The leader carries the plans of a node that is cut off from their hosts.
