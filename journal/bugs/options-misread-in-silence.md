# Options were dropped or misread in silence

**Found by** two testers, and reproduced on the real program.

**How it showed.** `maintenance add --asn 1 --asn 2` covered only AS2, and `--asn 064500` covered AS26944. With an agent's config file, `maintenance add --for 1h` silenced that site. `peers` nested under `server:` started a cluster of one. `retain: -1h` was taken.

**Cause.** The rule against a second value held only for files, and decimal only for the config file. A key was checked only by a command that has the flag, and applied to every such command.

**Fix.** One wrapper reads each single-valued flag of every command, from any source: in decimal, no negative duration, no second value. Nested keys are refused. `site`, `name` and `worker` reach only `server` and `agent`; `worker: true` would also have turned `cluster add` into `cluster add --worker`.

**Test.** `TestNoOptionIsDroppedInSilence`, `TestOptionsMeanWhatWasWritten`.

**Cost.** A script that overrode a flag by repeating it now fails, except for amounts with a default, and the lab's flags. One that gave `credential issue` its name by file or environment must use the flag.
