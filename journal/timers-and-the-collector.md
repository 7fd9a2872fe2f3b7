# Timers that wait for the collector

**The problem.** Nodes that held the solver logged "this process stood still" for 0.4 to 2.3 s, with 3.5 cores busy and no pause by the collector. The stalls were as long as a marking of their heap.
Raft's ticks, the proposer and the reader of agents' sockets all sleep between beats, so the node took no batch meanwhile. After two nodes were killed, the lead changed four times in 20 s, three of them because "entries are slow to reach a majority".

A timer of Go's belongs to the thread that set it. If that becomes one of the collector's dedicated workers, another thread runs the timer only once it has nothing else to do, which on a busy node may be never.
That is read from the runtime's source, and fits the cure. I did not catch a stall in an execution trace.

| option | |
| --- | --- |
| A smaller heap | It shortens the stalls, and is done too. |
| `nanosleep` | Not built. Each sleeper would hold a thread of Go's, and there are only four spare. |
| **A `timerfd`, read through Go's poller** | Any thread can notice it, and the runtime's monitor looks every 10 ms. Five loops use it. |

| five 4-core nodes at Kestrel load, one run each | stalls of over 0.4 s, before two nodes were killed | in all |
| --- | --- | --- |
| Go's timers | 10 in 300 s | 41 in 415 s |
| The same, with standbys | | 57 in 660 s |
| The kernel's | 0 in 220 s | 0 in 325 s |

The last run was on other machines, and its markings were longer: up to 2.5 s. The next four whole runs had no stall.
Then one had two, of 0.6 and 0.8 s, with the collector stopping the world, and one with failures had five of up to 0.6 s. None of those is of this kind.

**A benchmark did not show it.** With 8 threads on two crowded cores and 16 busy goroutines, a sleep of 10 ms once took 6.1 s by Go's timer. With a smaller heap the worst were 148 ms by Go's and 238 by the kernel's. With 4 busy goroutines or none, neither passed 50 ms.
So no test fails without this change. Look at the count of stalls in a run at full size.
