# A link's window did not hold that link when it went down

**Found by** a tester (a model), on real processes.

**How it showed.** A window named an uplink by its /31. The link died, and paged as critical for the whole run.

**Cause.** A claim of both directions lists the untraced one as a mirror image. Its far address is the near router's way in, and so neither of the window's.

**Fix.** A listed link is the window's if it or its listed mirror image is.

**Test.** `TestALinksWindowHoldsAClaimOfBothDirections`.

**Cost.** None.
