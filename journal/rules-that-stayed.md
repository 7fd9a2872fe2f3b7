# Five rules were switched off, and none went

**Problem.** The solver has about 60 rules with switches, and few have been measured alone.

**Method.** The same 80 fresh days from seed 93600, with 155 faults, with and without a group of rules. Runs are repeatable, so for the first three rules only the two days whose verdicts differed were run again, one rule at a time.

| without | result | decision |
| --- | --- | --- |
| `spells` | On 93610, a flapping router's echo got a second id, and was named as a way back. | Kept. |
| `merge-hold-down` | On 93668, a second id was merged after 1 s, and not 30. No verdict changed on 8 plain chains of 48 agents from 93900. | No gain was found. It is the next to go. |
| `uneven-slight` | No verdict changed. | Kept: it is two lines against a false claim, and 80 days bound those poorly. |
| `close-in` | 61 names against 62, and 62 faults with no verdict in 30 s against 59. It changed verdicts on 29 days. | Kept, though that is within chance. |
| `close-in` and `turn-back` | 61 names, 30 as one link against 33, and 63 with no verdict in 30 s. | Kept, likewise. `turn-back` was not run alone. |

With `merge-hold-down` deleted, no script failed that passes with it, nor any test of second faults or echoes. It changes the hub's stored form, and the whole suite has not been run without it, so it is still in the product.

The other rules were not measured.

**Wrong guess.** That `spells`, which had never been measured alone, was idle.
