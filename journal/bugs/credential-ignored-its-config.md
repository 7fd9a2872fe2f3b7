# `credential issue` no longer took its name from a config file

**Found by** a rerun of all the older testers' scripts.

**How it showed.** `credential issue --config` said that `--name` was missing.

**Cause.** A fix kept a host's own `site` and `name` from filtering reads, and went too far. A credential is for a host, so there they mean the same.

**Fix.** `credential` takes them again.

**Test.** `TestOptionsMeanWhatWasWritten`.

**Cost.** None.
