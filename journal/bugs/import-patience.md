# `import` ignored its patience at the start

**Found by** independent checks of the clients and the operator's tools, made by models.

**How it showed.** With the cluster down at its start, `import` gave up after 10 s whatever `--patience` said. Also, `cluster shards` exited 1 when refused, where other reads exit 3.

**Cause.** A cluster that had never answered was taken for a wrong address. `cluster shards` did not pass its error through the helper that the other reads use.

**Fix.** The special case is gone, and the helper is used.

**Tests.** `TestPatienceCoversAnOutageAtTheStart`, and the run of commands in `test/server`.

**Cost.** A wrong address takes the whole patience to fail.

## It waited for ever while throttled

**Found by** an independent check (model-run), as a lead. Full disks, or inference that has stopped, throttle every request, and each refusal renewed the patience.

**Fix.** It gives up, with the cluster's reason, once no request has succeeded for 15 times the patience. The plain patience would not do: one chunk of new links can rightly wait 9 minutes for its allowance.

**Test.** `TestThrottlingIsBorneOnlyWhileTheImportGetsOn`. **Cost.** An import that is shut out for half an hour must be run again.
