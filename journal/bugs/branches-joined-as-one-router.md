# A wrong map cleared the faulty link

**Found by** a review of the solver, an independent check (model-run), and by sweeps of 6,600 single faults with no noise. This was the cause of half of their false claims.

**How it showed.** `lab bench --analyze --class plain-one --runs 1 --family chain --seed 9558` named the link into a branch, for a fault on the link out of it.
So did `lab sweep --noiseless --family chain --seed 9151 --only link:l13:r7`.

**Causes.** Branches that meet at a hidden router, or at one that answers from the link out, look like one router. The well branches then cleared the faulty link, and the link before it was left.
A *rung* is the rival that stands for a link if the map is wrong, and it had four gaps.

- There was none if the addresses at either end seemed to be one router's, which is just what a wrong join does.
- It was the less likely the more addresses it had, though one link between two such routers has many.
- Flows from the same router by another address cleared it. That is right for a parallel link, and wrong for a branch.
- Replies that were as long by way of the next router as by the one before were taken to turn back, so their loss spoke for the earlier link.

A named segment was also cut down while a place outside it had become as likely, and a claim could be spelt by an address that had only been joined to the one that suffers.

**Fix.** There is a rung wherever no other rival stands for all the flows that suffer. Its prior falls with the pieces that its steps fall into: any address of one router leads to any of the next, so one link is one piece.
Flows that run abreast do not clear it. Replies that may take either way speak for neither. A segment is cut down only while it holds 95% of the chance, and a claim prefers the addresses whose own flows suffer.

We left the joins alone. Sixteen branches into a hidden router and sixteen parallel links give the same traces, so no rule on the graph can part them.

**Tests.** The first three scripts of `doubts.txt`, which gave false blame on 11 of 12 seeds before, and four replays in `TestMendedClaims`.

**Cost.** Where no router's replies place a fault, it is named as a longer segment, or is `undetermined`. See [the figures](parallel-link-named.md#what-all-these-mends-cost).

**What did not work.** Leaving a rung out wherever a funnel held 95% of the harm: two flows with a hole outdid the funnel. With more rungs, they crowded the targets out of the six rivals that are probed, so they now come last.

**Left.** A lossy router whose addresses are not joined can still get the links after it named, if luck spares the next router's replies. `TestKnownClaims` shows that.
