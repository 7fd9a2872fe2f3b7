# An import hid a dead fleet

**Found by** independent checks of the clients, their record, and field reports.

**How it showed.** With every agent dead, six fresh pings from a file turned `stale` into "No open faults", and resolved `HopscopeBlind`.

**Cause.** Reads were fresh if half of the live sites were, *or* half of all sites. The second was meant for clusters that have only imports. An import also counted as probing the targets, and could speak for a live site of the same name.

**Fix.** Where any site has agents, only such sites decide, and imports move neither their time nor that of the targets.

**Test.** Three new cases of `TestWhenReadsAreRefused`.

**Cost.** A cluster that goes over from agents to imports must retire its sites.
