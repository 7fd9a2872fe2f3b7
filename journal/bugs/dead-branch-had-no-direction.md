# A dead link on one of two branches had no direction

**Found by** a fixer (model-run), whose script could not get its first name.

**How it showed.** With 8 agents the link was named after 12, 22 and 23 s, and once never.

**Cause.** Where the branches meet at two addresses, each agent's hop replies count as one pair. Only the first 24 pairs were asked, and those came from half of the agents.

**Fix.** An outage that has waited 5 s for its direction also asks one pair of each other agent. All four runs then took 11 s.

**Test.** `twobranches.txt`. **Cost.** Each asked flow gets a smaller part of the router's pace.
