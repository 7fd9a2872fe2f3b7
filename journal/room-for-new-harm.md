# A verdict cleared while harm that it held went on

**Problem.** One `undetermined` verdict takes in fault after fault, and was `cleared` in the midst of one, mostly for under a second. That hit 9 of 836 outside faults.

**Cause.** An incident has four groups of witnesses. In all seven such clears whose log we read, four were taken by harm that had ended. New harm joined the verdict and got no witnesses, so the old groups' calm cleared it.
A group made way only once it was proved well, and a relapse takes that proof from all of them.

| option | why or why not |
| --- | --- |
| More groups | Each costs up to 360 probes a second in a hold-down, and any number fills. Not built. |
| A verdict for each fault | It is the real cure, and far larger. |
| The longest calm group with no place makes way. If none is calm, the harm holds the verdict open for 10 s (chosen) | The new group's own hold-down outlasts what is left of the old one's. |

| | before | after |
| --- | --- | --- |
| Four outside scenarios: false all-clears | 2 | 0 |
| The same: clears that were taken back within 7 s | 9 | 1, of a lossy host that had one group |
| 128 fresh faults: named, false blame, stuck, second ids | 81.2%, 0, 0, 7 | the same |
| The same: false all-clears | 1 | 1, of a named verdict |

The table is of a first version, which held for 25 s. That could delay a clear past the usual hold-down, so it was cut. Three of the four scenarios were run again, with no false all-clear and no clear taken back within 30 s.
The script `one branch of the way back` misses its 30 s to clear on its usual dice with either hold, so the hold was a wrong guess at that cause. It missed on 5 of 10 other dice, where its floor is 7 in 20.

The fresh faults are `lab bench --loop --faults 8 --gap 35 --runs 16 --seed 88100`. They show no cost, and no gain either: few of their verdicts fill up.

**Still open.** A trial offers no witnesses while its own verdict is in a hold-down. So harm that found no room, and whose trial then is the only one on it, can still be cleared over.

## One router, several verdicts

6% loss in a router with 22 links was also reported to give three verdicts and a wrong name. It is not fixed. In virtual time, on 12 seeds, all 12 had a second id, 9 kept one that never merged, and 1 named a healthy segment twice.
The router answers from each link in, and its addresses are not joined. So one verdict names a link out of it, another the router by one address, and nothing ties the two.
