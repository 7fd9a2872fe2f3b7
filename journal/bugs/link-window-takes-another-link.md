# A link's window muted the link before it, and missed a link across an exchange

- **Found by** two testers (models), on real processes. With consecutive /31s, a window on near .1 and far .2 muted the link into .1. A window on the ends .10 and .57 held nothing.
- **Cause.** The log's state applies windows, and has no map. It guessed from the numbers alone.
- **Fix.** A new window keeps, in `mapped`, whether traces meet its addresses in turn, and their routers' other addresses. The subnet decides only if neither that nor the verdict's own paths speak against it.
- **Not done:** to send aliases with every answer, which would grow the log for a rare need.
- **Tests:** `TestANearAndAFarAddressAreNotTakenForASubnet`, `TestALinkAcrossAnExchangeIsHeldByItsEnds`, `TestAWindowKeepsWhatIsKnownOfItsLink`.
- **Cost.** Adding a link's window surveys the map, for up to 2 s. If the link was not on the map, and no path in the evidence crosses it, the subnet still decides.

## Aliases that come later

A window knew only the aliases of when it was added, often weeks before the work. The leader now compares them with the map and the list every 2 s, and saves any difference. It does so as a partial command, so it neither overtakes an operator's edit nor makes two histories' lists differ in descent.
A window drops no alias while it holds a verdict, since the work itself makes the map forget. `TestAWindowLearnsLaterAliases` shows it. A verdict that is named within 2 s of its alias being learnt can still page.
