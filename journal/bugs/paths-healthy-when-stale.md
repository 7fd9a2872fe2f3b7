# Paths that nothing probed were healthy

**Found by** independent checks of the clients and their record.

**How it showed.** Over 60 s after a link's last probe, `/v1/verdicts` refused a read about it, and `paths` said "Healthy".

**Cause.** Paths summed two minutes of counts, and asked only whether their sites were behind.

**Fix.** With no open incident on them, paths about a link or router pass the same `FreshFor` as every other read. Any others are stale once none of their flows has been probed for 60 s. Flows that were never probed still read "Not measured".

**Test.** `TestWhatNoProbeReachesIsNotWatched`.

**Cost.** A router that is known only from imported traces cannot be looked up by its address; its site or prefix can.
