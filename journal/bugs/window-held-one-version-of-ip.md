# A link's maintenance window held only one version of IP

- **Found by** a tester (a model), from reading. Work on a dual-stack link opens two verdicts. A window with the link's IPv4 addresses held one, and the other paged.
- **Cause.** A window matched addresses alone, though alerts already take a `counterpart` for the same fault.
- **Fix.** `Mirroring`: a link's window also holds the counterpart of a verdict that it holds, if that names a single link and no other network.
- **Test:** `TestALinksWindowHoldsItsFaultInTheOtherVersionOfIP`.
- **Cost.** A fault that is wrongly paired with planned work does not page until the window ends. It must begin with the work, at the same hop and round trip, and be of like size.
- **Left.** If the other version is named first, it pages until both are.

## With aliases

A second tester showed the above on real processes, and a worse case. Aliases across the versions give one verdict that lists the link twice. Not even a window for each version held it, since each was tried alone.
A claim is now held if each link is in some window, or is its twin between the same routers. Two twins for one link may be parallel links, and page. Test: `TestAWindowHoldsALinkThatIsListedInBothVersionsOfIP`.
