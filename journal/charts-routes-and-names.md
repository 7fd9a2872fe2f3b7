# Charts, route changes, names and versions

Four smaller choices that rest on the [series](series-beyond-the-log.md). Two wrong answers in them passed every test, and were found only in screenshots.

## Charts

uPlot is 51 kB, needs no build step, and breaks a line at a null. A live page patches its own tree every 2 s, which would wipe a canvas, so the charts lie in a shadow tree and an update changes one attribute.
The picker is a plain form, so a chart's address can go in a ticket. A look-up that is refused as stale still draws its past, which is when it is most wanted.

**The last point showed 41% for a loss of 20%, and the provider's 30% for 3%.** A flow pays its sums early when its path changes, and those flows were the ones under trial. They went out alone, for a slot that was not over. Rows now wait for the end of their slot.

The dashboard's queries are run against a real Prometheus that remote write has filled. It has not been opened in Grafana.

## Route changes

Two traces' AS paths may differ only because a reply was lost. So each silent hop is a wildcard for at most one network, a trace that stops short has eight, and a change is listed only if no filling makes the paths equal.
That misses a real change whose two transits each have a silent hop beside them. Silence between two hops of one network is taken to be that network's, or tunnels would hide nearly every change.

**The page listed `64496 64501 64496` becoming `64496`.** Between two of our own sites, a trace that showed no transit had been folded into one network by that last rule. It no longer holds in the destination's network.

A flow that moves to a path which another flow of its site has to the same target is not listed. That drops rehashes and repeats with one rule and no state, but also the withdrawal of one of two equal paths.

## Names

Names could be stored in verdicts, or handed to each of some twenty functions that word a place. Instead they are added to the finished text, wherever a whole address stands in it.
So they are in no stored format, cannot change a claim or an alert's labels, and a new list also names past incidents.

## Versions

An agent's version is a header, and is logged only when it differs from the last. In the batch's hello it would have needed a new format, and a spool from before an upgrade would have reported the old one.
A retired agent keeps its record, or its spool would count twice if it came back.
