# An incident and its ticket gave different sites

**Found by.** A tester (a model), in Chromium at b632c0dd.

**How it showed.** The page had ams, fra, lon and nyc, and the ticket ams, chi, fra and lon. Prefixes that cross only the healthy direction were red, and all 32 of an undetermined verdict's were "by the map alone".

**Cause.** The page gave the survey's sites and the ticket the solver's, and the survey dropped a site that suffered only towards other sites. Once any echo was seen, all traffic of the other direction got rows. No row of a suspect was ever measured.

**Fix.** Fixed. The list has every site that the solver saw, and the ticket gives the list's sites too. The other direction gets rows only where no prefix's probes cross the fault, as on a site's way in, and is otherwise `at_risk`. A probed flow between ends that suffered is measured.

**Test.** `TestAListHasWhatTheSolverSawAndNoTrafficOfTheOtherDirection`.

**Cost.** A prefix whose replies do cross the fault, and that the solver has not sampled, is `at_risk` and not `faulty`.
