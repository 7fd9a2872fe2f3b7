# A weight of `########` and a column of lengths were passed over

**Found by** an outside tester, as a lead. It was then reproduced on the real program.

**How it showed.** `targets set` took a weight of `########` as 1. It read networks as hosts if their lengths had an unknown header, and the first was 32.

**Cause.** The first passed for a comment. For the second, only the first entry was searched for a length.

**Fix.** A run of `#` where the weight is missing is refused, as is one that hides a whole row. An unknown column is searched until an entry shows that it holds something else. Searching every row would refuse most long lists of hosts with a column of round trips.

**Test.** `TestNoWeightOrLengthIsPassedOver`.

**Cost.** A target with no weight and a comment of only `###` is refused. Stored lists are read as before.
