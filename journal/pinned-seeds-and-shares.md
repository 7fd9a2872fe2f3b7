# Four names were lost on recordings, and three scripts flipped

## Recordings

**How it showed.** `TestEvenRecordings` fell from 46 names of 88 to 42. The four were in three runs, which replay alone with `lab bench --quirks classic`: `bursty` on mesh 27, `series` on mesh 17, and `return-delay` on internet 55.

**Cause.** Bisecting led to the commit that keeps an impact still once imports stop. It counted recorded flows with no rate in the whole that every share is taken of. A census does count those flows, but the steps' sums do not, so the steps' shares no longer added up to 1.
Undoing those lines alone brought back both runs that were tried. How the shares then cost a name was not traced. Three of the four were put down to a limit on probes, and a step's rate is told again whenever its share moves, so that is the likely way.

**Fix.** A census has a whole of its own. All three runs are named again, and `TestAnImpactStandsStillOnceImportsStop` still passes.

**Wrong turns.** The first replays used other seeds, and then the default quirks, and showed no difference at any commit.

## Scripts

Three scripts failed at their first seed after the agents' random stream changed. Over ten seeds they fail about as often as when the scripts were first run on packets:

| script | then | now | what goes wrong |
| --- | --- | --- | --- |
| routers that answer from one address | 4 | 4 | The link is named in both directions, and its direction is not settled by 50 s. |
| a name does not stand for a fault that takes over on the same flows | 4 | 6 | A router that answers once a second is claimed as a silent hop. |
| a repair is not hidden by a later fault on the same flows | 2 | 1 | A segment with such a hop is named, or outlasts its fault. |

So these are old faults, and none is fixed. For the first, the log shows no test of direction on the hold's slow probes. For the others, a hop passes for silent once it has been asked and has never answered that flow, which a limit on replies also causes.
Listing the link from the router that other traces show before the far address would widen those claims. That was not tried.
