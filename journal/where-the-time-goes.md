# Where the time goes

## The question for several machines

One machine of 32 cores cannot carry 3,000 real agents beside five nodes, and the load without packets never collapses.
**With real agents and dozens of faults open, where do five nodes of four cores spend their time, and does each change end the collapse?**
The smallest cluster that answers it has five machines for the nodes, seven of 8 cores for the agents and their routers, and one to watch.
