# Journal

One file for each decision, and one for each [bug](bugs/README.md): the problem, the options with their numbers, the failures, and the choice. An entry tells what was known then. The [manual](../README.md#documentation) has today's figures.

Every tester, checker and reviewer in these entries is a model, and not a person.

## The round of fixes after 7273763c

- [A gate for names, in shadow](a-gate-in-shadow.md)
- [One rule for an echo](one-rule-for-an-echo.md)
- [The hush: settling loss that has no name](the-hush.md)
- [A move is judged by its traffic, and by all that its route carries](a-move-is-judged-by-its-traffic.md)
- [At full size, after the first fixes to overload and to verdicts' ends](full-size-after-the-first-fixes.md)
- [One count of what a fault hurts, for 40 faults at once](one-count-of-what-is-hurt.md)
- [Overload adds no work](overload-adds-no-work.md)
- [Short memory rations flows](short-memory-rations-flows.md)
- [How an agent proves itself to a restored cluster](vouchers.md)

## The ledger

These stand.

- [A hand-written batch encoding](batch-encoding.md)
- [Ask the next node without giving up on the first](client-failover.md)
- [Telling a clone's batch from a repeat](cloned-agents.md)
- [Whose clock says that evidence is stale](cluster-time.md)
- [TLS from one secret](credentials.md)
- [Enrolling a fleet with no signing key on the nodes](enrolment.md)
- [Opening c4e8eda's data](first-upgrade.md)
- [Voters take turns to stand](ledger-elections.md)
- [What one agent can do to the rest](one-agent-and-the-rest.md)
- [One Raft group, not many](one-raft-group.md)
- [Throttling agents when inference falls behind](overload.md)
- [Proving the age of evidence](proving-age.md)
- [The leader relays batches; writers do not go to a majority](relay-or-direct-writes.md)
- [What the fixes to verdicts cost](what-the-fixes-cost.md)
- [Tests that were loosened, and are strict again](tests-made-strict-again.md)
- [Repairing rot in old raw evidence](repairing-rot.md)
- [The spool syncs only when an acknowledgement is late](spool-fsync.md)
- [Saving a batch costs mostly waking up](waking-up.md)
- [How soon a restarted node is a standby again](warm-again.md)
- [When is a log whole?](whole-logs.md)
- [Four rows about clocks, and one rule](dating-by-proof.md)
- [The solver grew for as long as it ran](memory-over-an-hour.md)
- [Thinning steady probes under overload](thinning-under-overload.md)
- [Shedding load must shed work](shedding-work.md)
- [What a batch costs](cost-of-a-batch.md)
- [Timers that wait for the collector](timers-and-the-collector.md)
- [Getting a lost shard back](lost-shards.md)
- [Ten thousand agents](ten-thousand-agents.md)
- [Saves that stream, and come seldom](saves-that-stream.md)
- [One limit on all of a node's memory](a-limit-on-memory.md)

## Agents and the map

These stand.

- [Hops are inferred backward, and only on a fair streak](inferring-hops.md)
- [One stopping rule for each set of next hops](pooled-stopping-rule.md)
- [A probe is reported when its time is up, answered or not](probe-outcomes.md)
- [Hosts and routers as they come](real-hosts.md)
- [One resolver, two degrees of belief, and a test by timestamp](router-identity.md)
- [Steady leases give way to investigations](serving-orders.md)
- [The fleet's map goes back to the agents as notes](sharing-the-map.md)
- [A hop that cannot be checked is withdrawn](stale-paths.md)
- [A router that a fleet is draining looks silent](unheard-routers.md)
- [A probe is left out only for when it was sent](leaving-probes-out.md)
- [SYNs through gateways that keep state](gateways-that-keep-state.md)
- [An answer must come from as far away as the target](who-answered.md)
- [Which flows are large](which-flows-are-large.md)
- [A flow is its sender and its tuple](flows-outlive-restarts.md)
- [Asking a TCP listener which way a probe was lost](asking-listeners.md)
- [Borrowed sources, below the solver](borrowed-sources.md)
- [Each egress is one more agent](egresses.md)
- [A trace on demand rides on acknowledgements](traces-on-demand.md)
- [Tracing what advice needs](tracing-for-advice.md)
- [What a site's test of borrowing proves](what-a-borrowing-test-proves.md)

## Shards and plans

These stand.

- [Counting by flow, on measured time](counting-by-flow.md)
- [Steady coverage beats a reserve held back](coverage-or-reserve.md)
- [The engine waits for memory](engine-memory-and-cache.md)
- [Which hand-made parts still pay](what-still-pays.md)
- [What the engine gives up](forgetting-and-crashing.md)
- [Targets are dealt out, and remembered](planner-assignment.md)
- [What counts as a link decides where the probes go](planner-coverage.md)
- [Reading the map without stalling inference](reading-the-map.md)
- [Reply limits are found by experiment, and leased from a ledger](reply-limits.md)
- [Shards on many nodes, joined by the log](sharded-tier.md)
- [Each node stashes its own copies](stashing-copies.md)
- [The engine as 16 site shards and a hub](site-shards.md)
- [A probe is on its path, or it is counted as unplaced](unplaced-probes.md)
- [Weights for each site, and searches that settle late](weights-at-sites.md)
- [Series that outlive the log](series-beyond-the-log.md)
- [Cuts that wait for the solver, and not the other way](timing-cuts.md)
- [A site shard's work follows its news](a-shards-work.md)
- [Missing batches must not cost more than those that come](room-for-gaps.md)
- [A large shard reports first](reporting-first.md)
- [What a short beat costs a site shard](a-short-beat-for-shards.md)
- [Writing the history with less work](history-with-less-work.md)

## The solver

These stand.

- [Convicting by trial](trial-solver.md)
- [One posterior over the rivals, and what lost replies may prove](one-posterior.md)
- [Switching solvers](switching-solvers.md)
- [When a link may be named in both directions](both-directions.md)
- [One fault, one id](one-fault-one-id.md)
- [One fault, one verdict, in a crowd](one-fault-one-verdict.md)
- [False blame at full size](false-blame-at-full-size.md)
- [Claims that name no link, and delay that is no fault](ends-and-ways-back.md)
- [Telling a policer from a fault](policers.md)
- [Naming a branch when routers ration their replies](rationed-routers.md)
- [Scripts beside seeds](scripts-for-seeds.md)
- [What the old solver's scripts found in the new one](one-solver.md)
- [Why trials missed faults at Kestrel size](alarms-at-kestrel-size.md)
- [What trials cost at Kestrel size](trials-at-kestrel-size.md)
- [Trials on recordings](trials-on-recordings.md)
- [One life cycle: an incident is its witnesses](one-life-cycle.md)
- [A trial for one kind of packet](one-kind-trials.md)
- [What a trace that stops can prove](claims-at-a-dead-end.md)
- [Four names were lost on recordings, and three scripts flipped](pinned-seeds-and-shares.md)
- [What may remove the link next to a claim](bounding-a-claim.md)
- [Telling a drain from a repair, and a repair from other loss](drain-or-repair.md)
- [The fixed way back](fixed-way-back.md)
- [One test for a limit or a fault](limit-or-fault.md)
- [Ties and anchors: which id a finding gets](ties-and-anchors.md)
- [A baseline in place of a trial for each lossy host](baselines-for-lossy-hosts.md)
- [Chasing the flows that suffer, and cutting flows](chasing-flows.md)
- [An id stays with its harm](an-id-stays-with-its-harm.md)
- [Only evidence that needs no guess removes a link](evidence-as-traced.md)
- [Only the swing or the onset shows a fault](only-the-swing-counts.md)
- [An echo has the size of its cause](an-echo-has-its-causes-size.md)
- [What may end a verdict: excuses, drains and the step of a delay](excuses-and-steps.md)
- [Storms](storms.md)
- [What holds names back in storms, and for diluted faults](storms-and-diluted-faults.md)
- [A fault explains only its own loss](a-fault-explains-only-its-own-loss.md)
- [A link that only an egress crosses](after-the-move.md)
- [Trials wait by the clock of their orders](late-orders.md)
- [A prior is no probe](only-probes-remove-a-link.md)
- [What erases the signs of a drain](what-erases-a-drain.md)
- [A cheaper solver, with the same outputs](a-cheaper-solver.md)
- [Dense lanes, and a step in parallel](dense-lanes.md)
- [Cheaper looks, and what stands in the way of trial shards](cheaper-looks.md)
- [A budget for looks](a-budget-for-looks.md)
- [Which look goes first](which-look-first.md)
- [Trials got a twentieth of a router's replies](replies-for-trials.md)
- [A verdict cleared while harm that it held went on](room-for-new-harm.md)

## Pages, alerts and files

These stand.

- [Alerts keep no state of their own](alert-state.md)
- [analyze sorts everything first](analyze-sorting.md)
- [Counting each imported record once](import-identity.md)
- [One reader for operators' lists](list-files.md)
- [Lists from BMP and flow records](lists-from-routers.md)
- [Keeping a page current](live-pages.md)
- [Paging by impact](paging-by-impact.md)
- [Who runs a router](who-runs-a-router.md)
- [One rule for "Healthy"](one-rule-for-healthy.md)
- [Keeping all that an incident hurt](what-an-incident-hurt.md)
- [Maintenance windows are a list, and the log marks their verdicts](maintenance-windows.md)
- [What an incident hurts, and which ways go round it](what-to-move.md)
- [What a provider is charged with](a-providers-month.md)
- [Charts, route changes, names and versions](charts-routes-and-names.md)
- [One event, three pages](one-event-three-pages.md)
- [Pages of the manual that disagreed](promises-that-disagreed.md)
- [Steering by BGP: a move is a lease](steering-by-bgp.md)
- [An egress's probes are not traffic](an-egress-is-not-traffic.md)
- [Lists that are sound line by line, and wrong as a whole](lists-that-look-like-mistakes.md)
- [Remote write keeps its place](remote-write-by-its-specification.md)
- [A ticket is for the provider](what-a-ticket-tells.md)
- [Flows that begin during a delay diluted its chart](delay-that-flows-are-born-with.md)

## The lab

These stand.

- [Many agents in one process wait on memory](agents-in-one-process.md)
- [Checking the scorer and the recount](checking-the-checkers.md)
- [What the first whole runs of CI found](making-ci-reliable.md)
- [Drawing faults without favouring easy ones](drawing-faults.md)
- [The emulator walks packets in convoys](emulator-convoys.md)
- [Emulated packets carry their own time](emulator-time.md)
- [Making the published methods a fair comparison](fair-baselines.md)
- [Generated networks have the habits of real equipment](generator-quirks.md)
- [The lab's heap lies in huge pages](huge-pages.md)
- [The load source remembers each flow's odds](load-source.md)
- [Where `go test ./...` spent its time](test-time.md)
- [The tunnel repeats lost datagrams](tunnel.md)
- [Virtual time that is both parallel and repeatable](virtual-time.md)
- [A rig that walks packets in the agents' process](rig-in-one-process.md)
- [Deleting the model of flows](deleting-the-model-of-flows.md)
- [Generated days, as an outside check of the new life cycle](generated-days.md)
- [Scoring a verdict's life](scoring-a-verdicts-life.md)
- [CI in lanes](ci-in-lanes.md)
- [A full policer starved the near senders](even-policers.md)
- [Emulated routers refused the agents of another release](lab-routers-and-other-releases.md)
- [Many machines share tokens, and not routers](walking-on-many-machines.md)
- [One limited router on every path](one-limited-router.md)
- [Where the rig's stalls and cores go](rig-stalls-and-cores.md)
- [The product times its own trip](timing-the-trip.md)
- [Judging tests by their rates](pooled-dice.md)
- [Checking the cheaper cluster](checking-the-cheaper-cluster.md)

## Past runs

These are records, and decide nothing.

- [The baseline](baseline.md)
- [Checking the promises from outside](checking-promises.md)
- [How the leads in the ledger and the server came out](leads-in-the-ledger.md)
- [The first release's figures](first-release-figures.md)
- [The engine at Kestrel size](kestrel-engine.md)
- [Kestrel load with real packets, run by run](kestrel-runs.md)
- [Planning, as first measured](planning-figures.md)
- [An outside check of the promises, with borrowing and maintenance windows](promises-with-borrowing-and-windows.md)
- [The first clean headline](first-clean-headline.md)
- [An outside check of the promises and the upgrade, with history and partitions](promises-with-history-and-partitions.md)
- [Changes to tests, judged by a checker](test-changes-judged.md)
- [A throttled cluster stopped naming, and grew until it was killed](a-throttled-cluster-did-not-recover.md)
- [Advice from an egress's flows to other prefixes](advice-from-many-prefixes.md)
- [Backing off from policers](backing-off-from-policers.md)
- [The headline with failures](headline-with-failures.md)
- [A finding is listed, or gets an id of its own](listed-or-apart.md)
- [An outside check of the promises and the upgrade, at a08e91ca](promises-with-weights-and-revocations.md)
- [Five rules were switched off, and none went](rules-that-stayed.md)
- [Checking standbys and the solver that skips](checking-lost-shards.md)
- [The promises and the upgrade from 636a9491, checked from outside](promises-with-enrolment-and-feeds.md)
- [Which tests fail by chance](tests-that-fail-by-chance.md)
- [How often CI's fresh seeds fail](how-often-fresh-seeds-fail.md)
- [Wrong verdicts on the fault tests' networks](wrong-verdicts-on-fresh-networks.md)
- [What may fail by chance on Linux routers](chance-on-linux-routers.md)
- [An outside check of the promises and the upgrade, at 240534c6](promises-with-pauses-and-first-batches.md)
- [Accuracy and cost before and after the fixes, at 7ffd4380](before-and-after-7ffd4380.md)
- [Where the time goes](where-the-time-goes.md)
- [Full-size runs of the builds before 636a9491](runs-before-636a9491.md)

## The first solver

It is [deleted](switching-solvers.md), and these decide nothing now.

- [Delay is a step, not a rate](delay-as-a-step.md)
- [Which direction, and what hop probes may prove](direction-and-hop-probes.md)
- [Locating loss: a climb with guards, or a joint fit](joint-fit.md)
- [The solver at Kestrel size](kestrel-solver.md)
- [Loss that no link outlines](loss-with-no-place.md)
- [Naming a place: climb, then try to refute](naming-a-place.md)
- [False blame when faults overlap](overlapping-faults.md)
- [Telling sick ends and reroutes from faults](sick-ends-and-reroutes.md)

## Replaced

| decision | by |
| --- | --- |
| [A model of flows, every fault in turn, and the ceiling](model-of-flows.md) | [Deleting the model of flows](deleting-the-model-of-flows.md) |
| [The life of a name](life-of-a-name.md) | [One life cycle: an incident is its witnesses](one-life-cycle.md) |
| [A fast state and a slow solver on one log](two-speed-state.md) | [Shards on many nodes, joined by the log](sharded-tier.md) |
| [Every node runs the whole engine](replicated-engine.md) | [Shards on many nodes, joined by the log](sharded-tier.md) |
| [Rejoining with a disk that may have forgotten](safe-rejoin.md) | [When is a log whole?](whole-logs.md) |
| [Listing a claim's links, and cutting a segment down](from-rivals-to-links.md) | [One posterior over the rivals](one-posterior.md) |
