# Journal

One file for each decision, and one for each [bug](#bugs): the problem, the options with their numbers, the failures, and the choice. An entry tells what was known then. The [manual](../README.md#documentation) has today's figures.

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
- [A fast state and a slow solver on one log](two-speed-state.md)
- [Saving a batch costs mostly waking up](waking-up.md)
- [How soon a restarted node is a standby again](warm-again.md)
- [When is a log whole?](whole-logs.md)
- [Four rows about clocks, and one rule](dating-by-proof.md)
- [The solver grew for as long as it ran](memory-over-an-hour.md)
- [Thinning steady probes under overload](thinning-under-overload.md)
- [Shedding load must shed work](shedding-work.md)
- [What a batch costs](cost-of-a-batch.md)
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
- [Writing the history with less work](history-with-less-work.md)

## The solver

These stand.

- [Convicting by trial](trial-solver.md)
- [One posterior over the rivals, and what lost replies may prove](one-posterior.md)
- [Switching solvers](switching-solvers.md)
- [When a link may be named in both directions](both-directions.md)
- [One fault, one id](one-fault-one-id.md)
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
- [A fault explains only its own loss](a-fault-explains-only-its-own-loss.md)
- [A link that only an egress crosses](after-the-move.md)
- [Trials wait by the clock of their orders](late-orders.md)
- [A prior is no probe](only-probes-remove-a-link.md)
- [What erases the signs of a drain](what-erases-a-drain.md)
- [A cheaper solver, with the same outputs](a-cheaper-solver.md)
- [A budget for looks](a-budget-for-looks.md)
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
- [Which tests fail by chance](tests-that-fail-by-chance.md)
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
| [Every node runs the whole engine](replicated-engine.md) | [Shards on many nodes, joined by the log](sharded-tier.md) |
| [Rejoining with a disk that may have forgotten](safe-rejoin.md) | [When is a log whole?](whole-logs.md) |
| [Listing a claim's links, and cutting a segment down](from-rivals-to-links.md) | [One posterior over the rivals](one-posterior.md) |

## Bugs

Each gives who found it, how it showed, its cause, the fix, the test and the cost. The manual lists those that are [still open](../README.md#known-issues).

- [A `#` hid the rest of a row, and an error message was an empty list](bug-hash-and-messages-in-lists.md)
- [A backlog from before a reroute counted on the new path once its flow was shelved](bug-shelf-lost-earlier-paths.md)
- [Upgrades with faults open, and agents that restart too](upgrades-with-agents-restarting.md)
- [An idle node never copied its damaged history again](bug-idle-node-copied-no-history.md)
- [A returning voter erased incidents and probes that only it had](bug-returning-voter-erased-incidents.md)
- [Garbage could fill a node's machine](bug-garbage-could-fill-the-machine.md)
- [A history that had filled its disk never made room](bug-history-never-made-room.md)
- [A write that the history's disk lost was served, and copied](bug-lost-write-in-the-history.md)
- [Forbidding an address, or freeing a router's links, stopped the watermark](bug-two-stalls-of-a-shard.md)
- [A network's series lacked some of its loss, and a report some spells](bug-series-lacked-a-networks-loss.md)
- [A voter that began empty did not wait for one that was added again](bug-wiped-voter-forgave-a-returning-one.md)
- [A voter that is added again does not guard against old disks](bug-voter-added-again-is-no-guard.md)
- [Two histories that reach one term are mixed](bug-two-histories-in-one-term.md)
- [One fast clock blocked `cluster recover`](bug-fast-clock-blocked-a-recovery.md)
- [What a shard's crash dropped was not counted as unplaced](bug-crash-dropped-probes-uncounted.md)
- [Four quick moves hid a flow's hops for good](bug-quick-moves-hid-hops-for-good.md)
- [A trace that was imported late took no probes back](bug-late-trace-takes-nothing-back.md)
- [A path that was restated before its trace took earlier probes](bug-restatement-before-its-trace.md)
- [A start's first batch was dated by a guess](bug-first-batch-dated-by-a-guess.md)
- [A voter read as joined before its disk could vouch for the log](bug-joined-before-its-disk-knew.md)
- [A backlog from old starts cut an agent off its plan](bug-old-starts.md)
- [A blackhole route is taken for a fault on the way back](bug-blackhole-route-taken-for-a-way-back.md)
- [A changed solver could not replay the last release's log](bug-upgrade-handover.md)
- [A checkpoint's shards were newer than its state](bug-checkpoint-ahead.md)
- [A claim across a hole left out the faulty link](bug-ways-through-holes.md)
- [A clock that was set back stopped trimming](bug-clock-set-back-delays-trimming.md)
- [A cold fleet overruns a router's limit](bug-cold-fleet-overruns-a-limit.md)
- [A command on a node that another command removed failed with a false cause](bug-command-on-removed-node.md)
- [A command was overtaken by its own first try](bug-repeat-overtaken-by-itself.md)
- [A command whose connection broke did not try the next server](bug-command-loses-its-answer.md)
- [A configuration file changed names and split addresses](bug-config-values.md)
- [A crash in both copies of one shard dropped every shard](bug-crash-drops-all.md)
- [A crashed site shard lost its totals, and the first copy to speak was believed](bug-crash-and-dissent.md)
- [A dead branch that is drained and put back ends badly](bug-dead-branch-put-back-ends-badly.md)
- [A dead branch was forgotten when agents restarted](bug-dead-branch-after-restart.md)
- [A dead end's verdict waited for bursts that it never had](bug-dead-end-taken-for-bursts.md)
- [A dead host named a prefix that is only probed at it](bug-dead-host-named-another-prefix.md)
- [A dead target with a reply limit can go unseen](bug-dead-limited-target-is-starved.md)
- [A delay of twice the size of a named one comes and goes](bug-double-delay-comes-and-goes.md)
- [A delay that was repaired during an upgrade stayed open](bug-delay-repaired-during-an-upgrade.md)
- [A delay was never named again after its agents had been away for 16 minutes](bug-delay-forgotten-on-the-shelf.md)
- [A delay's size never changed](bug-delay-size-frozen.md)
- [A delay's verdict outlived its flows](bug-delay-outlived-its-flows.md)
- [A destination was named for a fault in the network](bug-destination-without-neighbours.md)
- [A destination's impact was counted only once](bug-host-impact-counted-once.md)
- [A detour in a backlog took the later probes of the link that its flow went back to](bug-detour-took-later-probes.md)
- [A disk with no inodes left was not shown as full](bug-no-inodes-not-shown.md)
- [A distant year wrapped round](bug-distant-years-wrap.md)
- [A do-not-probe list that met a full disk was never saved](bug-recalled-list-not-saved-again.md)
- [A drained branch is named beside a dead one](bug-drained-beside-a-dead-branch.md)
- [A drained branch was named after traffic moved twice during a cut](bug-drained-branch-named-after-a-cut.md)
- [A fast clock still won some ties](bug-ties-of-clocks.md)
- [A fault on another link took a cleared verdict's id](bug-cleared-id-taken-by-another-fault.md)
- [A fault on one site's uplink muted the harm of other sites](bug-uplink-muted-other-sites.md)
- [A fault on the way out was named as a way back](bug-way-out-named-as-way-back.md)
- [A fault repaired during an outage was given the outage's start as its end](bug-end-that-nobody-saw.md)
- [A fault that eased was cleared](bug-eased-fault-cleared.md)
- [A fault that replies cross was put down to the site that saw it](bug-fault-on-replies-put-down-to-one-site.md)
- [A fault that was lost from sight ended as `merged`](bug-unseen-fault-ends-as-merged.md)
- [A fault that was lost from sight read as repaired, and a merge was guessed](bug-alerts-follow-fields.md)
- [A fault waited a minute to page, as if it were a limit](bug-fault-waited-as-a-limit.md)
- [A fault went a minute without its name after its agents came back](bug-slow-to-name-after-agents-return.md)
- [A faulty link was clear under its router's other addresses](bug-all-clear-under-another-address.md)
- [A faulty parallel link was left out of a claim](bug-parallel-link-cleared-too-soon.md)
- [A file imported before an upgrade could count again](bug-reimport-after-upgrade.md)
- [A finding that gets no verdict took one away](bug-quiet-finding-ended-a-verdict.md)
- [A firewall and a rehash got a healthy link named](bug-firewall-and-rehash-name-a-healthy-link.md)
- [A firewall or the host's own NAT made every hop silent](bug-rewritten-probes.md)
- [A firewall that had always dropped some ports paged for good](bug-firewall-taken-for-a-dead-branch.md)
- [A flapping link's outages were forgotten as surges](bug-flap-forgotten-as-a-surge.md)
- [A flood added over 1 GiB to a node](bug-flood-copied-as-it-waited.md)
- [A flood cost a node its stashes, just when a replay would take longest](bug-short-disk-dropped-stashes.md)
- [A founder with a lost disk started a second history](bug-second-history.md)
- [A full node confirmed a revoked admin's recovery](bug-full-node-confirmed-a-revoked-recovery.md)
- [A full policer was named once its worst flows were set aside](bug-policer-behind-peeled-flows.md)
- [A harmless reroute ended an older delay](bug-reroute-ended-an-older-delay.md)
- [A held-up command undid later ones](bug-held-up-commands.md)
- [A host that dies as its agents start has no name](bug-early-dead-host-has-no-name.md)
- [A host that moved joined two routers](bug-moved-host-joined-routers.md)
- [A host's burst of replies was taken for a rate, and the host was named](bug-burst-taken-for-a-rate.md)
- [A killed audit ran on, and parsed each list for each shard](bug-killed-audit-runs-on.md)
- [A lab of Linux routers was handed over before its IPv6 addresses worked](bug-lab-ready-before-its-addresses.md)
- [A lasting or creeping delay became normal](bug-delay-became-normal.md)
- [A late backlog from before a reroute counted on the new path](bug-late-backlog-after-reroute.md)
- [A leftover `--force-alone` split a healthy cluster](bug-force-alone-left-in-the-command.md)
- [A limited router's lost replies cut a segment down](bug-limited-router-proved-too-much.md)
- [A limited target was named in a calm network's first half minute](bug-new-target-swamped-by-traces.md)
- [A link behind a dead one read as watched](bug-link-behind-a-dead-one.md)
- [A link that drops half of its flows has no name beside a drained one](bug-half-dead-link-beside-a-drained-one.md)
- [A link that flapped slowly was cleared once, and never shown again](bug-relapse-under-a-green-page.md)
- [A link that was down 2 s in every 10 had no verdict after a minute](bug-flaps-with-no-verdict.md)
- [A link was named on hop counts alone](bug-named-on-hop-counts.md)
- [A link was named though the well siblings crossed it too](bug-siblings-cross-the-claim.md)
- [A list header above a comment is passed over](bug-header-above-a-comment.md)
- [A list that an earlier release saved was not salvaged](bug-earlier-list-not-salvaged.md)
- [A listed prefix was known only by the address that is probed](bug-prefix-probed-at-another-address.md)
- [A long do-not-probe list was digested for each agent](bug-forbidden-list-digested-for-each-agent.md)
- [A long gap was taken for a silent region](bug-long-gap-taken-for-silence.md)
- [A longer way back stayed open on flows that proved nothing](bug-longer-way-held-open-by-doubt.md)
- [A lossy router was named as one of its links](bug-router-named-as-a-link.md)
- [A lossy site's loss was put on providers that it does not have](bug-provider-past-silence.md)
- [A named delay's echo gets a verdict of its own](bug-delay-echo-has-its-own-verdict.md)
- [A named fault's echo was named as a second fault](bug-echo-borne-out-by-excused-replies.md)
- [A named fault's impact was added to itself](bug-impact-added-up.md)
- [A named fault's impact was frozen, so a warning never became a page](bug-impact-frozen-at-naming.md)
- [A new way back cleared a delay that lasted](bug-new-way-back-cleared-a-delay.md)
- [A node blamed others for its own stall, and tests failed by chance](bug-tests-that-fail-in-a-stall.md)
- [A node on a slow link was sent one checkpoint after another](bug-slow-link-never-catches-up.md)
- [A node that was catching up spent its link on checkpoints](bug-slow-link-spent-on-checkpoints.md)
- [A page resolved and fired every 30 s](bug-page-flaps-after-its-network-returns.md)
- [A parallel link that no trace takes on the way out](bug-parallel-link-with-no-address.md)
- [A paused leader posted `firing` after `resolved`](bug-paused-leader-fires-again.md)
- [A paused page, route changes, a dead host and wrong impacts](bug-screens-that-misled.md)
- [A peer on an agent's own list saw only loss](bug-peer-on-an-own-list.md)
- [A plan could come from an abandoned history](bug-plan-from-another-history.md)
- [A policer in a recording passed for a fault](bug-policer-in-a-recording.md)
- [A policer was named on the strength of other loss](bug-policer-among-other-loss.md)
- [A proof listed flows with no path as avoiding the place](bug-pathless-flow-in-a-proof.md)
- [A quarter of faults get no name, and some no verdict](bug-faults-with-no-name.md)
- [A receiver that was away never heard of a fault, or of its end](bug-alerts-lost-in-an-outage.md)
- [A recording named a repaired fault again](bug-repaired-fault-named-again.md)
- [A recording named the wrong direction](bug-direction-in-a-recording.md)
- [A rehash onto a slower way back stayed named](bug-rehash-named-as-a-way-back.md)
- [A rejected batch on a full disk blocked the backlog](bug-rejected-batch-blocks-backlog.md)
- [A relapse left the first page firing for 24 h](bug-relapse-leaves-a-page-firing.md)
- [A repaired outage stays critical beside a named lossy link](bug-repaired-outage-open-beside-a-named-loss.md)
- [A report over 32 MiB never entered the log](bug-large-report.md)
- [A reroute on an earlier hop blinded a named delay](bug-reroute-blinded-a-delay.md)
- [A reroute onto a longer way left a delay's verdict open for good](bug-reroute-left-a-delay-open.md)
- [A resolved alert still said that Hopscope was blind](bug-resolved-alert-said-blind.md)
- [A restore gave a lost verdict's id to another fault](bug-ids-after-a-restore.md)
- [A restored engine chose another peer](bug-peer-differs-after-a-restore.md)
- [A restored solver gave other orders than its twin](bug-restored-solver-differed.md)
- [A restored trial took an empty list of rivals for one never made](bug-empty-list-after-a-restore.md)
- [A retired site's verdict kept paging](bug-retired-site-kept-paging.md)
- [A revoked admin forced a recovery](bug-revoked-admin-forces-recovery.md)
- [A revoked admin's upload took effect](bug-revoked-admin-upload.md)
- [A revoked admin's waiting `cluster replace` went through](bug-revoked-admin-changes-members.md)
- [A revoked node went on receiving the log](bug-revoked-node-receives-the-log.md)
- [A revoked sender's batch was counted](bug-revoked-senders-batch-counts.md)
- [A right name lost its way back, and became false](bug-way-back-dropped-by-luck.md)
- [A rolling restart erased the raw evidence](bug-rolling-restart-erases-raw-evidence.md)
- [A routing loop that drops everything got no lasting verdict](bug-routing-loop-gets-no-verdict.md)
- [A row with no origin stopped upgraded nodes](bug-empty-origin-stopped-an-upgrade.md)
- [A running node exited while it set its log aside](bug-writer-outlives-its-store.md)
- [A salvage can fill a small disk (open)](bug-salvage-fills-a-small-disk.md)
- [A search for `v-7.1` opened `v-7`](bug-search-dropped-the-generation.md)
- [A second --forbidden dropped the first file](bug-second-file-dropped.md)
- [A second YAML document was passed over](bug-second-yaml-document.md)
- [A second fault was taken for a named one's echo](bug-second-fault-taken-for-an-echo.md)
- [A second link into a router with one address had no verdict](bug-two-links-into-one-address.md)
- [A second start on a full disk exited](bug-second-start-on-a-full-disk.md)
- [A second survivor captured the empty nodes](bug-second-survivor-captures-empty-nodes.md)
- [A segment was cut past its fault when a second fault began](bug-first-router-outvoted.md)
- [A shard was copied from an abandoned history](bug-shard-from-another-history.md)
- [A shard whose last copy was wrecked started afresh, though its log was whole](bug-wrecked-copy-not-rebuilt.md)
- [A sick agent's finding took away a verdict that several agents bore out](bug-sick-agent-took-a-verdict.md)
- [A silence on a border link's old provider hid its page](bug-silence-outlived-its-provider.md)
- [A site that lost every probe looked well](bug-dark-site-looked-well.md)
- [A slow clock backdated a revoked admin's revocation](bug-slow-clock-backdates-a-stray-revocation.md)
- [A slow link made a voter keep the whole log in memory](bug-slow-checkpoint-holds-the-log.md)
- [A slow webhook heard no more ends](bug-slow-webhook-heard-no-ends.md)
- [A span over a limited router is scored as nonexistent](bug-span-over-a-limited-router.md)
- [A spoilt copy kept answering while a replay judged it](bug-spoilt-copy-kept-answering.md)
- [A stale read was taken for an unknown site](bug-stale-read-taken-for-an-unknown-site.md)
- [A start that found damage deleted the entries after it](bug-damage-deletes-later-segments.md)
- [A steady delay on the way to the cluster passes for a slow clock](bug-steady-delay-passes-for-an-offset.md)
- [A stored list stopped inference, or changed its meaning](bug-stored-list-stopped-inference.md)
- [A stream to a peer encoded its whole backlog before it sent a byte](bug-backlog-encoded-at-once.md)
- [A target that died under an outage was taken for one that was always dead](bug-dead-target-after-an-outage.md)
- [A target was named while a way back hurt its neighbours too](bug-target-named-beside-a-way-back.md)
- [A third network behind silence was left out of `asns`](bug-networks-behind-silence.md)
- [A trace that is under a second late leaves probes on the old path (open)](bug-late-trace-within-a-second.md)
- [A trial that moved onto a policer brought its dose proof along](bug-policer-filled-by-a-trial-that-moved.md)
- [A trial waited 30 s for flows that were gone](bug-trial-outlives-its-flows.md)
- [A verdict listed links that the evidence does not bear out](bug-link-that-no-trace-shows.md)
- [A verdict that nothing probed stayed for good, with a false reason](bug-verdict-with-no-end.md)
- [A verdict that was lost from sight took on another fault](bug-lost-verdict-takes-another-fault.md)
- [A vigil waited for a trial that had ended](bug-vigil-waited-for-an-ended-trial.md)
- [A voter that returned after an accepted loss was overwritten, or stopped the cluster](bug-late-voter-not-salvaged.md)
- [A voter with a full disk was counted on](bug-full-voter-counted.md)
- [A way back got a link named, though the siblings suffered too](bug-siblings-suffer-too.md)
- [A wide fault had the impact of one of its parts](bug-impact-of-one-finding.md)
- [A worker and `--listen :PORT`](bug-worker-and-a-node-with-no-address.md)
- [A wrong map cleared the faulty link](bug-branches-joined-as-one-router.md)
- [A wrongly joined address hid a router's limit](bug-joined-address-hid-a-limit.md)
- [After a restart, nothing probed an open verdict's dead flows](bug-restart-hid-the-dead-flows.md)
- [After a restore, the map kept old paths and cleared a dead link](bug-old-paths-after-a-rollback.md)
- [After a rollback and an outage, a dead link was still cleared](bug-cleared-beyond-a-gap.md)
- [After an accepted loss, a new fault took a paged fault's id](bug-ids-reused-after-an-accepted-loss.md)
- [After an outage or a restore, a healthy idle link was named](bug-named-on-old-paths.md)
- [Agents probed forbidden addresses](bug-forbidden-host-still-probed.md)
- [Agents were acknowledged for ever with no plan](bug-acknowledged-with-no-plan.md)
- [Agents with one private address were one agent to the solver](bug-agents-with-one-address.md)
- [Alerts about blindness were ended wrongly, or never](bug-blindness-alerts-rest-on-memory.md)
- [An accepted loss stayed armed](bug-recover-stays-armed.md)
- [An accepted loss took one survivor's fast clock for good](bug-recovery-took-a-fast-clock.md)
- [An address that flows enter from both sides passed for one link](bug-address-entered-from-both-sides.md)
- [An agent did not follow its host to a new address](bug-host-renumbered.md)
- [An agent that started to hide a named fault took its name back](bug-liar-took-a-name-back.md)
- [An import counted what its files share as there already](bug-import-counted-overlap-as-known.md)
- [An import hid a dead fleet](bug-import-hid-a-dead-fleet.md)
- [An import's flows had no bound](bug-import-flows.md)
- [An imported probe made an unwatched link fresh](bug-import-made-a-link-fresh.md)
- [An inherited verdict went after an hour while its fault lasted](bug-inherited-verdict-timed-out.md)
- [An old import changed a live verdict's impact](bug-old-import-in-live-impact.md)
- [An old worker kept a damaged survivor in the cluster that it had left](bug-damaged-survivor-in-its-old-cluster.md)
- [An open verdict could vanish at a handover, or after a crash of the solver](bug-verdict-without-an-heir.md)
- [An outage just after a gap dropped the flows' old paths](bug-outage-drops-old-paths.md)
- [An unrelated page muted an outage of hosts](bug-unrelated-page-muted-hosts.md)
- [An unrelated reroute took a delay for its own](bug-unrelated-reroute-took-a-delay.md)
- [An upgrade cleared a link that was still dead or slow](bug-upgrade-cleared-live-fault.md)
- [An upgrade dropped rows of a stored list](bug-stored-list-lost-its-rows.md)
- [An upgrade forgot which flows were dead](bug-upgrade-forgot-the-dead-flows.md)
- [An upgrade in which agents restart lost a name for good](bug-upgrade-lost-the-direction.md)
- [An upgrade took a true name back after 10 s](bug-inherited-name-taken-back-early.md)
- [An uplink paged twice if its site hosted watched prefixes](bug-uplink-paged-twice-for-its-own-prefixes.md)
- [An uplink was first shown with no traffic](bug-uplink-first-shown-with-no-traffic.md)
- [An uplink's first answer gave it the traffic of all sites](bug-uplink-first-shown-with-all-traffic.md)
- [Any revocation held back an old do-not-probe list](bug-revocation-held-back-a-forbidden-list.md)
- [Atlas and scamper files were refused or misread](bug-other-tools-files.md)
- [Batches within every limit filled a node's memory](bug-batches-fill-memory.md)
- [Between regions a checkpoint came at 1 MB/s](bug-checkpoints-across-regions.md)
- [Clumped loss was cleared on a calm that scarce probes had seen](bug-clumps-missed-by-scarce-probes.md)
- [Cluster time ran ahead](bug-cluster-time-ahead.md)
- [Commands and `audit` stopped at the wrong server](bug-commands-stop-at-one-server.md)
- [Commands went to a revoked node](bug-commands-to-a-revoked-node.md)
- [Copying the state for a checkpoint held up Raft](bug-checkpoint-held-up-raft.md)
- [Credentials never expire, and curl trusts a revoked node](bug-credentials-never-expire.md)
- [Dead flows with no calm past got no verdict](bug-harm-with-no-calm-past.md)
- [Each link's count was not proved at 2M results/s](bug-link-counts-unproved-at-full-load.md)
- [Each stalled reader held its own copy of a list](bug-each-reader-held-a-list.md)
- [Files that had been through a table were refused](bug-numbers-after-a-table.md)
- [Flaps of 3 s in every 15 were cleared in a pause](bug-slow-flaps-cleared-in-a-pause.md)
- [Flaps on a timer were waited for as if they were uneven](bug-regular-flaps-taken-for-uneven.md)
- [Flaps that slowed down were cleared while they lasted](bug-flaps-that-slow-were-cleared.md)
- [Flows that moved onto a dead branch got its healthy sibling named](bug-flows-on-a-dead-branch.md)
- [Flows that work cleared a link that drops other flows](bug-survivors-cleared-dead-flows.md)
- [Flows the other way cleared a link](bug-link-cleared-by-flows-the-other-way.md)
- [Flows were forgotten over a pause](bug-flows-forgotten-over-a-pause.md)
- [Flows with other faults outweighed those that cleared a link](bug-other-faults-outweighed-well-flows.md)
- [Four faults in what pages](bug-pages-that-stay-wrong.md)
- [Gateways with one private address were one router to the solver](bug-gateways-with-one-address.md)
- [Half of all prefixes died at once, and nothing paged](bug-hosts-that-fail-together.md)
- [Harm with no name dated another fault, and held it open](bug-unnamed-harm-dated-and-held-another-fault.md)
- [Heavy loss passes for a limit on probes](bug-heavy-loss-passes-for-a-limit.md)
- [Less harm, or a pause in it, passed for a repair](bug-pause-taken-for-a-repair.md)
- [Light loss in short clumps was cleared between them](bug-clumped-loss-cleared.md)
- [Link totals went to the wrong link after a short outage with a reroute](bug-totals-after-a-short-outage.md)
- [Lists: a mask under "Subnet", a row that starts with #N/A, and a site column](bug-cells-taken-by-their-header.md)
- [Long lists, and lists in a row, stalled the cluster](bug-long-and-repeated-lists.md)
- [Loss inside a router got its next link named](bug-loss-inside-a-router.md)
- [Loss soon after an agent replaced its flows got no verdict](bug-loss-after-new-flows.md)
- [Loss that eased to a little on some flows was cleared](bug-light-loss-on-some-flows-cleared.md)
- [Loss that narrowed to a tenth of a link's flows was cleared](bug-loss-narrowed-to-few-flows.md)
- [Lost quorums, clones and lying agents can bend a verdict](bug-verdicts-bent-by-rare-causes.md)
- [Lost replies pulled a claim before the fault](bug-claim-ends-inside-a-tunnel.md)
- [Named 60% loss loses its name when it halves](bug-name-lost-as-loss-halved.md)
- [No leader when only a worker holds its own promotion](bug-only-a-worker-holds-its-promotion.md)
- [Old workers kept new nodes from a lone survivor](bug-force-alone-with-workers.md)
- [Older batches hid a gap, and an agent that never restates was doubted only once](bug-gaps-hidden-by-older-batches.md)
- [One agent named a way back, or took a name away](bug-one-agent-bent-a-verdict.md)
- [One Atlas file made an idle log grow 70 times as fast](bug-imported-sites.md)
- [One fault hid or ended another](bug-one-fault-hides-another.md)
- [One fault pages twice if all replies from some prefixes cross it](bug-one-fault-pages-twice.md)
- [One slow clock erased the raw evidence on every node](bug-slow-clock-erases-raw-evidence.md)
- [One trial's look read another's finding while that was being changed](bug-looks-raced.md)
- [One unlucky swing took heavy loss for a limit](bug-heavy-loss-taken-for-a-limit.md)
- [One upload, or stalled watchers, shut out agents](bug-one-client-takes-all.md)
- [One-way routes were taken for a tunnel](bug-one-way-routes-taken-for-a-tunnel.md)
- [Open bugs that had no test, and tests that had become loose](open-bugs-that-had-no-test.md)
- [Outages were learnt as limits](bug-outage-learnt-as-limit.md)
- [Pages stayed green without evidence](bug-green-without-evidence.md)
- [Paths that nothing probed were healthy](bug-paths-healthy-when-stale.md)
- [Prefixes behind a silent router's other ways out read healthy](bug-other-ways-out-of-a-silent-router.md)
- [Probes around a reroute were counted on the wrong links](bug-link-totals-around-a-reroute.md)
- [Probes left by the wrong uplink](bug-two-uplinks.md)
- [Promised times were missed under load](bug-promised-times-missed.md)
- [Readers of links throttled each other, and every look-up](bug-link-reads-throttled.md)
- [Reading the log could stop short](bug-log-read-stops-short.md)
- [Removals that were asked together dropped the last copies](bug-removals-asked-together.md)
- [Replacing a voter with a full disk hung](bug-replacing-a-full-voter-hung.md)
- [Restored voters waited for an election for ever](bug-later-membership-after-the-roll-call.md)
- [Results that overtook their flows' definitions were left out of links' totals](bug-overtaken-definitions.md)
- [Results were left out of links' totals if their definition came over a minute later](bug-definition-in-a-long-backlog.md)
- [Salvage dropped a retirement in `.aside` files](bug-salvage-drops-a-retirement-set-aside.md)
- [Salvage dropped imported records](bug-salvage-drops-imported-records.md)
- [Salvage dropped the lists and retirements beyond damage](bug-salvage-stopped-at-damage.md)
- [Salvage from a history whose time was ahead throttled its agents](bug-salvage-throttles-agents.md)
- [Salvage set a list that had been refused](bug-salvage-sets-a-refused-list.md)
- [Searches missed incidents](bug-search-misses-incidents.md)
- [Two suspected regressions were old bugs](bug-two-suspected-regressions.md)
- [Senders that take no plans got no name, or a way back's](bug-senders-that-take-no-plans.md)
- [Siblings that crossed the fault made it a way back](bug-siblings-that-cross-the-fault.md)
- [Sites and agents' names had no limit](bug-names-without-a-limit.md)
- [Sites that 14f837d retired came back in a salvage](bug-old-retirements-undone-by-salvage.md)
- [A repaired delay stayed `drained`, for a shift from an earlier drain](bug-old-shift-kept-a-delay-drained.md)
- [Six outside networks each got a false claim](bug-false-claims-on-outside-workloads.md)
- [Sound agents were called clones after a long outage](bug-sound-agents-called-clones.md)
- [Swapping each disk in turn lost raw evidence](bug-swapping-disks-loses-raw-evidence.md)
- [Targets and AS lists were misread, and ordinary ones refused](bug-lists-misread.md)
- [The agent overwrote the operator's do-not-probe file](bug-agent-overwrites-own-list.md)
- [The checker took a limited host's verdict for a link fault's](bug-limited-host-tied-to-a-link-fault.md)
- [The closed loop fell under its floor](bug-closed-loop-under-its-floor.md)
- [The cluster falls behind at Kestrel load](bug-falls-behind-at-full-load.md)
- [The do-not-probe list was read as less than it said](bug-forbidden-list-read-as-less.md)
- [The end of an outage passed for a limit that follows the load](bug-flaps-learnt-as-a-limit.md)
- [The fault checker forgot what a verdict was about over an outage](bug-checker-forgot-a-verdict-over-an-outage.md)
- [The graph and the ticket marked a healthy link](bug-healthy-link-marked.md)
- [The healthy one of two parallel links was named](bug-parallel-link-named.md)
- [The ids of imported records had no bound](bug-imported-ids-unbounded.md)
- [The link into a router was named for a fault on its link out](bug-link-into-a-hub.md)
- [The links after a flapping one were named](bug-link-after-a-flapping-one.md)
- [The links after a lossy router were named](bug-router-before-silence.md)
- [The manual contradicted itself](bug-manual-contradicted-itself.md)
- [The model of flows traced slow links as quick](bug-model-traces-without-delay.md)
- [The note of the time had no checksum](bug-uptime-note-had-no-checksum.md)
- [The replies that cross two named faults paged](bug-echo-of-two-faults-paged.md)
- [The resolver of aliases was quadratic, and `analyze` ran it every second](bug-wide-routers.md)
- [The rest of a damaged file was not set aside](bug-rest-of-a-damaged-file.md)
- [The scrub passed a node whose checkpoints were gone](bug-scrub-misses-a-lost-checkpoint.md)
- [The search of a prefix never went back to a host that had been down](bug-search-never-went-back.md)
- [The solver's twins differed with many faults open](bug-twins-differed-at-kestrel-size.md)
- [The verdict on a site's only agent went while it lost 90%](bug-only-agent-loses-most-probes.md)
- [The wait for another burst cost a verdict its name, or its end](bug-wait-for-another-burst.md)
- [The wrong network was called](bug-wrong-network-called.md)
- [Three messages misled an operator](bug-messages-that-mislead.md)
- [Three ways for a page or its end never to go out](bug-one-alert-blocks-the-rest.md)
- [Tickets and pages left things out, or contradicted themselves](bug-tickets-and-lists-mislead.md)
- [Twelve dead hosts of forty paged nobody](bug-suspected-hosts-not-counted.md)
- [Two agents could answer each other for ever](bug-bench-run-never-ends.md)
- [Two ways in which a verdict on light loss lost its harm](bug-verdict-lost-its-own-harm.md)
- [Under overload `/metrics` gave no answer, and agents stayed on a slow node](bug-slow-node-and-silent-metrics.md)
- [Verdicts were cleared with no proof of repair](bug-cleared-without-proof.md)
- [Weights whose sum overflows made every fault small](bug-weights-whose-sum-overflows.md)
- [What is left of a loss was misjudged beside another fault](bug-remnants-beside-other-faults.md)
- [What the false claims on fresh seeds were](bug-false-claims-on-fresh-seeds.md)
- [What the last checks found in link totals, salvage and impact](bug-last-checks-of-totals-and-salvage.md)
- [What was left of a loss passed for another fault's echo](bug-remnant-passed-for-an-echo.md)
- [Where routers hash alike, a bad branch back convicts a healthy one out](bug-routers-that-hash-alike.md)
- [With `ip_nonlocal_bind`, an agent never followed a lost address](bug-lost-address-under-nonlocal-bind.md)
- [With one voter down, cluster time followed a drifting clock](bug-drifting-clock-took-cluster-time.md)
- [With weights by site, a restored solver differed from its twin](bug-restore-dealt-site-weights-again.md)
- [Workers with full disks kept shards that they could not speak for](bug-full-workers.md)
- [Wrong answers about ways back](bug-ways-back-named-wrongly.md)
- [Wrong clocks and last copies in recovery](bug-clocks-in-recovery.md)
- [`analyze` is slow on traces that are far apart](bug-sparse-traces-are-slow.md)
- [`audit` failed on a sound node that was short of disk](bug-audit-on-a-short-disk.md)
- [`audit` failed on a sound node](bug-audit-deadline.md)
- [`cluster remove` waited in silence for a failed salvage](bug-remove-waits-for-a-failed-salvage.md)
- [`cluster replace` took a voter's vote](bug-replace-demotes-a-voter.md)
- [`drain` called an unsafe node safe](bug-drain-calls-unsafe-node-safe.md)
- [`drain` let the last copy go](bug-drain-lets-the-last-copy-go.md)
- [`import` ignored its patience at the start](bug-import-patience.md)
- [`lab chaos` did not fail on a false all-clear](bug-chaos-ignored-all-clears.md)
- [`lab chaos` took a slow read for a verdict's end](bug-overtaken-read-taken-for-an-all-clear.md)
- [`lab router` held back every agent after `lab agents` was killed](bug-lab-router-waits-for-killed-agents.md)
- [`no_quorum` came over 2 s after a call that was slow to connect](bug-refusal-after-a-slow-connect.md)
- [Wrong names from an address or a hole](bug-addresses-taken-for-links.md)
- [An egress was advised for prefixes that it never reached](bug-advice-into-a-black-hole.md)
- [An alert kept a provider that its verdict had dropped](bug-alert-keeps-a-dropped-provider.md)
- [A running node's `--asn-file` undid a later list](bug-as-file-undid-a-later-list.md)
- [The targets of blind agents went unwatched](bug-blind-agents-kept-their-targets.md)
- [A fault that outlasted `close` got no new verdict](bug-closed-fault-never-came-back.md)
- [A confirmed close turned into `cleared`](bug-closed-verdict-turned-cleared.md)
- [Coverage dropped a drained link, and history kept an old figure](bug-coverage-drops-a-drained-link.md)
- [A date without dashes was in 1970](bug-date-without-dashes.md)
- [A dead link on one of two branches had no direction](bug-dead-branch-had-no-direction.md)
- [Each of many dead hosts claimed the others' traffic](bug-dead-hosts-share.md)
- [A dead link paged twice](bug-dead-link-paged-twice.md)
- [A link cleared when its light loss ended, while some of its flows were still dead](bug-dead-member-cleared-with-other-loss.md)
- [A delay that began in an outage was dated late](bug-delay-in-an-outage-dated-late.md)
- [A fault's dose test stood for a policer's loss](bug-dose-proof-lent-to-a-policer.md)
- [Downtime resolved an unconfirmed page](bug-downtime-resolves-an-unconfirmed-page.md)
- [A drag across a chart reached no page](bug-drag-reached-no-page.md)
- [A drain on a timetable overtook the link's name](bug-drain-overtook-the-name.md)
- [A drain changed a verdict's provider](bug-drain-changed-the-provider.md)
- [Two kinds of drain passed for repairs](bug-drains-that-few-traces-show.md)
- [Drains passed for repairs where no single witness showed them](bug-drains-that-no-witness-showed.md)
- [A drained dead link's verdict moved to a sibling that died](bug-drained-verdict-moved-to-a-sibling.md)
- [A dead member was cleared when lighter loss with no name ended](bug-dead-member-cleared-with-unnamed-loss.md)
- [A verdict reopened with only its old witnesses](bug-reopened-with-old-witnesses.md)
- [Heavy loss on a few flows was cleared as it eased](bug-few-sufferers-diluted.md)
- [A fresh solver forgot a closed verdict's witnesses](bug-fresh-solver-forgot-a-successor.md)
- [Renaming every site made a dead link healthy](bug-renamed-sites-ended-a-verdict.md)
- [A dual-stack link paged twice](bug-dual-stack-link-paged-twice.md)
- [Closing one of two live faults raised a storm](bug-close-raised-a-storm.md)
- [A verdict's loss was wrong for bursts, after a repair, and after agents stopped](bug-loss-of-bursts-and-repairs.md)
- [An echo paged once its spared flows were outvoted](bug-outvoted-agent-redated-an-echo.md)
- [Unnamed harm pages again as other sites suffer](bug-unnamed-harm-pages-again.md)
- [A network's series showed no loss for a fault that followed a heavier one](bug-earlier-harm-is-the-baseline.md)
- [A delay that eased to under a tenth was cleared](bug-eased-delay-was-cleared.md)
- [Loss that eased lost its name, since it was weighed with the heavier loss](bug-eased-loss-was-weighed-with-the-heavier.md)
- [An empty history ruled out too much](bug-empty-history-rules-out-too-much.md)
- [Expired credentials were obeyed where no clock had judged them](bug-expired-credentials.md)
- [A restarted node never ended its warning of expiry](bug-expiry-alert-outlives-a-restart.md)
- [`recover` said that it had failed after it had accepted the loss](bug-failed-recover-had-taken-effect.md)
- [A host that failed over paged as total loss](bug-failover-probed-from-the-dead-address.md)
- [A filter on the probe port paged as total loss for good](bug-filter-on-the-probe-port.md)
- [A probe port that was closed during a fault kept its verdict up](bug-port-closed-during-a-fault.md)
- [A closed probe port cleared a dead bundle member](bug-closed-port-cleared-a-dead-member.md)
- [A filtered probe port paged for minutes where routers ration their replies](bug-filter-among-rationed-routers.md)
- [A SYN proxy kept a dead host healthy](bug-syn-proxy-hid-a-dead-host.md)
- [A site behind a source filter said that it could borrow](bug-filtered-site-said-it-could-borrow.md)
- [A first import said that records were there already](bug-first-import-finds-its-own-records.md)
- [Some agents went on probing forbidden addresses](bug-forbidden-list-came-late.md)
- [An upgrade from b632c0dd threw away every site shard](bug-formats-changed-under-released-numbers.md)
- [A flow's fourth move hid its hops](bug-fourth-move-hides-a-hop.md)
- [A provider in a hidden tunnel left no doubt in the answer](bug-hidden-provider-left-no-doubt.md)
- [A follower of the history never heard of a close](bug-history-after-missed-a-close.md)
- [Series counted probes twice once the log had gone back](bug-history-ahead-of-the-log.md)
- [Hop counts let a firewall pass for its targets, and a host for a firewall](bug-hop-counts-taken-for-identity.md)
- [An idle bridge's address ended all one-way flows](bug-idle-bridge-ended-one-way-flows.md)
- [Jitter put losses in the wrong direction](bug-jitter-turns-a-loss-round.md)
- [Kept flows ignored a raised `--full-share`](bug-kept-flows-ignore-a-raised-share.md)
- [IPv6 that came after the start was never probed](bug-late-ipv6-never-probed.md)
- [Route changes whose traces came late were never listed](bug-late-route-changes.md)
- [A comment in a stored do-not-probe list stopped all probing](bug-a-comment-forbade-the-targets.md)
- [A site column that matched no agent ended all paging](bug-site-column-ended-paging.md)
- [Names and weights were cut in the wrong place](bug-cells-cut-in-the-wrong-place.md)
- [Salvage listed a retired agent again](bug-salvage-listed-a-retired-agent.md)
- [Windows that were added at once were refused](bug-windows-added-at-once.md)
- [A prefix across a named link read healthy after one slow survey](bug-late-survey-leaves-a-prefix-healthy.md)
- [A later fault elsewhere passed for an echo](bug-later-fault-taken-for-an-echo.md)
- [A named 3% link hid another 3% behind it](bug-light-loss-hidden-by-as-much.md)
- [A named fault's echo hid lighter loss](bug-outage-hid-lighter-loss.md)
- [Heavy loss was capped as a limit, and had no verdict](bug-level-loss-capped-as-a-limit.md)
- [A name stayed a segment, since the router in it was asked too seldom](bug-router-asked-too-seldom.md)
- [A name for light loss outlasted its repair, beside later faults](bug-light-name-outlasted-its-direction.md)
- [Unnamed loss on light prefixes paged](bug-light-prefixes-page.md)
- [A named link read healthy, or unprobed, by other addresses of its routers](bug-link-by-other-addresses.md)
- [A link, AS or site read healthy on other sites' evidence](bug-link-healthy-on-other-sites-evidence.md)
- [A link's window muted the link before it, and missed a link across an exchange](bug-link-window-takes-another-link.md)
- [An incident and its ticket gave different sites](bug-list-and-ticket-disagree.md)
- [Prefixes beside a long ECMP branch read healthy](bug-long-ecmp-branch.md)
- [A list of 4,000,000 targets stopped the watermark](bug-long-list-stops-the-watermark.md)
- [A harmless longer way back stayed critical](bug-longer-way-back-stayed-critical.md)
- [Losses that came before a flow's answers vanished](bug-losses-before-the-first-answer.md)
- [A second fault's verdict was merged into one that did not cover it](bug-merged-into-another-fault.md)
- [A verdict on several faults was merged into a name that listed none of them](bug-merged-into-a-claim-beside-it.md)
- [Two more merges ended a verdict whose fault went on](bug-merged-by-a-guess.md)
- [A few timely stand-ins cleared a delay](bug-timely-stand-ins-cleared-a-delay.md)
- [A trace from just before a delay cleared the slow link](bug-trace-from-before-a-delay.md)
- [A dead link vouched for a policer's loss](bug-dead-link-vouched-for-a-policer.md)
- [A dead member was cleared if lighter loss had ended before its verdict opened](bug-dead-member-beside-paused-loss.md)
- [A delay that came back took the date of its last spell, and got no verdict](bug-returning-delay-took-its-old-date.md)
- [Light loss that passed to other flows was cleared on even odds](bug-passing-loss-cleared-on-even-odds.md)
- [Heavy loss was tested again and again, and never shown](bug-heavy-loss-never-shown.md)
- [A host that turns lossy as a long fault ends gets no verdict](bug-host-lossy-after-a-fault.md)
- [An MTU hole hid a dead link behind it](bug-mtu-hole-hid-a-dead-link.md)
- [A list of names put a router's name on its neighbour](bug-names-on-the-wrong-address.md)
- [Flows that had survived cleared a fault that kills some flows](bug-new-flows-cleared-a-dead-member.md)
- [A new list of targets changed a prefix's past](bug-new-list-rewrote-a-prefixs-past.md)
- [A new start's first probes stayed on the old path](bug-new-start-loses-its-journal.md)
- [A rightly named incident left its report when another provider failed as it was repaired](bug-next-fault-erases-an-incident.md)
- [An older file stopped the watermark](bug-older-file-stops-the-watermark.md)
- [One wrong hop put three sites' traffic on a fault's list](bug-one-wrong-hop-makes-a-branch.md)
- [`replace` and `drain` let go of the only whole history](bug-only-history-let-go.md)
- [Options were dropped or misread in silence](bug-options-misread-in-silence.md)
- [One direction's probes made the other read Healthy](bug-other-direction-vouches.md)
- [Unlisting one host ended an outage's page](bug-outage-loses-its-page.md)
- [The package lacked the changelog](bug-package-lacks-changelog.md)
- [Pages pointed at the innocent](bug-pages-point-at-the-innocent.md)
- [A policer hid a real fault behind it](bug-policer-hid-a-fault.md)
- [Probes left by another way than traffic](bug-probes-leave-by-another-way.md)
- [Probes counted on links that they never crossed](bug-probes-on-links-never-crossed.md)
- [A router that rations "too big" got its link named](bug-rationed-too-big.md)
- [`recover` revived a cluster beside its forced survivor](bug-recover-beside-a-forced-survivor.md)
- [Remote write never sent the last minute before an outage](bug-remote-write-skips-a-minute.md)
- [A renamed agent's old batches held up its backlog](bug-renamed-agents-backlog.md)
- [Prefixes whose replies cross a named link read healthy](bug-replies-across-a-named-link.md)
- [A provider's report judged a whole incident by its last version](bug-report-went-by-the-last-version.md)
- [A firewall's resets of padded SYNs counted as answers](bug-resets-of-padded-syns.md)
- [A restart waited for a voter that had been removed](bug-restart-waits-for-a-removed-voter.md)
- [A path restated under a new clock took earlier probes](bug-restated-path-under-a-new-clock.md)
- [A restless flow's probes were on no branch, and not unplaced](bug-restless-flow-is-not-unplaced.md)
- [Retirement was guessed, both ways wrongly](bug-retirement-was-guessed.md)
- [A voter that returned after an accepted loss erased the only history](bug-returning-voter-erased-history.md)
- [One rotten bit hid an hour of series, and `audit` passed](bug-rot-hides-history.md)
- [The network read `healthy` while a host had an open verdict](bug-network-healthy-beside-a-failed-host.md)
- [A chunk that started like a saved one was confirmed and dropped](bug-chunk-that-starts-alike.md)
- [A column `site_id` was taken for the site beside one called `site`](bug-site-id-beat-the-site.md)
- [Disks that were all short could not be swapped](bug-short-disks-could-not-be-swapped.md)
- [Damaged history stayed damaged beside healthy voters](bug-damage-that-could-not-be-dropped.md)
- [History that one node had let go passed for whole](bug-short-keep-passed-for-whole.md)
- [A link's maintenance window held only one version of IP](bug-window-held-one-version-of-ip.md)
- [Remote write sent an outage's minutes without their backlog](bug-remote-write-omitted-a-backlog.md)
- [A shorter `--keep-history` made no room on a disk that the history had filled](bug-shorter-keep-made-no-room.md)
- [An hour that two histories shared had only its larger part](bug-two-histories-in-one-step.md)
- [A link's window muted a fault on the next link](bug-window-muted-the-next-link.md)
- [An IPv6 ticket lacked the flow label](bug-ticket-lacked-the-flow-label.md)
- [An upgrade from c4e8eda cleared a lasting delay, and misdated incidents](bug-first-releases-delay-cleared.md)
- [Why a series can be far above the totals of its links](series-against-totals.md)
- [Damage in a stray log lost an agent's retirement](bug-damage-lost-an-agents-retirement.md)
- [A later fault erased what an incident had hurt](bug-later-fault-erased-a-list.md)
- [A whole list lacked the traffic of its last seconds](bug-list-lacked-the-last-seconds.md)
- [Rot in `HISTORY` killed its node at each start](bug-rotten-history-killed-its-node.md)
- [A do-not-probe row with a dash after its ticket was probed](bug-ticket-and-dash.md)
- [A ticket hid the mask of a do-not-probe row](bug-ticket-before-a-mask.md)
- [A route that flaps into a black hole](bug-route-flapping-into-a-black-hole.md)
- [An agent that restarted with no IPv4 route did not say so](bug-route-lost-before-a-restart.md)
- [A router's ticket listed healthy links, and too high a range](bug-routers-ticket.md)
- [Scoring a Kestrel run took minutes, and ignored an interrupt](bug-scoring-took-minutes.md)
- [A second delay took over a lasting one's verdict](bug-second-delay-took-a-verdict.md)
- [A drained link paged when its first window ended, inside a second](bug-second-window-pages-for-a-drained-link.md)
- [Series lacked the losses that came before a flow's answers](bug-series-lack-early-losses.md)
- [A shared page resolved as "Over", though a fault under it was only drained](bug-shared-page-resolves-for-a-drained-fault.md)
- [Flows shrank and still counted as large](bug-shrunk-flows-counted-as-large.md)
- [A site's window muted a named link in a provider's network](bug-site-window-mutes-transit.md)
- [A slow clock left an early batch's probes unplaced](bug-slow-clock-unplaces-an-early-batch.md)
- [A provider's silent router between two sites was put down to their own network](bug-silent-provider-between-two-sites.md)
- [One test of whether the evidence justifies a place, which is not in the product](one-test-for-a-place.md)
- [Wrong and missing names that had no test](bug-names-with-no-test.md)
- [A router's verdict listed other links, and its name came and went](bug-routers-name-came-and-went.md)
- [A policer that trials had filled was named](bug-policer-filled-by-trials-was-named.md)
- [Lucky flows cleared every place but the one that they also crossed](bug-lucky-flows-cleared-all-but-one-place.md)
- [Harm that was scattered over a router's addresses cleared the faulty link](bug-scattered-harm-cleared-the-faulty-link.md)
- [A name on few flows outlasted its repair](bug-name-on-few-flows-outlasted-its-repair.md)
- [A name was narrowed to a healthy link on nine probes](bug-name-narrowed-on-half-a-second.md)
- [A router's own delay got a healthy link named](bug-slow-router-misplaced-a-delay.md)
- [Three pages said what was not so](bug-small-untruths-on-pages.md)
- [A report gave a spell the evidence of a later one](bug-spell-gets-anothers-evidence.md)
- [A stopped agent made other sites lossy](bug-stopped-reflector-made-loss.md)
- [Two kinds of row were misread in silence](bug-ticket-rows-and-thousands-commas.md)
- [A timer closed a lasting delay on a way back](bug-timer-closed-a-lasting-delay.md)
- [A whole list lacked traffic that had left the fault before anyone looked](bug-traffic-leaves-before-the-survey.md)
- [A link in transit kept a site from before its name, and paged again](bug-transit-link-kept-a-site.md)
- [An unmarked backlog could look fresh](bug-unmarked-backlog-looks-fresh.md)
- [A site and a prefix read healthy together, though nothing measured the pair](bug-unmeasured-pair-reads-healthy.md)
- [A restart during an outage lost a reroute](bug-unproved-batches-lose-a-reroute.md)
- [`verdicts --watch` kept showing the old provider](bug-watch-keeps-the-old-provider.md)
- [Watchers of an AS stalled a node](bug-watchers-of-an-as-stall-a-node.md)
- [A fault on a site's only way in lost its share of traffic](bug-way-in-loses-its-share.md)
- [A way in read dead and `refuted` when its site's agents stopped](bug-way-in-read-dead-as-agents-stopped.md)
- [A weight of `########` and a column of lengths were passed over](bug-weights-and-lengths-passed-over.md)
- [The seven limits, checked](seven-limits-checked.md)
- [A checkpoint decided a dispute for the spoilt copy](bug-checkpoint-decides-for-a-spoilt-copy.md)
- [A close read `healthy` until the next cut](bug-close-moved-the-watermark-past-itself.md)
- [Closing a delay hid the next one](bug-close-of-a-delay-hid-the-next.md)
- [A dead egress put the good one astray](bug-dead-egress-fell-through.md)
- [An expected failure accepted any error](bug-expected-failures-took-any-error.md)
- [A flow that died elsewhere kept a repaired link named](bug-flow-dead-elsewhere-kept-a-name.md)
- [An MTU hole that was mended by "too big" never cleared](bug-hole-mended-by-too-big-stayed-open.md)
- [Setting a long list came near the caller's timeout](bug-long-list-nears-the-timeout.md)
- [A tunnel under a verdict hid a hole on its router's other links](bug-old-tunnel-hid-a-new-hole.md)
- [A shorter route made a host pass for a firewall](bug-shorter-route-made-a-host-a-firewall.md)
- [A closed verdict lent its date and place to a later fault](bug-successor-took-a-later-fault.md)
- [A tunnel that stopped saying "too big" was never found](bug-tunnel-that-became-a-hole.md)
- [Two `onlink` gateways on one device counted as one uplink](bug-onlink-gateways.md)
- [Holes at rationed routers held up a name for a minute or more](bug-rationed-routers-held-up-a-name.md)
- [A branch had no name where its siblings passed for one router](bug-siblings-joined-as-one-router.md)
- [IPv6 prefixes were moved on an IPv4 link's list](bug-ipv6-moved-on-an-ipv4-list.md)
- [A segment's list went wrong once its traffic had been moved](bug-moved-traffic-left-a-list.md)
- [Steering IPv4 held up the name of the same link in IPv6](bug-other-versions-move-held-up-a-name.md)
- [A first name erased what an unnamed spell had hurt](bug-first-name-erased-an-unnamed-spell.md)
- [A firewall passed for the host once its way back changed](bug-firewall-with-a-new-way-back.md)
- [Two agents under one name took the plan from each other](bug-two-agents-under-one-name.md)
- [The agent's open bugs, and why they are open](what-the-agent-cannot-tell.md)
- [A refused STAMP probe took another probe out of the counts](bug-stamp-checksum-taken-for-an-id.md)
- [Three firewalls passed every challenge](bug-firewalls-that-passed-a-challenge.md)
- [Branches of unequal length made loss on a healthy network](bug-uneven-branches-made-a-host-a-firewall.md)
- [Changed tests, checked](changed-tests-checked.md)
- [Why `TestPromisesOnLoopback` can fail](loopback-promises-on-a-starved-machine.md)
- [A new cluster answered a read while it still needed every voter](bug-read-before-the-founding.md)
- [`audit` did not say which file had rotted](bug-audit-did-not-name-the-history.md)
- [A link's window did not hold that link when it went down](bug-window-and-a-dead-link.md)
- [Advice moved traffic to a way that lost ten times more](bug-advice-to-a-worse-way.md)
- [A link that was given by its two ends had no history](bug-no-history-by-two-ends.md)
- [`credential issue` no longer took its name from a config file](bug-credential-ignored-its-config.md)
- [A report charged time that nobody watched](bug-report-charged-unseen-time.md)
- [A provider's report gave twice the true loss](bug-report-took-a-rough-measure-for-the-worst.md)
- [An alert said that a fault was over while it was back](bug-cleared-while-back-in-a-window.md)
- [A route change gave an AS path that never existed](bug-route-change-from-a-stub.md)
- [An MTU hole was charged with another network's loss](bug-mtu-hole-charged-with-anothers-loss.md)
- [A name kept the date of other harm, and a flap with no name came back under a new id](bug-name-kept-another-harms-date.md)
- [A stuck shard waited for a copy that never loaded](bug-stuck-shard-waited-for-a-loading-copy.md)
- [A leader whose disk was short sent no series](bug-short-leader-sent-no-series.md)
- [A rule against SYNs with no MSS paged as total loss](bug-syns-had-no-mss.md)
- [A live host that turned its firewall on was named](bug-host-that-starts-to-refuse.md)
- [An agent on a router answered for other agents](bug-agent-on-a-router-answered-for-others.md)
- [A repaired outage read 100% while a lighter fault kept it from being cleared](bug-covered-outage-kept-its-loss.md)
- [Heavy loss on a few flows was cleared as it eased](bug-heavy-loss-on-few-flows-cleared-as-it-eased.md)
- [A repaired link stayed open, since its hop's replies met a lossy way back too](bug-hops-replies-kept-a-repaired-link-open.md)
- [A report charged planned work if its window was added late](bug-late-window-was-not-planned.md)
- [A comma in a ticket's cell hid the cells after it](bug-comma-in-a-ticket-cell.md)
- [A firewall that reset all TCP left its hosts healthy](bug-firewall-resets-all-tcp.md)
- [The verdict on a firewall outlasted its removal](bug-firewall-verdict-outlasted-it.md)
- [A probe port that is closed on one branch pages for good](bug-probe-port-closed-on-one-branch.md)
- [A host that only refuses died with no verdict](bug-refusing-host-died-unseen.md)
- [Hosts that refuse ten probes a second show loss](bug-hosts-that-refuse-ten-a-second.md)
- [The last outside record](last-outside-record.md)
- [Probes across a hole were missing from links' totals, and not unplaced](bug-totals-lacked-probes-across-holes.md)
- [Alternatives through a silent router were called clear](bug-advice-through-a-silent-router.md)
- [With all disks short, `drain` let the last holder of the history go](bug-drain-let-the-last-short-history-go.md)
- [A do-not-probe row was dropped if its ticket had a # inside](bug-forbidden-row-cut-off-by-its-ticket.md)
- [Another site's agent with the same private address hid a witness's heir](bug-heir-hidden-by-another-site.md)
- [A whole list lacked a site whose evidence came after the last survey](bug-late-evidence-missed-a-whole-list.md)
- [Remote write sent nothing while leaders kept restarting](bug-remote-write-waited-for-each-leader.md)
- [A report took a window's edges from when its verdict changed](bug-report-ignored-a-windows-edges.md)
- [Rescues could move a stuck shard for ever](bug-rescues-outran-a-slow-copy.md)
- [A node with a short disk served no history, even of times that it had whole](bug-short-disk-served-no-past.md)
- [A slow disk served series that went back](bug-slow-disk-served-series-that-went-back.md)
- [Thirteen tests failed on a nearly full disk](bug-tests-on-a-nearly-full-disk.md)
- [A window that was added after its verdict had ended excused no minutes](bug-window-after-the-end-excused-nothing.md)
- [Remote write sent an outage's minutes as soon as one site was heard](bug-remote-write-sent-before-most-sites-were-back.md)
- [A mistyped window, removed at once, excused past faults for good](bug-removed-window-excused-for-good.md)
- [A verdict outlasts a firewall that drops the probe port and resets other TCP](bug-firewall-drops-one-port-and-resets-the-rest.md)
- [`drain` and `remove` can still let some history go](bug-gaps-in-drain.md)
- [An MTU hole's verdict cannot clear after a change of probe port](bug-mtu-hole-outlasts-a-change-of-port.md)
- [One of several last routers resets all TCP, and its hosts read healthy](bug-one-of-several-last-routers-resets.md)
- [A node gave up a checkpoint for its own stall](bug-own-stall-ended-a-fetch.md)
- [A node with a short disk serves no history after a restart](bug-short-disk-serves-no-history-after-a-restart.md)
- [A verdict outlasts a branch's firewall that opens all but the probe port](bug-verdict-outlasts-a-branchs-firewall.md)
- [Ways of very different lengths make false loss](bug-ways-of-different-lengths-make-loss.md)
- [A firewall's resets passed for a shorter way back, or for an open port](bug-resets-passed-for-a-shorter-way-back.md)
- [A first batch was taken for a missing one](bug-first-batch-taken-for-missing.md)
- [A restored solver watched an echo that its twin refused](bug-restored-solver-watched-an-echo.md)
- [A steady 3% loss was shown as 14%](bug-bad-second-taken-for-a-burst.md)
