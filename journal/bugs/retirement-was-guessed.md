# Retirement was guessed, both ways wrongly

**Found by** outside testers, on b632c0dd.

**How it showed.**

- Agents came back after 25 s with new addresses. A dead link's verdict was closed as `expired`, and all read `healthy`.
- A site was retired 3 s after its agents stopped, and its verdict stayed for a day. So did one on a retired site's way in.
- A retired site whose agents had been blind stayed in `sites_behind`.

**Cause.** The solver took a silence that had ended, while the witnesses' addresses sent nothing, for a retirement. It asked only about a witness's sending site.
The list of blind sites never asked whether a site was active.

**Fix.** Each cut lists the retired sites from the ledger's state (`state/retired_sites.go`), and the solver goes by that alone. A witness is gone if the site at either end is.
`Deserted`, `Probing` and the 45 s in which a retired site passed for silent are deleted. A site whose agents moved to another name is not retired.

**Tests.** `TestOnlyARetirementInTheLogExpiresAVerdictEarly`, `TestACutTellsOfRetiredSitesAndCallsNoneBlind`.
Two older tests stood for a retirement by ending the silence, which is the guess. They now also set `Cut.Retired`.

**Cost.** One more pass over the agents at each cut. The saved solver has version 4.
