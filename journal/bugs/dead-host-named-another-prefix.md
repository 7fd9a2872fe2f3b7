# A dead host named a prefix that is only probed at it

**Found by** an independent check (model-run).

**How it showed.** Two listed prefixes were probed at one address. That host died, and the `destination` verdict named the heavier prefix, which does not hold it, with the traffic of both.

**Cause.** An address is shown as the heaviest prefix that it stands for. That is right for a link on the way, and wrong for the host itself.

**Fix.** A `destination` verdict names the narrowest of those prefixes that holds the host, with the weight of those that do (`Lists.Home`). If none does, it names the heaviest as before.

At first only a named verdict was put right. A second check stopped the agents: the verdict became `undetermined`, went back to the heavy prefix, and turned critical.
Candidates are now put right too, and so is the impact if all of them are hosts.

**Test.** `TestADeadHostNamesNoPrefixThatIsOnlyProbedAtIt`.

**Left.** While a link is suspected too, the impact is that of all the prefixes. An upgrade takes a host's verdict for one that must be found again, since the solver knows it by the other prefix.
