# An hour that two histories shared had only its larger part

- **Found by** the project, and kept as a known issue. A returning voter had the first half of an hour and the cluster the second. The hour read as one half.
- **Cause.** Both may hold the same probes, so a read took the larger of two rows. It did so at the level that was asked for.
- **Fix.** It also adds up the finer steps, each the larger of its two, and takes that if it is more. All three are lower bounds.
- **Test:** `TestAStepInTwoHistoriesHasBothItsParts`.
- **Cost.** Time that both histories have is read at every level, and that is not counted against a question's limit.
- **Left.** The finest step that is kept. No sum says whether its probes are the same, so no rule is right for both cases.
