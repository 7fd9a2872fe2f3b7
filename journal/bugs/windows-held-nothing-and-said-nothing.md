# Three windows did not hold what the operator meant

**Found by** an outside tester, at 7273763c.

| how it showed | cause | fix |
| --- | --- | --- |
| An upgrade paged for a link under maintenance. | The new solver widened the name for some seconds, and the window held no segment. | A window keeps a verdict that it has held since that had fewer links, while its link is listed. |
| A window for a verdict's own `near` and `far` held nothing. | No link with hidden hops matched. | It matches by those two addresses, though not by a subnet. |
| One for a mistyped site held nothing. | Nothing checked the name. | It is refused, once any agent has reported. |

The first try kept any held verdict whose segment listed the link. An existing test refused that, rightly: a segment that two windows hold must page when one ends.
To give stored windows the newer rule for segments would have missed harm that began before the window.

**Tests.** `TestALinksWindowKeepsANameThatWidens`, `TestALinkWithHiddenHopsIsHeldByItsNearAndFarAlone`, `TestAWindowForASiteThatDoesNotExistIsRefused`.

**Cost.** A second fault on the next link, which widens a held name, pages only once the name leaves the window's link. A new site's window has to wait for its first agent.
