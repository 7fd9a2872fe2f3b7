# Setting a long list came near the caller's timeout

**Found by** `TestLongListsReachEveryNodeAndSurviveRestart`, which failed once under the race detector on a crowded machine.

**How it showed.** A command that set 400,000 targets had no answer in a minute.

**Cause.** The command waits while the list is checked, and then while it is read ahead. Each reading allocated 1,550 bytes a line: two slices of large
values were copied as they grew, and an error was formatted for a column that the file lacked. Every line also met a pattern that only one with a `#` can match.

**Fix.** The reader does none of these. Under the race detector, with three nodes on three shared cores, in one run each:

| Reader | The command took |
|---|---|
| Before | 38 s |
| Without the pattern | 35 s |
| And without the copying | 25 s |
| And without the error | 20 s |

**Test.** `TestATargetIsReadWithLittleGarbage`.

**Wrong guess.** That the wait for the second reading was needless. The other nodes read the list in that time, and would otherwise stop their shards for it.

**Cost.** None known.
