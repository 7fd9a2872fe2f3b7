# A `#` hid the rest of a row, and an error message was an empty list

Found by an independent check of the clients.

- Under `prefix,name,asn`, the name `Level 3 #2` cut off the AS number. The row was passed over, and the covering prefix's provider was blamed.
  The reader guessed from the letters around the `#`. It now asks the header: in a column of text with a value still to come, a `#` is text.
  `# word` stays a comment, since an older test and the manual rely on it; making that text too was tried and undone.
  A row that starts `#101,` under a first column of text may be either, and is refused.
- A failed download, such as `No route to host`, shares a word with a header. It was saved as a list of no entries, which lifted every ban.
  A line with no entries under it is now a header only if it has separators, or every word names a column.

A second check found that both rules missed files with tabs. They now hold there too.

`TestAHashInAColumnOfTextKeepsTheValuesAfterIt` and `TestAMessageIsNoEmptyList` show them. The cost: a file that holds only a title, such as
`Our targets`, is refused.
