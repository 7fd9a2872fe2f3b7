# Two more merges ended a verdict whose fault went on

**Found by** `lab bench --loop --class plain --size tiny`, with several faults of 3% that begin within seconds.

## A refuted name followed its trial

**How it showed.** In mesh 9450006 a right name was refuted, and 3 s later was `merged` into a fault elsewhere, 82 s before its repair.

**Cause.** Its trial had moved on to that fault. A refuted name went with its trial if onset and size were alike, which they are for faults that begin together. Nothing asked whether its witnesses go that way.

**Fix** (`mayHaveMisplaced` in `solve/identity.go`). A name whose direction was proved goes along only if its witnesses cross the new place, or its links touch it.

**Cost.** A wrong name that was really an echo stays open as `refuted`, until its flows are well or it is shown to be one.

## A router took in a link that only had the same neighbour

**How it showed.** In chain 9450023 a named segment was `merged` into a router, 69 s before its repair. That verdict listed none of its links.

**Cause.** One link of each ended at the same address, so their near ends passed for two addresses of one router. But that address was known to answer for several links.

**Fix** (`listing` in `solve/listing.go`). Such an address joins nothing to a router.

**A wrong guess.** Still joining those that began within 3 s left the run as it was: the two faults were dated 2 s apart.

**Cost.** A router whose addresses are not joined can get a second id, where only such a neighbour tied them.

## Figures

Of 200 fresh runs from seed 7400000, 6 had a false all-clear before. Four were merges of a refuted name, and their replays now have none.
Two stay, in `TestKnownAllClear`, and no fix was tried. In mesh 7400191 an unplaced verdict is merged into a name on another link out of the same router, which lists its link only 16 s later. In scatter 7400089 the second of two names for one fault clears.

## Tests

`TestARefutedNameIsNotMergedIntoAFaultThatItsFlowsAvoid` and `TestARouterTakesInNoOtherRoutersLinkToASharedAddress` set up the solver's state. `TestMendedAllClear` replays both runs.
