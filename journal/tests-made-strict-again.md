# Tests made strict again

**Problem.** Six tests had been loosened after they failed, and the shards' simulation healed a copy that went astray without a word.
Independent checks by models found both. Each strict form was run again, on a busy machine.

| test | strict form | result | now |
| --- | --- | --- | --- |
| Three links in series | The one link is named on the old network | 4 of 20 seeds | An expected failure, in `misses.txt` |
| Every router short of replies | Named by 40 s | 20 of 20 seeds | Put back |
| Outages | They begin at 40 s | In virtual time, 5 of 5 seeds for three kinds, and 14 of 15 for 30% loss | `TestAnOutageOnAYoungMapPagesOnce`, with the last as an expected failure. On the wall clock they still begin at 70 s. |
| A running upgrade | 110 s | 10 of 10 clusters | Put back |
| A 16 MiB entry | Under the race detector too | 10 of 10 runs | Put back |
| The watermark when every copy is lost | 5 s | 2.6 s at worst in 5 rounds of one run, at 5,000 results/s | An expected failure beside the 30 s. The misses were at 100,000 results/s. |

The simulation now fails if a copy goes astray, except after an upgrade and in the one test that spoils a copy. None does.

## Wrong guesses

- A delay with no place was thought to end when every agent restarts. It stayed open for 17 minutes on new ports, and cleared on repair. That is now a plain test.
- Senders that take no plans were expected to get `return_path`. In a copy of the reported network they never did, nor at 14f837d, so the copy lacks something. They got no name at all, and the test holds both.
- A host that moves was expected to join two routers in look-ups. It joins them only in the shard's own map, which picks the flows to compare.

## Two more, made easier by the fixes to naming

Three cases of `TestScripted` had come to accept both directions. Each now has its old demand beside it, as an expected failure.
The lone border link had been given a twin. `TestALoneBorderLinkPagesWithNoName` breaks it alone again.
