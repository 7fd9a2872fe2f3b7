# An upgrade took a true name back after 10 s

`TestAReleaseThatComputesOtherwiseGoesOnFromTheLast` failed once stricter rules for names had changed the solver's probes.

The first guess was that one of those rules was wrong. It was not: the new engine had only two pairs of siblings, which both met the other
fault on their way back, so it could not prove the direction yet. Its `undetermined` verdict then took over the inherited, named one. Had it
found nothing at all, the name would have stood for a minute.

Such a verdict now waits out that minute, and only dates the harm anew. A name for the same link takes over at once, as before.
So does a verdict with any other candidate: a review found that the first version could hide a wider fault for that minute.
`TestAnInheritedNameStandsWhileTheNewEngineTestsItsFault` shows it. The cost: for up to a minute, the old figures are shown.

## Again, by its own echo

The same test failed after [a later change](../only-probes-remove-a-link.md) to the probes. Again the first guess, a wider claim, was wrong: the test compares only which ids are named.
The verdict's trial moved on to another place, found only replies suffering there, and that counted as refuting the name.
Such harm now leaves an inherited name alone for the first 45 s of its minute.
