# False blame at full size

**Problem.** A run of 300 faults with 3,000 agents has 3 to 9 false blames. Nobody had put them under causes.

**Result.** Five wrong names were set beside their scenarios' truth, and they have five causes. One has a fix. **The rate is not shown to have fallen.**

## The five

Four come from two runs on the wall clock, of 300 and 240 s before nodes were killed (`kestrel-wide`, seed 730915, `shared-limit=0.9`). They have no log of looks, so the causes were read from a virtual run of the same faults, and from its map at second 165.
The fifth is the only one in 240 faults with 500 agents.

| named | truth | cause | |
| --- | --- | --- | --- |
| A step over one hidden hop | The link out of that hop | The hidden router answers 10 probes a second. Of over 60 steps into the far address, none showed it. But four steps showed the other end of that link's /31, one of them from the very near address. | Fixed in a crowd |
| The link into a router | Its link out | The router's replies leave by the faulty link. The next router is flooded, and a hole on 128 of 142 flows, so nothing shows that replies go on. The rival on the true link holds only the flows with the hole, and the other 14 cost it 3 nats. | Likely; open |
| Two links before a target, at 1.6% | One of two parallel links out of a silent router, three hops earlier, at 3% | Half of the flows at twice the rate look the same at first. The virtual trial fitted 2.1% on all flows, and 11 s later 3.2% on half. The routers between answer too little to object. | Likely; open |
| A target, at 29% | A host that answers 50 probes a second, and has much traffic | The virtual run knew no limit for it. Why the dose test passed is not known. The scorer calls the claim vague, since some faults lay on paths to it, and then counts its end as eight false all-clears. | Open |
| A link | Its other direction | Its network hashes a flow and its reply alike, so siblings gave 16 nats. Paired hop replies gave 6.6, where 6.5 were asked. The last router's clean replies had held the name back 0.75 s before, at -2.4 nats, and had since come to -1.4. | Open |

Three of the five lie beside a hole at a router that answers. The cure for those is to stop flooding routers.

## The bounds allow about this many

A claim may leave out 1 chance in 400, and a direction 1 in 90 where routers hash alike. A run makes some hundreds of claims, each at the first of many looks that passes. So a few false ones are what the thresholds buy, and no list of fixes will end them.

What stricter thresholds would hold back, of 245 first names in the logged runs:

| a name would need | names that wait | the false one in those runs |
| --- | --- | --- |
| A doubt under 1 in 2,000 | 90 | waits |
| 7 nats from the second witness of direction | 22 | waits |
| No evidence over 1 nat that the last router is well | 9 | waits |

None was taken. Each was read off one false name, and telling 1% from 0.3% takes thousands of faults, at about 20 core-seconds each.
A fault that waits is now [placed](one-fault-one-verdict.md), so the second row costs less than it did. Try it first.

## The fix

A hole before an address is listed with the router that has the other end of that address's link, if traces from the step's start show that router there. It widens a claim, and orders no probes.
It acts only in a crowd of faults, so that small runs keep their dice. Nothing else speaks for that condition, and it should go with the next change that deals them anyway.

## Names that grow rarer

No cause was found. With 500 agents, each 30 faults in turn had 28, 25, 24 and 21 names in one run, and 26, 23, 24 and 24 in the other. No whole run at full size was at hand. Leads, from second 165 with 3,000 agents:

- The threshold of alarms had already risen by its most, 6 nats. Of 208 trials with no finding, 104 had nothing to show.
- The solver held 127 limits, each for 30 minutes. Only 47 were at an address or target that has one. The rest were elsewhere, mostly on routers and holes, and as guesses that rise. Many may lie beside a true one.
- A gauge whose trial found harm rings again only for more, or after up to 192 s. Every fault's echoes do that to the links around it.
