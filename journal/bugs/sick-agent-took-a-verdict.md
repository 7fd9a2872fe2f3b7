# A sick agent's finding took away a verdict that several agents bore out

**Found by** `TestNoSingleAgentNamesOrClearsALinkThatOthersWatch`, once other fixes had altered its probes.

**How it showed.** A link lost 5% for three honest agents. A later trial happened to see one agent's loss first, and called that agent sick. The open `undetermined` verdict went, with no probe to clear it.

**Cause.** A finding takes in a worry if it explains most of the worry's flows. A worry keeps only a dozen, those that lost most, and here all were one agent's.
A sick agent gets no verdict, so the harm was then shown nowhere.

**Fix.** A sick agent explains only harm that was known to be one agent's. Other harm goes to a vigil, which draws flows from the site's other agents. The rule is in `solve/sick.go`.

**Wrong guesses.** The first suspect was the new rule that ends a vigil at a limit, but there was no limit. Then three places had to be mended in turn, each half a second later than the last:
where a trial replaces a worry, where findings explain one, and where a vigil gives up. Asking for several sites, and not several agents, did not cover this case.

**Cost.** If the agent really was the only cause, its early verdict now stays until the others' flows prove well, and ends as `cleared`.

## Loss that narrows to one agent

This was listed as a known issue with no test, and could not be reproduced. All sites cross a trunk that loses 10%, and are then steered round it but for one with a single agent, all of whose flows still suffer.
The verdict stayed open in 20 runs of 20, ten for each direction: `TestLossThatNarrowsToOneAgentKeepsItsVerdict`.
