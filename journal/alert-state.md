# Alerts keep no state of their own

**Problem.** An alert must survive the death of the node that sent it, and must resolve only when the fault is over.

| option | why or why not |
| --- | --- |
| The leader sends, and logs what it sent | One more kind of log entry. A crash between the send and the entry still repeats, and every failover adds an election to the delay. |
| Prometheus rules over a gauge | Adds a scrape and an evaluation interval to a 15 s aim, and a dead node's series ends, which reads as resolved. |
| Every node derives the alerts from the committed history (chosen) | Nothing to hand over. Alertmanager merges copies with equal labels. |

Only the last was built. With one leader killed before the verdict and the next killed as it appeared, Alertmanager's receiver was
called 61 ms after the watermark. A webhook merges nothing, so only the leader calls it, and a new leader repeats. In that run the
webhook took 59 ms, so the leader had sent before it died; had it not, an election would have been added.

## Three ways that silence could have read as repair

1. **The verdict turns undetermined** when probes stop crossing the link. An alert for "state is named" would resolve there. So an
   alert runs from named to cleared, whatever lies between.
2. **Hopscope goes down.** Alertmanager resolves an alert that is not renewed. A fault's alert therefore has a 24 h lease. That is
   safe because any node can end it. A node without a quorum neither renews nor ends it.
3. **The engine drops the verdict** after ten minutes undetermined. Firing for ever would be wrong for a link that routes have left
   for good. The alert ends with the outcome `unconfirmed`, and a warning takes its place for an hour. A pager that shows only
   "resolved" will still show that, which is the weak point that remains.

The link and AS are not labels. In the nested-diamond run one verdict went through three places in 2 s, and two sets of networks.
As labels they would have paged three times and resolved twice.

At first a node that started sent no end for what it had not fired itself. [That left alerts standing](bugs/blindness-alerts-rest-on-memory.md).
