# A faulty link was clear under its router's other addresses

**Found by** independent checks of the clients and the pages.

**How it showed.** A read with `near` set to another way into the router said "No open faults". Looking up the address that sends into the loss said "Healthy".

**Cause.** The check for freshness took `near` as any address of its router, and the filter took it literally. So the read was watched, and empty. The sending address shows only on flows that come the other way.

**Fix.** The filter goes by routers, and knows a link's own subnet. A look-up of an address adds the incidents on links that start there, and on its router.
History is now fresh by what is open, where any past verdict on the link used to excuse it; a later independent check showed that too.

**Considered.** Listing an incident under every address of the near router would say "lies on these paths" of its healthy links.

**Test.** `TestAFaultShowsUnderEveryAddressOfItsRouter`.

**Cost.** A filtered read needs the solver's table of routers while other verdicts are open. If that is out of reach it is refused, unless its own link is named.
