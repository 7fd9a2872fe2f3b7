# A dead host named a prefix that is only probed at it

**Found by** an independent check (model-run).

**How it showed.** Two listed prefixes were probed at one address. That host died, and the `destination` verdict named the heavier prefix, which does not hold it, with the traffic of both.

**Cause.** An address is shown as the heaviest prefix that it stands for. That is right for a link on the way, and wrong for the host itself.

**Fix.** A `destination` verdict names the narrowest of those prefixes that holds the host, with the weight of those that do (`Lists.Home`). If none does, it names the heaviest as before.

**Test.** `TestADeadHostNamesNoPrefixThatIsOnlyProbedAtIt`.

**Left.** Candidates of an `undetermined` verdict still show the heaviest. An upgrade takes such a verdict for one that must be found again, since the solver knows it by the other prefix.
