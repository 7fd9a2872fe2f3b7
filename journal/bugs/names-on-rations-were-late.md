# A name among rationed routers took up to 50 s

**Found by** CI. `TestHabitsOnLinux/linux-defaults` failed two whole runs, with names after 30.3 and 44.6 s, where 30 are allowed.

## Virtual time played another network

The test's seed hardly matters on Linux. Routers on one kernel share the hash that it drew at boot, so every flow on the third branch of the first diamond takes the same branch of the second.
The emulator gave each router its own hash. With one for all, it gives Linux's three-link segment, and a seed that takes 44 s. It is also about 15 times cheaper, so the work was done there.

| seconds to a name | runs | median | 90% | over 20 | over 30 | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with a hash for each router | 400 | 11.2 | 17.2 | 19 | 2 | 34.0 |
| Before, with one hash | 300 | 11.8 | 17.5 | 19 | 6 | 49.5 |
| After, on the same seeds | 300 | 10.2 | 14.5 | 7 | 0 | 26.2 |
| After, on seeds that played no part in the work | 1,000 | 9.8 | 13.8 | 12 | 1 | 40.0 |
| Before, on Linux, with a hash seed for each run | 28 | 10.7 | 16.5 | 1 | 0 | 21.5 |
| After, on Linux | 24 | 9.7 | 11.1 | 0 | 0 | 16.4 |
| The same, on later seeds | 84 | 10.2 | 14.2 | 0 | 0 | 19.7 |

It was no regression: 636a9491 gives the second row's figures too.

## Causes

Routers that give each of three agents one reply a second say next to nothing of a 3% loss. The name rests on flows, and the agents have 1,000 probes a second for all trials.
Printing each condition of the claim at every look told five causes apart.

| cause | fix |
| --- | --- |
| **The six nearest rivals got all the controls.** Links in series on the same flows cannot be removed, and they filled those places. So no flows were called for the links further on, and the claim stayed five links long. The seed of 44 s was this. CI kept no log of its own. | Every open rival gets controls. |
| Most probes went to siblings that already had 100 nats. The few flows that could clear a far link got 20 a second, and the panel 250. | Once siblings have shown the way out, their probes go to those flows and to the panel. |
| The name needs 9 nats that all flows suffer, and a flow gives at most 0.64. The alarm's 24 flows gave none, and often few others showed the link. | A flow from the alarm counts if a blind draw picked it too. |
| Of two trials that met at one link the older went on, with a quarter of the probes. | The one with more probes goes on. |
| A trial moved to "the link into a silent router", whose flows dwindle as holes are filled. Or one site's address of the near router passed for a second fault that explained the pairs. | It moves to the whole link. A rival that repeats a link of the claim blocks nothing. |

No threshold was lowered. All fixes act only in a trial of light loss that leans to the way out, has had 1,500 probes, and finds nearly all its routers rationed (`onRations`).
The first four would hold anywhere, but would deal every test's dice, and were not measured there.

## What each step gained

The steps were added in this order. None was measured alone.

| added | seeds | over 20 s | over 30 s | slowest |
| --- | --- | --- | --- | --- |
| Nothing | The 32 slowest of 400, with a hash for each router | 19 | 2 | 34 s |
| More probes for flows that were not the alarm's | Those | 7 | 1 | 36 s |
| In its place: the alarm's flows count, and the trial leaves a hole | Those | 6 | 0 | 28 s |
| Both | Those | 3 | 0 | 23 s |
| The same | 200, with one hash | 11 | 2 | 44 s |
| Controls for every rival | Those | 5 | 0 | 29 s |
| The better trial goes on, and the repeated link | 400, with one hash | 8 | 0 | 27 s |

**A wrong guess** was that probing the panel harder would do. It often had too few flows that counted, and the worst runs on Linux wait for something else.

## False blame

With the fault on six other links or directions, most of them on a way back or in the second diamond, 144 runs made no false claim. Only 24 of them got a name at all.
The fixes act in about 65 trials of the solver's, accuracy's, steering's and planning's tests, and no test changed its outcome.

## Left

A hash can put nearly all of the link's flows on one agent, and luck can make them look uneven for a while. Such runs take over 20 s.
The one that took 40 s could not clear the link after the claim, and its trial wandered along the path meanwhile. It was not traced further.

**Test.** `TestRationedRoutersThatHashAlikeDoNotHoldUpAName`. Its six seeds took 33 to 50 s.
