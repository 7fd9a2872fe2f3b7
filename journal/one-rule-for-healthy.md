# One rule for "Healthy"

## The problem, and how it showed

Four places each decided what an all clear was: the front page's template, `report.Healthy`, the last line of `verdicts`, and the link filter. The API had no word for it, so a controller took an empty list for one.
Each of these was reproduced on a0bae613 before anything changed.

| input | a0bae613 | now |
| --- | --- | --- |
| A named link, typed as `far near` | "no traced flow matches" | faulty |
| The same, by the two addresses of its /31 in the other order | "Healthy", 0.5% lost | faulty |
| An agent's address, while its flows cross the link | "Healthy", from the 52 flows *to* it | faulty, from 410 flows |
| Coverage's blind spots against a look-up of each | 1 of 9 disagreed | 0 of 5 |
| `verdicts?site=x`, `history?asn=1`, `verdicts?foo=1` | every verdict | 400, none, 400 |
| An agent that loses 70% | "reporting" | "loses 70% of its probes" |

## The choice

`api.Facts.Health` is a pure function of five facts: how fresh the evidence is, the verdicts on the thing, those that it may meet, its loss, and how many of its parts are unseen.
Each read gathers facts, and the server sends the result as `health`. Commands and pages only word it. `report.Healthy`, `report.Silent`, `report.Touches` and the page's own list of quiet sites are gone.

| option | why not |
| --- | --- |
| A boolean | On-call must tell "do not steer back" from "a site is quiet". Seven words cost no more. |
| Each client applies the rule | It needs the sites' ages and the map, which no answer has. |
| Loss in the health of `/v1/verdicts` | That read must not wait for a shard. Only `paths` counts probes, and the manual says so. |

## Details that took a decision

- **The other direction is in the filter's list.** A test pinned the opposite. But replies cross that direction, and an empty list with 200 is what a controller steers by. The verdict's `links` still say which way suffers.
- **An unknown site gets 400, and an unwatched prefix or AS gets 503.** An empty 200 would turn a typing mistake into an all clear. History gives an empty list, since the past does not go stale.
- **An open verdict was refused at its own link if any site at all was behind,** and always by `/v1/links`. It is now served unless all the sites that saw it are behind.
- **A verdict that is out of sight puts nobody else at risk.** Otherwise one drained inbound link would take green from every prefix for a day. Harm that goes on would get a verdict of its own.
- **"Watched" had two meanings.** Coverage went by the plan, and no plan covers a way back. Both now ask whether a probe got through in the last minute.
- **A lossy agent.** The first threshold was a mean loss of 10%. On the screenshot, a 10% transit fault and one dead host put three sound agents in red, at 11% to 12%, beside the sick one at 70%. It is now 20%, and the loss of each is shown.
- **A gateway's private address** matched only the first site in each shard, so `site` could not pick the second. It now matches all, and the page says that it does.
- **`/v1/watch`** promised a line a second, but a heartbeat of 1 s and a read of 1.25 s came in turn. A shorter heartbeat alone gives 2 s at best. A read that is still waiting now writes a refusal. Repeating the last answer would not have been linearizable. The cost is 2.5 reads a second for each watcher, where it was 1.

All of these are done in the first way: fixed, with tests in `api/health_test.go`, `server/health_test.go`, `web/stages_test.go` and `test/oncall`.

## A lone reader was throttled

On an overloaded machine, one reader of `/v1/paths` in a calm cluster got 429. Surveys take no turn, so they were not the cause. From the code: the rest after a look lasts up to 1 s, and a reader gave up after 1.25 s, so a late timer is enough. I did not reproduce it under load.
The first three in the queue now wait as long as it takes, and only those behind them are throttled. Test: `TestOnlyALookUpBehindAQueueIsThrottled`.
