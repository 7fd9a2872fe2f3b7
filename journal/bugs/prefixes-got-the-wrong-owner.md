# Routes gave prefixes the wrong owner

**Found by** an outside tester (a model), with FRR, BIRD and a BMP mock.

| how it showed | cause | fix |
| --- | --- | --- |
| Steered prefixes became the operator's own for a day. | An empty AS path was always the peer's. | With `NO_EXPORT` it says nothing, in MRT dumps too. |
| A refused hijack was listed for a day. | An update fell between a session's two tables. | A router that filtered is taken to go on doing so. When one is first seen to, owners from offered routes alone are dropped. |
| FRR's routes from an ADD-PATH peer were lost, and a /48 read as a /12. | FRR agrees on path ids and sends none. | Each message is read both ways. Those that fit only one vote, for each peer and table. One that fits both waits for that. |
| A second Peer Up turned path ids off. | It replaced the first. | It adds to it. |
| A 2-byte path gave AS4227267575. | GoBGP guesses the width. | The header's flag decides, if the bytes fit. |
| Labelled IPv6 routes had no owner. | Only plain unicast was read. | Labelled routes are read too. |
| A dump gave a prefix its rarest origin. | Each record voted alone. | The whole file votes. |

**Tests.** New rows in `TestOriginsFollowTheRouter`; `TestRoutesThatLackTheAgreedPathIDsAreReadAsSent`, `TestAPeerUpForEachFamilyKeepsThePathIDsOfBoth`, `TestARefusedRouteOfAHalfSentTableOwnsNothing`, `TestAPrefixsRoutesAreCountedOverAllItsRecords`, `TestASteeredPrefixIsNotTheRoutersOwn`.

**Cost.** An ADD-PATH peer's messages are decoded twice. A dump's prefixes are all held until its end. The operator's own prefixes that carry `NO_EXPORT` need a line in `--networks`, or a covering route.

**Left.** BMP has no message that says that a table after policy will follow. So in a router's first session a refused route can be listed until the next update, and a feed that restarts just then keeps it for `--keep`.
