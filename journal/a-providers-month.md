# What a provider is charged with

**Problem.** The gauges by provider count every probe that was lost on a path through it, so a customer's outage reads as its transit's. No such figure can back a claim under an SLA.

| option | |
| --- | --- |
| Leave out the flows that end in a customer | Those are all of a transit's flows. |
| Tell the shards which links are named, and count there | It misses the seconds before the name, and a name that is taken back stays charged. |
| **Work it out when asked, from the verdicts and the links' series** | It follows the verdict's last word, and agrees with the report by construction. |

Only the last was built. A network's `lost` is what its incidents' links lost while they lasted, less their baseline over the 12 steps before, and at most half as much again as the measured size.
Of links in a row only the first counts, since the same probes cross the rest. In the written case, the paths lose 11,700 probes and the provider is charged with its own 500, at each step.
It errs low: replies that cross the fault are not on its link's series. In a browser run with one fault, the provider's own line stood at 3% to 4% where its paths lost 5%.

## The report

The log's state keeps only 10,000 changes, so each version of a verdict now also goes to the archive. Each spell is judged by its last name. One that was merged, refuted or found to be no fault is not charged, and neither is a possible bystander.
A verdict that is lost from sight stays open for a day, so its minutes end when harm was last measured, and not when it closes.

A border link has two owners, and probes cannot tell whose port is at fault. To leave such links out would hide every uplink's fault, so they are listed, and `inside_minutes` gives the figure without them.

After a day only steps of 10 minutes are left, in which a 9-minute outage of Hopscope would pass for watched. So each network has a bit for every 10 s.

## Against the true faults

Each generated day has six faults of 60 s on a tiny network with all quirks. On 12 days, the reports had 46 lines. Of those, 42 were within 4.2 s of the truth, and one was 13.5 s short.
**Three charged too much:** 84, 120 and 153 s, each starting before its fault. A report takes a verdict's `since` as it stands.
After the solver's dating of onsets had changed, I ran those two days and two others again. None of 16 lines was too long. Five with `since_unknown` were short, the worst at 22 s, so the third day fails the test's demand for half of a fault's time. The test runs the first two.

In the browser test, on the wall clock, a fault of 30 s was charged as 0.50 minutes.

## A name refuted after its repair

On seed 3902, a fault from 270 s to 330 s was named at 283 s, `refuted` at 339 s, and cleared with its place at 340.5 s. The solver sets aside a refutation that comes after the harm. The report did not, and left the whole fault out.
It now does so too, if the verdict cleared with a place. The solver is unchanged, so the verdict still reads `refuted` for those 1.5 s.

To charge every verdict that clears with a place would be simpler, but one that was last `may_be_limit` or `may_be_echo` also gets its place back.
