# A held-up command undid later ones

**Found by** an independent check of the clients' record.

**How it showed.** A leader was paused just as a list was forwarded to it. The list went to the next leader and was confirmed, and 20 more followed. When the old leader
woke, the first list came back. It was easier still with a paused follower: a request timed out there, was repeated elsewhere, and was served again on waking.

**Cause.** The state remembered the last 16 uploads, and took any other for new. A repeat by a client had a new id anyway. `retire-site` and `cluster move` remembered nothing.

**Fix.** A `state.Command` wraps each such entry, with its subject and the count of commands that had taken effect when it was given. The state refuses it if that subject
has been overwritten since. A command that changes nothing counts too; the server used to skip those, which let an earlier one win.

That leaves a request that waits unread in a paused node's socket, since it looks new when it is read. Three things cover it:

- Hopscope's commands send `Hopscope-After`, with the count from the status that they have just read. This is exact, however long the request is held.
- Without the header, a node refuses a command that it reads within a second of waking from a pause of 2 s.
- It drops a command whose sender has hung up. Go's server notices that only after the body is read, so the node waits 20 ms first.
  At first it made one more quorum read instead. On a busy machine that ran out during an election, and refused a command that used to wait for the next leader.

**Considered.** Answering 200 to an overtaken command is linearizable, as it can be ordered just before the one that overtook it. But the operator would read "Saved" of a list that is not in force.
Retrying with a fresh count would bring the bug back for a client that asks several nodes.

**Not covered.** A program that sends no `Hopscope-After`, gives up on a request without closing it, and has it held on the way or through a pause under 2 s. The node cannot tell that from a patient client.

**Tests.** `TestNoCommandTakesEffectAfterALaterOne`, `TestASiteThatReturnsIsNotRetiredByALateRepeat`, `TestAnUploadThatIsHeldUpUndoesNothing` and `TestACommandThatArrivesLateUndoesNothing` fail with the check taken out. The first script passes both ways of showing it.

**Cost.** A new kind of log entry. Of two uploads of one list that overlap, the second to finish gets 429. Setting an unchanged list is now a write. Each command takes 20 ms longer.
