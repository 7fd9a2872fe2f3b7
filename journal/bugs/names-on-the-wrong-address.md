# A list of names put a router's name on its neighbour

**Found by** a tester, in code that had not been released.

**How it showed.** Under `router,interface,neighbor,address`, the neighbour got the name. Other headers swapped the router and the interface, and a mask became a router.

**Cause.** The first cell that parsed was the address, whatever the header said. The first header that might mean a router was taken for it.

**Fix.** The header gives all three columns, by their plainest names first. A row with more cells than the header is refused.

**Test.** `TestNamesAreReadAsInventoriesSaveThem`.

**Cost.** None.
