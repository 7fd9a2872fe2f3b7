# A link was named on hop counts alone

**Found by** a review of the solver, made by a model that wrote none of it. It put 12 of 53 false claims here.

**How it showed.** `lab sweep --noiseless --family scatter --seed 9074 --only link:l126:r60` breaks a link that only replies cross.
The healthy link by which probes enter the same router was named in both directions.

**Cause.** Where no sibling and no one-way count showed the way out, two rules named a link both ways if its far router's replies travelled one hop more than
its near router's. One asked for equal round trips too, and one for 16 sites. A second link of the same length passes both tests, from any number of sites.
Recordings without hop counts were named on less still.

**Fix.** Those rules are gone. One case is left, in which the count is a proof: a reply that travels two hops goes from the gateway's neighbour to the gateway.
So a site's only uplink is still named. Everything else of this kind is `undetermined`, with the link as its candidate.

**Tests.** The scripts "replies that come home by another link, just as long" and "replies that come home by another provider, to many sites". Each gave false blame on 3 seeds of 3 before.
Two older scripts demanded the name of an area's only link. Their probes cannot be told from those of the new scripts, so they now demand the undetermined verdict.
So do "a lone link has no direction" and "a link that leads to one target". The test of who is paged for a border link now gives that link a second beside it.

**Cost.** The only link into an area that holds no agent is no longer named. At Kestrel size the rule for 16 sites had named three of 96 faults, and they were the largest.
They still get a verdict and a page.
This and the other mends of that day together took names from 77% to 71% of 83 plain faults, false claims from 8 to 2, and contradicted ones from 7 to 1.
On 32 faults in recordings names went from 81% to 69%, and undoing the two rules that are only for recordings won none back. On every class, recordings name 52%,
so their floor of 68% is now an expected failure.

**What did not work.** The review's experiment removed the first rule whole, and lost the sites' uplinks with it. It left the second, which the script with 24 sites shows to be as wrong.
We looked for a probe that tells a stub's link in from an unseen link out. There is none: every probe that crosses the one has its reply cross the other.
