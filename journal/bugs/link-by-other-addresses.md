# A named link read healthy, or unprobed, by other addresses of its routers

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** Across an exchange, the link as the other side's traces show it was `healthy`. Typed by its own two addresses, it had "no probes", and its incident lay "on another branch". The subnet of a link into a named router was green.

**Cause.** The other direction was matched only by a shared /31 or /30. Flows were found only by a near address that traces show, and a subnet was held only to the addresses that the verdict lists.

**Fix.** Fixed. Any step between the two routers is the other direction, unless a subnet shows a parallel link, which is then `at_risk`. The near end may be the link's own address, or a listed alias that no trace shows. A subnet goes by all of a router's addresses.

**Test.** `TestALinkAcrossAnExchangeShowsItsFaultFromEitherSide`, `TestALinkIsFoundByItsOwnTwoAddresses` and `TestASubnetShowsAFaultOnAnyAddressOfItsRouter`.

**Cost.** The other direction of a healthy parallel link is no longer green while its sibling is named.
