# A link's window muted the link before it, and missed a link across an exchange

- **Found by** two testers (models), on real processes. With consecutive /31s, a window on near .1 and far .2 muted the link into .1. A window on the ends .10 and .57 held nothing.
- **Cause.** The log's state applies windows, and has no map. It guessed from the numbers alone.
- **Fix.** A new window keeps, in `mapped`, whether traces meet its addresses in turn, and their routers' other addresses. The subnet decides only if neither that nor the verdict's own paths speak against it.
- **Not done:** to send aliases with every answer, which would grow the log for a rare need.
- **Tests:** `TestANearAndAFarAddressAreNotTakenForASubnet`, `TestALinkAcrossAnExchangeIsHeldByItsEnds`, `TestAWindowKeepsWhatIsKnownOfItsLink`.
- **Cost.** Adding a link's window surveys the map, for up to 2 s. Aliases learnt later do not count. If the link was not on the map, and no path in the evidence crosses it, the subnet still decides.
