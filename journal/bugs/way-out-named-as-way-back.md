# A fault on the way out was named as a way back

**Found by** independent checks of the verdicts and of outside workloads, made by models that wrote none of the code.

**How it showed.** Delay on a site's uplink, a reroute, and loss seen by senders that take no plans were each named `return_path`.
In 1,400 faults on the model of flows, 19 of the 48 that got that name lay on a traced way out.

**Causes.** Harm counted as a way back if it spared some of the suspect's flows, or if siblings suffered alike. But one of several parallel links spares flows too,
and siblings may cross the same router, or the same link under another address. Nothing asked whether a place on the way out was still open.

Delay on an uplink had a second cause. A reply was judged only against its usual round trip, and gateways are seldom timed beforehand. So nothing cleared the site, and the link was never named.

**Fix.** The ends of a way back are noted only once every open place on the way out has evidence against it. A gateway's reply that is too quick to hold the delay counts as on time.

**Tests.** The scripts "siblings suffer alike, since both cross a lossy router" and "delay on a site's only link", and the replays in `TestMendedClaims`.

**Cost.** Of the 29 true ways back that had been named, 16 still are. The rest are `undetermined`.

**What did not work.** A first rule looked only at places that hurt all their flows, and left 12 of the 19. The present one leaves 3, of which `TestKnownClaims` holds one as an expected failure.
