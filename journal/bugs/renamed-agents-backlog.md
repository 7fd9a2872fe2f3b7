# A renamed agent's old batches held up its backlog

**Found by** an outside tester, as a lead. The test repeats it.

**How it showed.** An agent got a new name and credential. The batches in its spool were denied, never reached `rejected/`, and slowed every later backlog to one try a second.

**Cause.** A denial was always retried, since the credential may be the wrong one and be put right.

**Fix.** Once the cluster has taken a hello of this process, the credential is the right one. A batch of an earlier process that is denied after that is set aside. The same holds for an agent that has changed its site.

**Test.** `TestWhatARenamedAgentLeftIsSetAsideOnceItsNewNameIsTaken`.

**Cost.** Going back to the old name no longer delivers them. They were never acknowledged, and stay in `rejected/`.
