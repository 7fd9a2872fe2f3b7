# An uplink paged twice if its site hosted watched prefixes

**Found by** a tester who checked the fix for [an uplink that muted other sites](uplink-muted-other-sites.md) with real agents.

**How it showed.** A site's router also led to 16 watched prefixes, and its uplink lost 5% outward. Beside the named link, a second critical verdict spoke of a way back.

**Cause.** That fix took all other sites' replies to avoid the uplink. Those that come from the site itself all leave by it.

**Fix** (`echoes.go`). A flow that enters the site counts as crossing its uplink. It is known by the link's other direction, or by the last router before the site's agents.
Harm mostly on such flows is the uplink's echo, unless something speaks for its way out.

**Figures.** A second verdict came in 12 of 18 runs in virtual time, and now in none. With real agents, three seeds each gave one.

**Test.** `TestRepliesFromASitesOwnPrefixesAreItsUplinksEcho`.

**Cost.** A second fault inside that site, which begins with the uplink's and is of like size, may be taken for its echo.
