# A limited target was named in a calm network's first half minute

**Found by** plain runs from seed 5000.

**How it showed.** At a575446, `lab bench --loop --class plain --runs 1 --family mesh --seed 5126` named a destination at 21.5 s. Later changes hid it by luck.

**Cause.** The host gives two replies a second, and answered 2 of the trial's 212 probes. The dose test allows for 10 unseen probes a second at a host, so no limit seemed to fit.
We take the rest for the traces of new flows, but did not count them. Links already have a rule for that, and targets had none.

**Fix.** A target that loses heavily within 15 s of its flows' start is not placed until they are 30 s old. The trial goes on meanwhile, and the harm is shown as undetermined.

**Test.** The script "a target that falls silent while its flows are new…". With only this fix, a575446 names nothing in the first 70 s of that run.

**Cost.** A target that dies at second 12 is named at 31, and not at 19.

**What did not work.** Neither four written networks nor 300 limited targets in that mesh showed the false claim. So the script tests the wait.
