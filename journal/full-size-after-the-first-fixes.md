# At full size, after the first fixes to overload and to verdicts' ends

Three questions need five nodes and 3,000 real agents on machines of their own. One machine of 32 cores cannot carry both.

1. Does a controller at every site with egresses still collapse the cluster? **No, but it is full, and its watermark is 8 s old.**
2. With 40 faults open, do names get their lists, and are the rows true? **21 of 24 had one. In 4 of 13 that could be checked, only about half of the rows were hurt.**
3. In half an hour among policers, does every verdict end, and does the watermark keep its age? **It keeps its age, and verdicts no longer pile up. But about ten are always open.**

Nodes had 4 cores, `--memory-limit 8GiB`, TLS and history. Agents were 20 to 200 ms away. Each column is one run.

## Half an hour among policers

```sh
hopscope lab gen --size kestrel-wide --quirks shared-limit=0.9 --rate 730 --faults 72 --gap 22 --hold 90 --warm 100 --decoys 1 --seed 8811207
```

Four faults were open at a time, and the run went on for 200 s after the last repair. The build was e507986e, before the last changes to the hush and to echoes.
7273763c's column is the first half of an hour on another seed and other machines, so only large differences mean anything.

| | 7273763c | e507986e |
| --- | --- | --- |
| most verdicts open by minute 10, 20, 30 | 14, 39, 46 | 12, 13, 16 |
| watermark's age at a reader then, p50 | 0.9, 1.3, 1.4 s | 0.7, 0.8, 0.6 s |
| named in 90 s | 112 of 150, in the hour | 55 of 72, and 37 in 15 s; the median of all was 13.7 s |
| false blames; false all-clears | 5 in the hour | **2; 2** |
| open after the last repair | 62 after the hour, 4 of them critical | 11, all `undetermined` and `info` |
| unhurt prefixes that read `faulty` | all 46 | 25 of 31 at second 600, 1 of 36 at 1,500, none of 30 at the end |

- One false blame was a target with a reply limit, in the cold fleet. Its id, later on a link, made both false all-clears.
- Five of the last 11 verdicts had been open for over 10 minutes. They list 1 to 237 prefixes each, but they put every sampled prefix `at_risk`, so **almost nothing read `healthy`**.
- Four pages outlasted their faults by a minute, one of them by ten. 12 faults had a second id that never merged.
- Results fell from 1.89M/s in the first third to 1.70M in the last. Why was not traced; hushes and learnt limits cut probes. Four fifths of results are still `unplaced`.
- No read of verdicts was refused, and no watermark went back.

| seconds, p50; p99 | minutes 2 to 10 | 10 to 20 | 20 to 29 | limit |
| --- | --- | --- | --- | --- |
| cut to half of the site shards | 0.06; 0.18 | 0.07; 0.22 | 0.05; 0.19 | |
| to 90% | 0.10; 0.31 | 0.11; 0.40 | 0.09; 0.38 | |
| to the last | 0.11; 0.41 | 0.13; 0.54 | 0.11; 0.51 | 0.04 |
| the solver's step | 0.16; 0.47 | 0.19; 0.63 | 0.17; 0.56 | 0.08 |
| watermark's age | 0.59; 1.58 | 0.70; 2.55 | 0.61; 1.77 | 0.2 |
| results/s | 1.89M | 1.79M | 1.70M | 2M |
| the nodes' cores, of 20 | 13.9 | 13.8 | 13.6 | 0.6 |
| largest node, GiB | 7.1 | 7.7 | 7.7 | |

In the middle third, a shard up to the 90% spent 31 ms on the cut's way, 7 behind earlier work, 11 waiting for a core and 29 working.
The last had more work at 33% of cuts, waited for a core at 31%, and was behind at 27%. No one shard was last at over 13%.

## Controllers

```sh
hopscope lab gen --size kestrel --egresses 1 --rate 730 --faults 130 --gap 2 --hold 90 --warm 100 --decoys 1 --seed 8811341
```

About 35 to 40 faults were open. At second 320, 174 controllers started together, in a dry run. The first two builds ran on the same machines, and the third on others.

| | 7273763c | the first fix, 39c462f0 | the second, e507986e |
| --- | --- | --- | --- |
| Before them: results/s; cores | 1.72M; 15.7 | 1.78M; 16.3 | 1.83M; 15.7 |
| watermark's age, p50; p99 | 5.1; 11.8 s | 5.5; 9.6 s | 5.3; 10.4 s |
| Their first 100 s: results/s | 0.15M | 1.61M | 1.86M |
| watermark's age, p50; p99 | 44 s; reads refused | 15; 49 s | 8.6; 14.5 s |
| probes thinned | 89% | 40% | 13% |
| Seconds 430 to 560: results/s | 0.10M | 1.54M | 1.85M |
| watermark's age, p50 | 56 s | 9.2 s | 7.8 s |

**The first fix passed every test on one machine, and still stalled nodes for up to 4.6 s here.** Each of 174 cold looks fetched the solver's atlas for itself. Only this run showed it.
With the second, no read of verdicts was refused. Copies of shards loaded again 4 times, 17% to 26% of probes were thinned in the last stretch, and the controllers cost each node 0.4 cores, where 0.1 was allowed for.
The runs were too short, and too late in their watermarks, to score names.

## What a fault hurt

With 31 to 34 faults open, and no controller yet, none of 22 names had its list under the first fix: surveys spent their whole allowance of CPU. Under the second, 21 of 24 had one, and `impact` mostly agreed with it. The other three reads failed.
Rows were held to the scenario's routes. In 9 of 13 lists, 87% to 100% of those sampled were hurt, and in 4, 40% to 54%. Surveys cost the leader 360 CPU-s in 560 s. **How long a list takes was not measured**; the goal is 20 s.

## Where the time goes, with controllers

e507986e, for 234 s: 1.85M results/s in 18,400 batches/s, on 16.1 cores, which is 8.7 CPU-s per million. The limits are estimates: 0.04 s from a cut to the last site shard, 0.08 s for the solver's step, and 0.2 s for the watermark's age.

| seconds | p50 | p90 | p99 | mean |
| --- | --- | --- | --- | --- |
| between cuts | 3.399 | 5.501 | 8.271 | 3.485 |
| cut to half of the site shards | 0.935 | 1.911 | 3.794 | 1.049 |
| cut to 90% of them | 1.913 | 3.119 | 5.238 | 2.039 |
| cut to the last | 2.968 | 4.501 | 8.461 | 3.189 |
| cut to all reports in the log | 3.146 | 4.640 | 8.553 | 3.382 |
| the reports' wait for the solver | 0.000 | 1.512 | 3.237 | 0.353 |
| the solver's step | 2.191 | 3.223 | 5.639 | 2.294 |
| cut to ruling | 5.633 | 7.886 | 12.025 | 5.962 |
| cut to the ruling in the log | 5.845 | 8.046 | 12.156 | 6.118 |
| watermark's age | 8.053 | 11.654 | 16.064 | 8.473 |

| a site shard, mean seconds | up to the 90% | the last |
| --- | --- | --- |
| the cut's way to its node | 0.165 | 0.275 |
| behind its earlier turns | 0.291 | 1.255 |
| waiting for a core | 0.202 | 0.414 |
| its last turn | 0.463 | 1.245 |
| all its work since the cut before | 1.493 | 2.130 |
| all its waits for a core | 0.818 | 0.850 |

| the last | share of cuts |
| --- | --- |
| shard | sites-13 92%, sites-00 5%, sites-02 2%, sites-12 2% |
| node | node14:7400 62%, node16:7400 32%, node15:7400 5%, node17:7400 2% |
| why | had more work 45%, was behind with earlier work 42%, waited for a core 12% |

The machines compute or wait for a core: each had about five threads waiting, and disks were 6% to 11% busy. The kernel took 1.2 to 1.4 cores of each.
**One shard is last at 92% of cuts,** mostly because it has more work or is behind with it. So the worst gaps are that shard's second of lag and the solver's step of 2.2 s.
