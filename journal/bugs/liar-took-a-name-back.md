# An agent that started to hide a named fault took its name back

This finishes [the earlier entry](one-agent-bent-a-verdict.md). It is fixed, in the first of the three ways.

**How it showed.** One of four agents on a lossy link hides the loss from second 50, on 40 seeds. Each is run twice: with true counts of probes, and with a hundred times as many. A name was taken back in 11 runs of 80.

**Wrong guess.** The entry took these for true names. In at least five, the name was a false `return_path`, which the test did not look at.

**Causes.** Thinning to a flow's allowance left the loud agent with several times its share, and in clumps. Its flows then looked like some that suffer and some that are spared, as on a way back.
It lost as much as the others in all, so the vote never dropped it. And a name is held on 24 flows, which are too few for a full vote at every look.

| change | bad runs of 80 |
| --- | --- |
| None | 11 |
| Only count a record that is over twice its flow's credit as one probe (dropped) | 11 |
| Outvote the agent that speaks most against the others' fault, also by its last 10 s | 3 |
| That, a vote that stands with its finding, and one probe for each record of an agent that is mostly eight times over its allowance | 1 |

The last two changes were not measured apart. In the run that is left the liar had been outvoted. The honest agents had lost 22 of 929 probes by chance, and the name was tested anew.

Such an agent's record now keeps as many probes as its steady plan asked for. One would have starved an honest sender that takes no plans, probes fast and reports seldom.
Counting trials' orders too left 1 bad run in 80 on fresh seeds. Without them there was none in 160, of which 80 were fresh.

**Not chosen.** Dropping a loud agent altogether would blind a fleet of senders that take no plans. Going by a record's size would hurt those that report once a minute.

`TestAnAgentThatStartsToHideANamedFaultBendsNoVerdict` holds the old seed and five that failed.
