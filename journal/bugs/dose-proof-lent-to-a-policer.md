# A fault's dose test stood for a policer's loss

**Found by** a tester (model-run) who put 3% loss behind a policer, and by a study of wrong names.

**How it showed.** The healthy, policed link was named without the lossy one, at 10% to 30%, for up to minutes.

**Cause.** The fault's trial passed the dose test, and then filled the policer. An open verdict vouched for any loss as large as its witnesses' was by then,
which was that very loss. A finding kept its proof whatever its flows came to lose, and narrowed to the policer.

**Fix** (`vouch.go`). A proof holds the rate that was tested, and whether it was steady. It does not stand for half as much again, for loss that rises with the load,
or for spikes on a steady loss. A finding is not narrowed until such loss has been tested, and what was added must pass by itself.

| step | false runs on the tester's network, in virtual time |
| --- | --- |
| before | 3 of 5 |
| a verdict vouches only for the rate that was tested | 1 of 10 |
| and not for loss that rises with the load | 3 of 20 |
| and spikes fail the test, and a trial that has seen a limit takes nobody's word | 0 of 20 |

**Wrong guess.** That vouching was all of it. The real test passed too, by 26 nats: the steady 3% spoke for a fault, and the policer's spikes passed for its bursts.

**Test.** `TestLightLossBehindAPolicerDoesNotGetThePolicerNamed`, on another network. It had false names on 2 seeds of 8.

**Cost.** Loss that grows by half takes a new test before its name changes. Bursts that come on top of a steady named loss, on the same flows, get no narrower name.
With the five solver fixes made beside it, `lab bench --loop --class plain --size tiny --runs 25 --seed 7710000` named 62 of 102 faults in 90 s, as before, and had one false claim, as before.
Vague claims went from 4 to 6, and contradicted ones from 2 to 1. The fixes were not measured apart.
