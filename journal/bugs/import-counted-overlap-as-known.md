# An import counted what its files share as there already

A tester imported two overlapping files, and read that 219,315 results were there already, of 164,404.

- **Cause.** The figure was the sum of the files less what was added, so a record in two files counted twice.
- **Fix.** The results of repeated records are left out of the sum. The cluster's own count was always right.
- **Test.** `TestWhatFilesShareIsNotSaidToHaveBeenThereAlready`.
- **Left.** Records whose acknowledgement is lost are known at the retry, and so are said to have been there already.
