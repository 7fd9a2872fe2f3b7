# A link in transit kept a site from before its name, and paged again

**Found by** playing `TestASilenceOnOneNetworkHidesItsFaultsAndNoOthers` in virtual time: 3 seeds of 150 paged twice.

**Cause.** Harm with no name gets the one site that sees it. A name in transit gets no site, but keeps one that it had, lest dropping it page again. So a fault that was `undetermined` for a moment, with no alert, paged with the site. It lost that once other sites' replies showed.

**Fix.** A place in transit, or harm whose suspects all lie there, loses its site at a moment when that pages nobody: as an alert starts, grows louder or gets its first network. Until then unnamed harm keeps it, so a window on the site still holds it. Entries of released programs replay by their own rule.

**Tests.** `TestALinkInTransitThatIsNamedLatePagesOnce` has the three seeds. `TestUnnamedHarmInTransitLosesItsSiteOnlyAsItsAlertChangesAnyway` has each case of the rule.

All 150 seeds now page once for each fault.

**Cost.** A silence on a site no longer holds unnamed harm whose suspects all lie in transit.

**Wrong guess.** That the solver's `toll.Site` was at fault. It was right each time.
