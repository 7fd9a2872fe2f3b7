# A fault that outlasted `close` got no new verdict

**Found by** an outside tester, on b632c0dd.

**How it showed.** A dead branch, a dead host or a 15 ms delay was closed by hand and went on. No verdict came back, and reads said `healthy`.

**Cause.** `Incident.Close` dropped the witnesses. They alone knew how the flows were before the fault, and their pins alone kept dead flows probed.
A gauge rings only for what is new, a dead host's past then held only loss, and flows took a delay under 20 ms for normal.

**A fix that was too narrow.** A finding whose flows suffered at the moment of the close opened the new verdict. That did nothing if the verdict had no finding,
or was in a pause or out of sight. Closed while the agents were away, the delay and the host never came back, on 4 seeds of 4.

**Fix.** `close` and `expired` end the verdict and not the incident (`incident/successor.go`). It goes on under a new id, with its witnesses, trials and name,
and is listed as soon as the witnesses suffer: in the same answer, if they do at the time. It ends unlisted at a repair, or after a day. The special case for findings is gone.

**Test.** `TestHarmThatOutlastsACloseHasAVerdict`.

**Cost.** Witnesses are probed for up to a day after a close. Ids skip a number. A successor that is not listed is in checkpoints but not in the log, so a solver that starts afresh loses it.

**Two later fixes passed their own tests, and came too late to land.** The hub and the log can keep unlisted successors beside each answer, for a new solver to adopt as out of sight.
And a silent witness can pass to the newest agent with its address and egress, in its own site or once that is retired, which keeps a verdict through a rename.
