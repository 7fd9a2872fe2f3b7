# Scoring a verdict's life

## Problem

On a run of 31 overlapping fault events over 18 minutes, an outside scorer found that `v-11` went at second 485 while two faults that it covered went on. `lab score` reported no false all-clear.
The life cycle was about to be replaced, and would have been measured with an instrument that could not see its worst failure.

The old scorer had three blind spots:

- It tied an undetermined verdict to a fault only if nothing else had been wrong for a minute. It never read `candidates`. So with two faults, most verdicts were about neither.
- Any undetermined verdict of the same symptom, anywhere in the network, excused an all-clear. On a busy day there always is one.
- It believed the verdict's own reason. A verdict that said "drained" could stay open for ever, and one that had been undetermined for 10 minutes could just go.

It also never checked `asns`, though the contract makes a wrong network false blame.

## Options

| option | result |
| --- | --- |
| Flag every verdict that ends while any fault of its symptom goes on | Not built. With faults that overlap, every right clear would be flagged. |
| Tie by place, and excuse an end if another open verdict covers the fault | It finds `v-11`, but not `v-4`, which had named a drained link and went in the same second. Its page was resolved, so the contract's letter counts it. |
| **Tie by name, else by suspects, else by time, and excuse only what had no name** | 5 false all-clears on that run, where there were 0: both faults of `v-11`, `v-4`, and two more. |

A scorer needs faults, not events. One that eases is two events, and one that flaps is many, so events at one place within 60 s are joined first. Without that a second id cannot be defined.

The same run also shows 5 faults with a second id, one of them under nine ids, 2 clears in a pause, and 10 verdicts that never covered any fault.

## Wrong guess

That "covers" could be the scorer's own "not false blame". A `destination` claim on a sick host is merely vague for any link on the way to that host, so it was tied to both, and its right clear
became a false all-clear for the link. The first nine generated days showed that. A tie by listed ends now counts only if nothing fits better.

## What it still cannot see

- When a verdict just goes, a history has no line until something else changes. `lab days` reads every answer for that reason.
- Two faults that one wide verdict covers, of which one is repaired: if the verdict had no name, its end is put down to that repair.
- A drain that leaves a trickle counts as no drain, even if no probed flow is in the trickle.
