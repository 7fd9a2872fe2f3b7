# Siblings that crossed the fault made it a way back

**Found by** sweeps with no noise, on fresh seeds. It was their commonest wrong claim: 5 of 3,236 faults, against 2 false names of links.

**How it showed.** `lab sweep --noiseless --family internet --seed 41000 --only link:l237:r72` breaks a traced link that no reply crosses. It was named `return_path`.

**Cause.** Siblings that suffered cleared every place on the way out at once. But they are picked to go round the suspect, and may still cross another rival,
or the suspect itself behind a hole, or a parallel link of it. Likewise, clean replies from the claim's last router cleared rivals whose own routers spoke for them.

**Fix.** Each rival is cleared only by the siblings that surely go round it, or by replies while its own routers do not bear it out.

**Tests.** `TestSiblingsThatMayCrossAPlaceDoNotClearIt`, and three replays in `TestHealthyPlacesBesideAFault`.
Written networks with parallel links, silent and limited routers showed it once in 46 runs, which is too seldom for a script.

**Cost.** Four of the five wrong names went. Of 23 true ways back that had been named, 19 still are. The rest are `undetermined`.

**Left.** `--family internet --seed 42006 --only router:r102` is still named `return_path`. That router carries replies too, and every router that answers on the way out is clean. So is `router:r108` there, which was not before: any change deals a run again.
