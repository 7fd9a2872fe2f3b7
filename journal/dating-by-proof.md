# Four rows about clocks, and one rule

**Problem.** Four known issues had each been closed as "nothing can tell". In each, a clock's reading was believed where two stories fit it.

**The rule.** Never order or date by a reading that nothing vouches for. Look for a witness outside the reading; if there is none, take the side that claims less. In three of the four the witness was there all along.

| row | the two stories | the witness | way |
| --- | --- | --- | --- |
| A sender without `Hopscope-Not-Before` whose requests all seem 75 s late | A slow clock, or a steady delay | The connection. Over HTTP/1, a request is sent after the last answer on it. | 1 |
| An unmarked backlog after a clock stepped back | Old results, or a machine that stood still | The batch itself: it is dated after its own request, or follows one that was late. | 1 |
| Voters' clocks tie after all their machines restarted | One is fast, or one is slow | The agents. They have kept cluster time, and say it in each request. | 1, and 3 with no agents |
| A stray revocation by an admin who is revoked here | It came first, or the clock was wrong | None, once the machine has restarted. | 2 |

## The steady delay

The node now supplies the missing bound itself, for a request that seems over 2 s late: the time of the last request on that connection, or "not yet heard" on a new one. The state needed no change.

**Tried first.** The state never corrected an unproven clock forward. That broke two tests of slow clocks, rightly: it blinds every such sender, though most keep their connections.

**Cost.** Such a sender is dated up to one batch early. One that opens a connection for each batch, with a clock over 2 s slow, is counted but not weighed, and its site reads as behind.
A proxy that holds requests for a minute and sends them on over its own connection would still pass for a slow clock; with credentials there can be none, as TLS ends at the node.

The expected failure fed the state bytes that two passing tests also feed it, with the opposite expectation. `TestASteadyDelayIsNoClockOffset` now makes real requests, and checks both sides.

## The step back

Only the batch that showed the new offset, and those before it, kept the old one. Now so does any batch that is dated after its request, and each late one moves the boundary on, up to the most that the clock can have read before the step.

A property test, with outages of 70 to 300 s, steps of 1 to 400 s and spools sent at 2 to 100 times real time, broke the first version at once: the last seconds of a backlog are neither late nor in the future.
A lead of 5 s for the boundary then failed in a later run, at exactly twice real time, and so did a backlog that was under 5 s late from its first batch. It now leads by twice a batch's lateness, up to 10 s, and passes 10,000 cases. A spool that is sent hardly faster than it was made is the same bytes as a machine that was suspended, and stays ambiguous. Our agents mark their backlog.

## The tie

`TestClusterTimeIgnoresOneBadClock` wants the later of two clocks, and `TestAFastClockInATieGivesClusterTimeNoLead` the earlier, from readings that differ only by a shift. No rule on the readings passes both, and [one attempt](bugs/ties-of-clocks.md) had been undone.

**Considered.** Taking the earlier clock, and logging that all older evidence is stale. It hides no outage, but only swaps which of the two tests fails.

**Chosen.** After 1.5 s in a tie, a voter takes the median of what agents have said, by host, and goes to the nearer clock (`TestAgentsBreakATieThatNoVoterCan`). Agents only choose between the voters' clocks, so liars cannot set the time.

**Left (way 3).** With no agent calling, the later clock wins, as before. The promise covers a minority of wrong clocks, and a tie is none. Its harm is times that are ahead and reads that are `stale`; it never makes old evidence fresh.

## The revocation

To apply it may let a revoked admin shut out nodes. To drop it may leave a leaked credential valid. So it applies only if a machine's uptime proves that it came first, and is otherwise written to `revocations.txt` and logged, as a list in doubt is.
That deleted the estimate of how far the stray history's clock had lagged. An honest revocation by an admin who was revoked later now needs the operator if that machine has restarted.
