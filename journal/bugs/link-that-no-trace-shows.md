# A verdict listed links that the evidence does not bear out

**Found by** the recount, which contradicted 9 claims in 128 plain runs.

**How it showed.** `lab bench --loop --class plain --runs 1 --family scatter --seed 5074` listed a link that no trace shows. With `chain` and 5053, four links were listed that thousands of probes cleared.

**Causes.** There were four.

- Where the faulty one of some parallel links had no address, the claim listed another address of the far router, so as to stand for them all.
- Links through a hole, and parallel links, were put together from addresses that only seemed to be one router's.
- A parallel link was listed before any of its flows had been probed. Widening a finding skipped the limit on how many.
- The proof's pairs could hold a flow that lost far more for another reason, and so show the opposite of their sum.

**Fix.** A link is listed by the addresses that a trace shows. If there are none, the claim waits, and is `undetermined` meanwhile. [Parallel links](parallel-link-named.md) are probed first.
These doubts are marked on the claim as it is spelt, so naming, narrowing and widening all heed them. A pair in which either flow loses four times the fault's rate is left out of the proof.

**Tests.** `TestAClaimWaitsRatherThanListALinkThatNoTraceShows`, and the script "a parallel link that no reply leaves by". The proof's pairs have no test of their own.

**Cost.** A fault on some flows of a link is `undetermined` if the far router has several addresses, is not known to answer from the link in, and shows no other address after the near one.

**What did not work.** We first named such a link by its one address, unless the router was known to answer from the link out. That script then gave false blame on every seed.

**It went too far.** An independent check (model-run) found that loss on some flows of one of two traced parallel links was never named. The healthy twin added no link to the claim, and so passed for a missing address.
A traced twin now ends the doubt, unless the router is known to answer from the link out. The script is "some flows of one of two parallel links".

**Left.** A trial weighs only its own flows. So a segment can still list a link that the fleet's other probes clear. `TestKnownClaims` replays a run that has shown that.
