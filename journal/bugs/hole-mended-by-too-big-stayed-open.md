# An MTU hole that was mended by "too big" never cleared

**Found by** a tester (model-run), on Linux routers. It was a cost of [keeping flows at their reported size](shrunk-flows-counted-as-large.md), and was never released.

**How it showed.** The filter on the router's errors was lifted, and the named verdict became `unprobed` and stayed open.

**Cause.** Pinned flows kept their size, and all their probes were excused. So the witnesses said nothing, and stayed pinned.

**Fix** (`fitWitnesses` in `agent/mtu.go`). A verdict asks its witnesses for the hop just past its link. If errors about the way to that very hop keep coming for 10 s, and no later hop is asked for, they obey each for 2 s under their old key. They become flows of the true size once they are let go. An error from any other link still shortens no witness.

**Failed try.** Obeying the first error for 10 minutes cleared a hole whose link had a smaller MTU for only 3 s.

**Considered, not built.** Telling the cluster of the error would keep every probe at its reported size, but needs a new batch format.

**Test.** `TestWitnessesObeyOnlyTheirOwnLinksTooBig`. On Linux the verdict clears about 17 s after the repair.

**Cost.** Until the verdict ends, those probes count as full-sized. A verdict that asks for no such hop, as one with no place may not, gets no word from its witnesses.
