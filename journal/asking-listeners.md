# Asking a TCP listener which way a probe was lost

## The problem

Direction was the largest cause of misses: 13 of 37 at b632c0dd (`lab bench --loop --class plain --why --seed 61000 --runs 32`).
I printed the true paths of six of them. Four had no siblings at all: every flow between those ends crossed the link.

That undid the plan. UDP pairs and hop replies both need a second way out from the same agent, and least-cost routing gives a lone link none. Only borrowing would have helped, and it is off by default.

## Options

| option | outcome |
| --- | --- |
| Take equal hop counts from many sites as proof that replies retrace the link | Not built. Two of the four had no reply on the link at all, and [an earlier rule of this kind](both-directions.md) made false claims. |
| Make flows between agents on demand | Not built. Three of the four lay on some path between two sites, so it is the next thing to try. Reflectors answer only their assigned peers. |
| Read a host's IP id counter, or drain its reply limit | Not built. Linux has no shared counter, and the second is abuse. |
| Ask a listener's backlog | Kept. |

## How it works

A SYN leaves a half-open connection, which the agent's kernel resets when the SYN-ACK comes. If the SYN-ACK is lost, the connection stays.
The agent already follows each unanswered probe with another, and used to send a reset first. Now it leaves the reset out. Linux then answers with a reset if the first SYN had arrived, and with a SYN-ACK if not.

A host with SYN cookies would put every loss on the way out. So a target under orders gets two SYNs together every 20 s, and is asked only if just one of them opens a connection.
A loss is split only if no later SYN was in flight. At 4 extra probes a second and 100 ms, about half were. Of 305 split losses one was put on the wrong leg, which a lost reset can do.

I did not report these as one-way counts. Those hide lost replies from the solver, so the witnesses of a bad way back would have read as well. The split rides beside the ordinary counts.

## What it gained by itself

| seeds | faults | with it | `--without listeners` |
| --- | --- | --- | --- |
| 65000 to 65031, ended 40 s after the last onset | 122 | 91 named, 75 in 15 s | 79, 62 |
| 66000 to 66031, whole runs | 117 | 76.1%, median 6.7 s | 65.8%, 10.8 s |

In the second set, direction went from 14 misses to none. A third of generated targets listen, which is a guess. Where none does, this gains nothing. It does nothing for delay.

## What it cost

Having no direction had hidden weak spots of other tests. With it, a policer on a lone link rests on the dose test alone, and was named on seeds 61011 and 65006.
Both trials had set their worst flows aside and saw the loss in bursts, so such a trial now needs siblings too. On seed 66013, with five faults on all branches of one diamond, the link after one of them is named.
That is in `TestKnownClaims`. The second set had 2 false claims with listeners, both there, and none without.
