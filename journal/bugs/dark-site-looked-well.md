# A site that lost every probe looked well

**Found by** independent checks of the pages and of field reports, made by models.

**How it showed.** A site's only agent lost every probe, or its gateway died, while it went on reporting. The page said "No open faults" for good.

**Cause.** Harm that fitted one agent was never news, since a sick agent hurts no traffic. With one agent, nothing tells it from its site.

**Fix.** An agent that loses half of its probes or more is passed over only if another agent of its site is seen to be well. Otherwise the verdict is `undetermined`.

**Test.** `TestASiteWhoseOnlyAgentLosesEveryProbeStaysShown`. It began as a script, which passed without the fix: scripts do not see a verdict vanish.
On Linux routers, a gateway that drops everything and one whose port goes down both page within 25 s, and clear after the repair.

**Cost.** A lone agent whose own host is that sick now pages. Under 50% loss it is still taken for sick, so that such agents stay quiet.
