# A target that died under an outage was taken for one that was always dead

**Found by** `TestNoVerdictEndsBeforeItsFault`, after a change to when vigils start altered its probes. The next change hid it again. Other seeds showed that it was older than both.

**How it showed.** A link was down, and a target behind it died. After the link's repair the verdict cleared, and the target had none.

**Cause.** A silent target is news only if its past is calm, or was masked by a verdict. Three things kept that from showing:
1. Its flows had rung a wider alarm. Only a flow that is new to a trial tells its past, so they had none.
2. The outage's own trial ended at the target. Its onset lay in the middle of the outage, and it had no masks.
3. Masks were looked up only for the flows that rang the alarm, which need not be the target's.

**Fix** (`news.go`, `onset.go`). A target with no past counts as masked if its loss began under a mask. A long trial from inside the network goes by the start of the target's past.
A trial with no masks looks for them again as it moves to a target. All three apply only to a target that loses every probe.

**Test.** `TestATargetThatDiedUnderAnOutageIsShownAfterIt`. With an outage of 80 s, 2 of 16 seeds failed before, and 0 of 40 after. With one of 150 s, the third rule took 6 of 40 to 2.

**Cost.** A target that was always dead, and is first tried after an outage on its way, may get a verdict. That was not measured.

**What is left.** In those 2, the target's trial opened just as the verdict had dropped its harms, and so had no place to mask with: `TestATargetThatDiedUnderALongOutageIsFoundAsItsVerdictEnds`.
