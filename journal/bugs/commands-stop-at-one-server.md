# Commands and `audit` stopped at the wrong server

**Found by** an independent check of the operator's tools.

**How it showed.** `cluster add` failed when the node that carried it out was removed, though the manual says that it goes on to its next `--server`. After `--force-alone` on the second of three listed nodes, `audit` called only the dead first one.

**Cause.** [The earlier fix](command-on-removed-node.md) made the node answer `no_quorum`, and was tested only at the ledger. The command picks one node for a long order, and returned whatever that node said. `audit` took the first `--server` for a lone node.

**Fix.** A command that is answered `no_quorum` goes on to the next server, under the same `Hopscope-After`, so that it still takes effect at most once. `audit` uses the server that answers.

**Cost.** If the first try took effect after all, the second is refused, and the command exits 1 as it did before. An independent check found that it then blamed "another command", so it now adds that the first try may have taken effect.

**Tests.** `TestACommandGoesOnOnlyFromANodeThatLostItsQuorum`, `TestSurvivorRegrowsTheCluster`.
