# What the engine gives up

## Forgetting

Flows expired, but links, addresses, destinations and agents never did. At Kestrel size traces with holes in them keep making new
links, a fleet whose agents are renamed at each deployment keeps making agents, and a link that traffic left long ago stayed in
every list and in the solver's guesses at aliases.

Everything is a flat table indexed by id, and the counts, the solver and the planner keep tables of their own by the same ids.

| option | why not, or why |
| --- | --- |
| Renumber the tables now and then | Every path of 2M flows would be rewritten in one cut, and every holder of an id would need a translation. |
| Take a dead link out of the indexes after minutes, and free it after a day | It keeps totals as long as raw evidence, but gives a link a third state that every reader must know of. |
| Free an id after an hour without flows, and use it again | Chosen. One pass a minute, and each holder clears its own entries. |

None of these was timed against another. Three things went wrong on paper before they could in a test:

- A verdict may outlive its links' flows. So the solver lists the ids that it holds, and those stay.
- The solver takes the first link into an address without looking whether there is one. A held link could outlive the way into its near
  end, so pruning keeps one way into every address that a link starts at.
- Flow ids were already reused, and an undetermined verdict kept its flows by id for up to ten minutes. It could be cleared by
  whichever flow got such an id next. That bug was older than pruning.

The lists of free ids are rebuilt from the tables in id order, so a restored map hands out the same ids.

Two addresses that were the last hop to one destination [part again](bugs/moved-host-joined-routers.md) once it has moved.

## Crashing

Any panic replaced the whole engine, which then stayed silent for two minutes so that its ignorance would not read as health. Most of
the code, and nearly all of its special cases, are in the solver and the planner, and those only read the map and the counts.

Restoring the last checkpoint and skipping the entry was rejected: nodes checkpoint at different times, so they would differ, and a
cut cannot be skipped for good, since the next one meets the same evidence. Instead the loss is staged, as [engine.md](../docs/engine.md#if-it-crashes)
lists. The stages are part of the saved state, so replicas go through them together. With a case poisoned to panic at every cut, the test
sees 23 s without a new answer, and no answer that lacks the fault.
