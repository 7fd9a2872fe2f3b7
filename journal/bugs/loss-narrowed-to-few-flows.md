# Loss that narrowed to a tenth of a link's flows was cleared

**Found by** an independent check of the verdicts, made by a model.

**How it showed.** A link lost half of its probes, and then half of those on a tenth of its flows. It was `cleared` 9 s later, and stayed so.

**Cause.** A name is held on 24 flows, of which none need be among the tenth. The test for such loss only asked whether it had been shown, and not whether it could have been.
It was off in vigils, off beside any trial that leaned to a fault, even one at the same link, and it went by a rate that a later fit had lowered.

**Fix.** `remnant` serves trials and vigils alike, and goes by the worst rate that the name has had. After loss of 8% or more, about 60 flows must have had the chance to show it,
and those that have lost a probe since must be probed until they are cleared or convicted. The easing probes go to those first, and then sweep the rest.

**Test.** `TestLossThatNarrowsKeepsItsVerdict`. On 12 agents, with loss of 20 to 100% that narrows to a tenth or a twentieth of the flows, 23 runs of 24 kept their verdict.

**Tried and failed.**
- Weighing the panel for a fault on 12% of its flows. One flow can prove only about 2.5 nats, so the well ones outvote a few that lose everything. 5 of 12 runs were cleared.
- The same sweep for harm that never had a name, which is the 24th run. It mended that run, but made such verdicts slower to clear and split one in two (`TestOnlyProbesEndAVerdict`).

**Left.** That case. Beside another named fault the check is off, since the few flows may be its echo. What is left is often `undetermined`, as its trial takes it for a limit.

**Cost.** A plain repair of 20% loss cleared in 7 to 8.5 s, as with no sweep. A vigil of heavy loss draws 96 flows, not 24, at the same rate in all.

## Loss that eased on some of a vigil's flows

On day 5068 a vigil's flows had been picked for a fault that spared half of them. It eased, some of them were spared now, and they outvoted the rest.
A vigil of such harm now also weighs loss on half of its flows. The day is in `TestLightLossOutlastsItsTrials`.
