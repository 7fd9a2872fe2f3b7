# `steer`'s AS number filtered other commands

**Found by** a tester (a model).

**How it showed.** With `asn:` in the one config file, as `steer` needs, `hopscope verdicts` said "No open faults" during a named fault. `maintenance add --site` saved a window on the operator's own AS.

**Cause.** `asn` was missing from the options that describe the host to one command, and select a subject for the others.

**Fix.** Only `steer` takes it from the file or the environment.

**Test.** `TestOnlySteerTakesTheOperatorsOwnASFromAFile`. `TestOptionsMeanWhatWasWritten` expected the old behaviour in two rows, and now expects the new. Its other rows still check the leading zero that those were there for.

**Cost.** A script that filtered by `HOPSCOPE_ASN` must give `--asn`.
