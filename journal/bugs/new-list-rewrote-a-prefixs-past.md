# A new list of targets changed a prefix's past

**Found by** a tester, in code that had not been released.

**How it showed.** Once a /16 took the place of its /24s, a healthy /24's past hour had its neighbour's 500 losses. An address in an unlisted prefix had no past.

**Cause.** The question was widened by today's list.

**Fix.** It is widened by what was stored in the period.

**Test.** `TestAPrefixsPastDoesNotDependOnTodaysList`.

**Cost.** Up to one seek for each length of prefix and hour of the period.
