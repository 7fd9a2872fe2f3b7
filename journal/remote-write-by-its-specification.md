# Remote write keeps its place

**Problem.** Behind a limit of 10,000 samples a second, a minute of 48,000 never arrived: each 429 sent it back to its first request, which emptied the bucket again.
A 413 was repeated every second, and held up all later minutes. A dead prefix kept its old round trip in Prometheus for five minutes.

| option | why or why not |
| --- | --- |
| Prometheus's queue manager | It reads from Prometheus's own write-ahead log, and brings in that whole module. Not built. |
| An outbox of the minute's requests, in memory (chosen) | About 150 lines. A new leader starts the minute again, which receivers take as duplicates. |

Requests stay at 1 MiB, since 2.6 million series a minute go out one request at a time. One is halved after a 413, and at every third 429, because a request above a limit's burst never passes.

**Where it departs from the specification.** No 4xx but 429 may be repeated. Taken literally, a wrong password drops every minute, while the metric of progress goes on and no alert fires.
So after a 401, 403, 404, 405 or 407 an empty request is sent. If that is refused too, the receiver counts as down.

Stale markers come from reading the minute before again, and not from a memory of what was sent, so a new leader ends the last one's series. That doubles the reading, which has not been timed at full size.

## The dashboard

Before Prometheus 3 a range holds both its ends, and Grafana's steps fall on the samples, so `[1m]` held two minutes and a dead minute read 50%.
A range of 59 s cannot be written from `$__interval`. `offset -1s` moves both ends off the samples in either version.
