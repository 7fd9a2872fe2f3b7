# An upgrade dropped rows of a stored list

Found by an independent tester of the operator's tools.

**How it showed.** Targets under the header `prefix,customer,Mbps`, with `District #12` in the first row, were read as empty after the upgrade from 14f837d. The networks row `198.51.2.9 174 NA` went with no warning.

**Cause.** A `#` in a name no longer ends the line, so the reader saw a column of numbers with an unknown name, and gave up the header. In the networks row, 174 passed for the length of a prefix with no AS.

**Fix.** Where a stored header or line cannot be read by the new rules, it is read up to its `#`, and without the columns that were once passed over. A number is a length before `NA` only if the address starts such a prefix. The readers note each line that a new rule reads otherwise, and a node logs the first for every list that an earlier release took.

**Test.** `TestStoredListsKeepTheirEntries`, `TestASoundListThatChangedItsMeaningIsTold`. 40,000 random tables were also read by 14f837d's reader and by this one. That found three more ways to lose rows, and none now differs without a warning.

**Cost and limits.** About 1 in 2,000 of those tables still loses a target, with a warning: mostly a comment for a header, over rows with a second address and an empty weight. `10.0.0.0 24 NA` is now a prefix with no AS, also with a warning. `targets show` warns only of lists that would be refused.

**A regression, found by an independent check.** A new list with a comment for a header and an empty cell passed as three cells when it was set, and as four once stored, so its addresses to probe were lost. Only cells that hold something are now counted.
