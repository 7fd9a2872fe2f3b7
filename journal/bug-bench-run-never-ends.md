# One run of the bench never ends

**Found** when a share of `lab bench --loop --class plain --runs 96 --seed 8000` ran out of time, before and after that day's fixes.

**Open.** `--family chain --seed 8073` is still in `flows.NewWorld` after 20 minutes, before any agent or engine starts. Two stacks show the same agent in `Walker.Itinerary`,
with the emulator answering a packet that arrives at an agent, once through its NAT. Two ends that answer each other for ever would fit, but that is a guess. No fix was tried, and there is no test.
