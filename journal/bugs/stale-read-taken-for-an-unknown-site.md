# A stale read was taken for an unknown site

**Found by** an independent check (model-run).

**How it showed.** `hopscope paths SITE`, for a site that is known only from an old import, exited 1 with "no site has that name". A refused read should exit 3.

**Cause.** The command asks for the site's paths to learn whether it exists, and took any error for "no".

**Fix.** The error is passed on. Only an answer with no paths means that there is no such site.

**Cost.** While reads are refused, a mistyped name gets the refusal too.

**Test.** `TestAStaleReadDoesNotSayThatASiteIsUnknown`.
