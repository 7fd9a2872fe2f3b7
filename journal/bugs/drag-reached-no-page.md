# A drag across a chart reached no page

**Found by** CI, where `TestAnOperatorLooksBack` failed on a commit that had passed.

**How it showed.** The test dragged across a chart, and the page never zoomed.

**Cause.** The test's browser. After some fifteen quick visits, a page that was painted, visible and focused sometimes got no mouse event at all: for 4 s nothing in it matched `:hover`.
That goes with Chromium's back-forward cache. We did not find out why.

**Fix.** The test's browser runs without that cache. The test is unchanged.

| the test's own visits, then the pointer | failed |
| --- | --- |
| As it was | 8 of 59; 8 of 75; 15 of 63 |
| With `--allow-pre-commit-input` | 13 of 90 |
| Without paint holding | 3 of 13 |
| Without a new frame for each document | 3 of 10 |
| Without the back-forward cache, alone or with those two | 0 of 50 |

**Wrong guesses.** That an update of the page replaced the chart: a look-up is not live. That input came before the first paint: stopping the GPU process changed nothing. That waiting for the pointer would do: it never came.
Over 1,000 drags after only one or two visits did not show it. It showed once the loop repeated all that the test does.

**Cost.** None to the product. The tests no longer exercise pages restored from that cache.
