# Named 60% loss loses its name when it halves

**Found by** an independent tester with real agents, in 4 runs of 4. The verdict had no name for 27 s or more. Once it went, and came back under a new id.

**Wrong guess.** That `eased` handed it to a vigil. The vigil came after the trial had ended.

**Cause.** A finding whose loss falls is tried anew, on its last 5 s of probes. The dose test started over too, but kept the turns of its first run. It read "many turns, and no proof of a fault", and ended the trial as a limit at its first look. So it took loss that had been slow to name.

**A fix that was taken back.** `v.Swing = swing{}` in `reopen`. With it, `TestAVerdictShowsTheLossThatIsLeft` fails: a verdict on the way back of a dead link seems to keep its figure a minute after the repair. Resetting only after a fall fails too. That is likely an older fault that other probing brings out, and must be mended first. The figures below are with the fix.

**Test.** `TestHeavyLossThatHalvesKeepsItsName`, which was an expected failure [until it no longer showed](eased-loss-was-weighed-with-the-heavier.md). Two runs with real agents kept both names with the fix. On the tester's network, of 13 seeds that were named at 60%, 10 lost the name for 21 to 64 s before, and none after.

**Cost.** A policer that is left after a repair gets a whole dose test. The old name stands meanwhile for at most 20 s, as in any second try.

**Tried and dropped.** Sparing the second try the early give-up of `isLimit`. The one seed that needed it lost its name all the same.

**Left.** The second dose test can still fail by bad luck, or outlast the 20 s: 2 of 14 other runs lost the name, for 7 and 24 s, one with a new id (measured with the dropped change). And 60% loss that begins in a fleet's first minute is `undetermined` for a minute or more on about half the seeds, since it may be a limit.
