# Where the time goes

## The question for several machines

One machine of 32 cores cannot carry 3,000 real agents beside five nodes, and the load without packets never collapses.
**With real agents and dozens of faults open, where do five nodes of four cores spend their time, and does each change end the collapse?**
The smallest cluster that answers it has five machines for the nodes, seven of 8 cores for the agents and their routers, and one to watch.

The same faults with no lag say how many names the cluster loses, and whether a false blame is the cluster's or the inference's.
Two such runs at Kestrel size take six core-hours and 50 GiB. Beside the tests they made 50 s of progress in ten minutes, so they had one machine of 32 cores to themselves.
