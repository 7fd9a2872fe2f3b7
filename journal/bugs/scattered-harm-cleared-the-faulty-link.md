# Harm that was scattered over a router's addresses cleared the faulty link

**Found by** `lab bench --family internet --size tiny --runs 1 --seed 9410000 --faults 10 --gap 12 --hold 45 --loop` (model-run).

**How it showed.** Three parallel links lead from a silent router to one that answers from the link out. One lost 3%. The claim listed the other two.

**Cause.** The faulty link's flows showed all three addresses, and its own least: it lost 0.5%, against over 2% at the others. `inseparable` knows that such flows clear nothing, but only for addresses that have been joined, and these had not.

**Fix** (`addScattered` in `parallels.go`). If two addresses lead on alike, and each has some flows that suffer and some that do not, the claim lists every address that leads on as they do.

**Test.** `TestHarmScatteredOverUnjoinedAddressesClearsNoneOfThem`. The run has no false claim now.

**Cost.** Each such address counts as a router, so the claim is often too wide to name.

**Left.** Days 92164 and 92310 were read again. No trace shows the faulty link's address there in either direction, so nothing tells it from its twin.
The same goes for the script "one hash gives each of three parallel links the address of another": all flows at one address suffer, and none at the others, just as where a router answers from the link in.

**Where one hash picks a link and the next.** The script of that name in `doubts.txt` was right on 20 seeds of 20. The one in `narrow.txt` named the twin on 1 seed of 40, for 5 s, and listed a cleared link on another.
At the false name, 16 probes a flow had not yet shown that half were spared, and the other address had 1 nat of harm. Waiting while that address has 2 nats did not mend it.
A lower bar would hold back names on plain diamonds too, and was not measured. `onehash_test.go` shows it.
