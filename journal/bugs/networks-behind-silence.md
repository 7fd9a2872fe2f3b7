# A third network behind silence was left out of `asns`

**How it showed.** In 4 of 7 false claims on 240 fresh faults, the segment was right and its `asns` were not. It ran from one network over a hidden hop to another, and the fault lay in a third between them.

| option | outcome |
| --- | --- |
| Give no `asns` across two hidden hops or more | Chosen (way 2). It mends scatter 8809, and none of those four: their third network was a tunnel behind one silent router. |
| Keep them if traces show the two networks side by side elsewhere | Not built. The map of owners holds no neighbours. |
| Give none across any hidden hop at a border, unless other traces fill it | Built, and undone. It covers those four, but took the provider from an ordinary verdict on the demo's network. |

`owners` still lists both sides, and pages offer them as "A or B". **Cost.** Filters and reports by AS miss such verdicts.
**Left.** Those four are still wrong: a third network that is a tunnel, or one silent router, is missed. **Test.** `TestHiddenRoutersAtABorderMayBeAThirdNetworks`.

Those cases were [mended later](../evidence-as-traced.md#networks).
