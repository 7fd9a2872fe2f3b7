# Bugs

Each gives who found it, how it showed, its cause, the fix, the test and the cost. The manual lists those that are [still open](../../docs/known-issues.md).

- [A question that was given up raced with a test](abandoned-question-raced-with-a-test.md)
- [The replies into a site got a page of their own](echo-into-a-site-paged.md)
- [A day later, a provider's report dropped harm that it had charged](aged-report-dropped-harm.md)
- [A site read healthy while its refused flows lost everything](site-with-refused-flows-read-healthy.md)
- [Loss that eased under a hush was cleared](eased-loss-cleared-after-a-hush.md)
- [A hush hid the next fault on its flows](hush-hid-later-loss.md)
- [An agent stayed with a cut-off node behind a load balancer](agent-stayed-behind-a-load-balancer.md)
- [A repaired fault's alert went back to the sample](alert-went-back-to-the-sample.md)
- [An audit was refused for one that was called off](audit-was-refused-for-one-that-had-ended.md)
- [A checkpoint gave up for its own pauses](checkpoint-gave-up-for-its-own-pauses.md)
- [A restart during a large import lost history for good](checkpoint-passed-unwritten-history.md)
- [A verdict was cleared as its harm passed to another](cleared-as-its-harm-was-handed-over.md)
- [A close just before a handover hid its fault](close-before-handover-hid-a-fault.md)
- [A delay was cleared while a third of its witnesses were late](delay-cleared-by-a-bare-majority.md)
- [A large fault passed for the echo of one that could not cause it](echo-of-a-fault-that-cannot-cause-it.md)
- [The list of exchanges ignored its header](exchanges-header-was-ignored.md)
- [The first fixes to `steer` and `feed` left gaps](first-fixes-to-steer-and-feed-left-gaps.md)
- [A full disk kept an agent idle, and its lost batches were logged as spooled](full-disk-idled-an-agent-and-hid-losses.md)
- [Each handover counted as proof of a name](handover-renewed-names.md)
- [The host's own connections read as loss](hosts-connections-took-the-probes-ports.md)
- [A first request that came 2 s late failed a test of sites](late-first-request-failed-a-test.md)
- [Moving traffic off a lossy uplink withdraws its name](name-lost-once-traffic-left.md) (open)
- [A name outlasted its repair beside loss on a way back](name-outlasted-its-repair-beside-a-way-back.md)
- [A paused agent makes other sites lossy (open)](paused-agent-makes-loss.md)
- [`recover` beside a voter that keeps crashing, or whose disk hangs](recover-beside-a-crashing-or-hung-voter.md)
- [A refuted name paged for good](refuted-name-paged-for-good.md)
- [Harm elsewhere reopened a repaired link's verdict](repaired-name-took-later-harm.md)
- [An agent that restarted while cut off wrote false loss](restart-while-cut-off-made-loss.md)
- [A placed verdict paged the way out for a fault on the way back](stretch-paged-the-way-out.md)
- [Two wrong clocks of five took cluster time with them](two-clocks-of-five-took-cluster-time.md)
- [Verdicts with no fault opened at policers, and never ended](verdicts-at-policers-never-ended.md)
- [A fast clock at a start deleted entries that were set aside](wrong-clock-deleted-files-set-aside.md)
- [One wrong clock hid the page for no quorum, or kept it firing for hours](wrong-clock-hid-or-prolonged-a-page.md)
- [A full node named no fault](a-full-node-named-no-fault.md)
- [A long do-not-probe list never crossed a slow link](a-long-ban-never-crossed-a-slow-link.md)
- [Advice called a way clear whose traces had a hole just where the fault was](advice-cleared-a-way-through-a-hole.md)
- [A backup of a voter with a short disk lacked history](backup-of-a-short-disk-lacked-history.md)
- [Controllers collapsed the cluster](controllers-collapsed-the-cluster.md)
- [An agent's egresses overran a host's reply limit, and made loss](egresses-overran-a-hosts-limit.md)
- [A feed wiped other sites' lines, and never changed its own file's](feed-wiped-other-sites-lines.md)
- [Flow records were misread, or dropped whole](flow-records-were-misread.md)
- [Healthy while nothing was watched](healthy-while-nothing-was-watched.md)
- [`impact` counted only the probed prefixes](impact-counted-only-probed-prefixes.md)
- [A ticket of an odd shape hid a row of the do-not-probe list](odd-tickets-hid-a-ban.md)
- [A day later, a network's series had loss that lay elsewhere](old-series-charged-others-loss.md)
- [A trace from before a move gave rows to a later fault](old-trace-gave-rows.md)
- [One node's 429 passed for the cluster's](one-nodes-429-passed-for-the-clusters.md)
- [A plain token took the name of an agent with an issued credential](plain-token-took-an-issued-name.md)
- [Routes gave prefixes the wrong owner](prefixes-got-the-wrong-owner.md)
- [A provider's report charged it with our own outages](report-charged-outages.md)
- [A restore gave an empty cluster if the restored voter was slow](restore-gave-an-empty-cluster.md)
- [A restore locked out every agent that had renewed](restore-locked-out-renewed-agents.md)
- [A restore's audit failed with workers](restores-audit-failed-with-workers.md)
- [A revoked agent came back after a restore, under a new id](revoked-agent-came-back-after-a-restore.md)
- [Salvage dropped agents whose token was revoked later](salvage-dropped-agents-of-a-revoked-token.md)
- [Saving the lists in an outage emptied the last copy](saving-lists-emptied-the-last-copy.md)
- [`steer` judged nested prefixes alone, and kept its caps only when it moved](steer-ignored-nested-prefixes.md)
- [`steer` kept a black hole that only traffic met](steer-kept-a-black-hole-that-only-traffic-met.md)
- [`steer` kept traffic in a spare provider's MTU hole](steer-kept-traffic-in-an-mtu-hole.md)
- [`steer` looped traffic between two routers](steer-looped-traffic-between-two-routers.md)
- [`steer` held traffic on a slower way for a minute](steer-saw-a-delay-a-minute-late.md)
- [`steer` went back to a dead provider, or stayed on a lossy one](steer-went-back-to-a-dead-provider.md)
- [`steer`'s AS number filtered other commands](steers-as-filtered-other-commands.md)
- [Surveys starved, and `affected` multiplied two samples](surveys-starved-and-samples-were-multiplied.md)
- [A suspect made most prefixes `faulty`](suspect-made-prefixes-faulty.md)
- [A provider's ticket held the operator's note, and other providers' links](ticket-held-notes-and-other-providers.md)
- [Links' totals are far short where routers limit their replies](totals-are-short-among-limited-routers.md)
- [`drain` and `remove` let the only copy of history go](voter-left-with-the-only-history.md)
- [Three windows did not hold what the operator meant](windows-held-nothing-and-said-nothing.md)
- [One start with a wrong token or name destroyed an agent's key](wrong-start-destroyed-a-key.md)
- [A sound voter left its leader for one whose disk was full](leader-left-for-a-full-voter.md)
- [`steer` left traffic on a dead way while the other egress paused](steer-left-traffic-on-a-dead-way.md)
- [A link's total fell in an upgrade](total-fell-in-an-upgrade.md)
- [Flows that were open at a move stayed dead behind `snat`](move-behind-snat.md)
- [`steer` took a few lucky probes for a repair](steer-took-luck-for-a-repair.md)
- [`steer` withdrew a sound move while its egress replaced its flows](steer-withdrew-while-flows-were-replaced.md)
- [A `#` hid the rest of a row, and an error message was an empty list](hash-and-messages-in-lists.md)
- [A backlog from before a reroute counted on the new path once its flow was shelved](shelf-lost-earlier-paths.md)
- [Upgrades with faults open, and agents that restart too](../upgrades-with-agents-restarting.md)
- [An idle node never copied its damaged history again](idle-node-copied-no-history.md)
- [A returning voter erased incidents and probes that only it had](returning-voter-erased-incidents.md)
- [Garbage could fill a node's machine](garbage-could-fill-the-machine.md)
- [A history that had filled its disk never made room](history-never-made-room.md)
- [A write that the history's disk lost was served, and copied](lost-write-in-the-history.md)
- [Forbidding an address, or freeing a router's links, stopped the watermark](two-stalls-of-a-shard.md)
- [A network's series lacked some of its loss, and a report some spells](series-lacked-a-networks-loss.md)
- [A voter that began empty did not wait for one that was added again](wiped-voter-forgave-a-returning-one.md)
- [A voter that is added again does not guard against old disks](voter-added-again-is-no-guard.md)
- [Two histories that reach one term are mixed](two-histories-in-one-term.md)
- [One fast clock blocked `cluster recover`](fast-clock-blocked-a-recovery.md)
- [What a shard's crash dropped was not counted as unplaced](crash-dropped-probes-uncounted.md)
- [Four quick moves hid a flow's hops for good](quick-moves-hid-hops-for-good.md)
- [A trace that was imported late took no probes back](late-trace-takes-nothing-back.md)
- [A path that was restated before its trace took earlier probes](restatement-before-its-trace.md)
- [A start's first batch was dated by a guess](first-batch-dated-by-a-guess.md)
- [A voter read as joined before its disk could vouch for the log](joined-before-its-disk-knew.md)
- [A backlog from old starts cut an agent off its plan](old-starts.md)
- [A blackhole route is taken for a fault on the way back](blackhole-route-taken-for-a-way-back.md)
- [A changed solver could not replay the last release's log](upgrade-handover.md)
- [A checkpoint's shards were newer than its state](checkpoint-ahead.md)
- [A claim across a hole left out the faulty link](ways-through-holes.md)
- [A clock that was set back stopped trimming](clock-set-back-delays-trimming.md)
- [A cold fleet overruns a router's limit](cold-fleet-overruns-a-limit.md)
- [A command on a node that another command removed failed with a false cause](command-on-removed-node.md)
- [A command was overtaken by its own first try](repeat-overtaken-by-itself.md)
- [A command whose connection broke did not try the next server](command-loses-its-answer.md)
- [A configuration file changed names and split addresses](config-values.md)
- [A crash in both copies of one shard dropped every shard](crash-drops-all.md)
- [A crashed site shard lost its totals, and the first copy to speak was believed](crash-and-dissent.md)
- [A dead branch that is drained and put back ends badly](dead-branch-put-back-ends-badly.md)
- [A dead branch was forgotten when agents restarted](dead-branch-after-restart.md)
- [A dead end's verdict waited for bursts that it never had](dead-end-taken-for-bursts.md)
- [A dead host named a prefix that is only probed at it](dead-host-named-another-prefix.md)
- [A dead target with a reply limit can go unseen](dead-limited-target-is-starved.md)
- [A delay of twice the size of a named one comes and goes](double-delay-comes-and-goes.md)
- [A delay that was repaired during an upgrade stayed open](delay-repaired-during-an-upgrade.md)
- [A delay was never named again after its agents had been away for 16 minutes](delay-forgotten-on-the-shelf.md)
- [A delay's size never changed](delay-size-frozen.md)
- [A delay's verdict outlived its flows](delay-outlived-its-flows.md)
- [A destination was named for a fault in the network](destination-without-neighbours.md)
- [A destination's impact was counted only once](host-impact-counted-once.md)
- [A detour in a backlog took the later probes of the link that its flow went back to](detour-took-later-probes.md)
- [A disk with no inodes left was not shown as full](no-inodes-not-shown.md)
- [A distant year wrapped round](distant-years-wrap.md)
- [A do-not-probe list that met a full disk was never saved](recalled-list-not-saved-again.md)
- [A drained branch is named beside a dead one](drained-beside-a-dead-branch.md)
- [A drained branch was named after traffic moved twice during a cut](drained-branch-named-after-a-cut.md)
- [A fast clock still won some ties](ties-of-clocks.md)
- [A fault on another link took a cleared verdict's id](cleared-id-taken-by-another-fault.md)
- [A fault on one site's uplink muted the harm of other sites](uplink-muted-other-sites.md)
- [A fault on the way out was named as a way back](way-out-named-as-way-back.md)
- [A fault repaired during an outage was given the outage's start as its end](end-that-nobody-saw.md)
- [A fault that eased was cleared](eased-fault-cleared.md)
- [A fault that replies cross was put down to the site that saw it](fault-on-replies-put-down-to-one-site.md)
- [A fault that was lost from sight ended as `merged`](unseen-fault-ends-as-merged.md)
- [A fault that was lost from sight read as repaired, and a merge was guessed](alerts-follow-fields.md)
- [A fault waited a minute to page, as if it were a limit](fault-waited-as-a-limit.md)
- [A fault went a minute without its name after its agents came back](slow-to-name-after-agents-return.md)
- [A faulty link was clear under its router's other addresses](all-clear-under-another-address.md)
- [A faulty parallel link was left out of a claim](parallel-link-cleared-too-soon.md)
- [A file imported before an upgrade could count again](reimport-after-upgrade.md)
- [A finding that gets no verdict took one away](quiet-finding-ended-a-verdict.md)
- [A firewall and a rehash got a healthy link named](firewall-and-rehash-name-a-healthy-link.md)
- [A firewall or the host's own NAT made every hop silent](rewritten-probes.md)
- [A firewall that had always dropped some ports paged for good](firewall-taken-for-a-dead-branch.md)
- [A flapping link's outages were forgotten as surges](flap-forgotten-as-a-surge.md)
- [A flood added over 1 GiB to a node](flood-copied-as-it-waited.md)
- [A flood cost a node its stashes, just when a replay would take longest](short-disk-dropped-stashes.md)
- [A founder with a lost disk started a second history](second-history.md)
- [A full node confirmed a revoked admin's recovery](full-node-confirmed-a-revoked-recovery.md)
- [A full policer was named once its worst flows were set aside](policer-behind-peeled-flows.md)
- [A harmless reroute ended an older delay](reroute-ended-an-older-delay.md)
- [A held-up command undid later ones](held-up-commands.md)
- [A host that dies as its agents start has no name](early-dead-host-has-no-name.md)
- [A host that moved joined two routers](moved-host-joined-routers.md)
- [A host's burst of replies was taken for a rate, and the host was named](burst-taken-for-a-rate.md)
- [A killed audit ran on, and parsed each list for each shard](killed-audit-runs-on.md)
- [A lab of Linux routers was handed over before its IPv6 addresses worked](lab-ready-before-its-addresses.md)
- [A lasting or creeping delay became normal](delay-became-normal.md)
- [A late backlog from before a reroute counted on the new path](late-backlog-after-reroute.md)
- [A leftover `--force-alone` split a healthy cluster](force-alone-left-in-the-command.md)
- [A limited router's lost replies cut a segment down](limited-router-proved-too-much.md)
- [A limited target was named in a calm network's first half minute](new-target-swamped-by-traces.md)
- [A link behind a dead one read as watched](link-behind-a-dead-one.md)
- [A link that drops half of its flows has no name beside a drained one](half-dead-link-beside-a-drained-one.md)
- [A link that flapped slowly was cleared once, and never shown again](relapse-under-a-green-page.md)
- [A link that was down 2 s in every 10 had no verdict after a minute](flaps-with-no-verdict.md)
- [A link was named on hop counts alone](named-on-hop-counts.md)
- [A link was named though the well siblings crossed it too](siblings-cross-the-claim.md)
- [A list header above a comment is passed over](header-above-a-comment.md)
- [A list that an earlier release saved was not salvaged](earlier-list-not-salvaged.md)
- [A listed prefix was known only by the address that is probed](prefix-probed-at-another-address.md)
- [A long do-not-probe list was digested for each agent](forbidden-list-digested-for-each-agent.md)
- [A long gap was taken for a silent region](long-gap-taken-for-silence.md)
- [A longer way back stayed open on flows that proved nothing](longer-way-held-open-by-doubt.md)
- [A lossy router was named as one of its links](router-named-as-a-link.md)
- [A lossy site's loss was put on providers that it does not have](provider-past-silence.md)
- [A named delay's echo gets a verdict of its own](delay-echo-has-its-own-verdict.md)
- [A named fault's echo was named as a second fault](echo-borne-out-by-excused-replies.md)
- [A named fault's impact was added to itself](impact-added-up.md)
- [A named fault's impact was frozen, so a warning never became a page](impact-frozen-at-naming.md)
- [A new way back cleared a delay that lasted](new-way-back-cleared-a-delay.md)
- [A node blamed others for its own stall, and tests failed by chance](tests-that-fail-in-a-stall.md)
- [A node on a slow link was sent one checkpoint after another](slow-link-never-catches-up.md)
- [A node that was catching up spent its link on checkpoints](slow-link-spent-on-checkpoints.md)
- [A page resolved and fired every 30 s](page-flaps-after-its-network-returns.md)
- [A parallel link that no trace takes on the way out](parallel-link-with-no-address.md)
- [A paused leader posted `firing` after `resolved`](paused-leader-fires-again.md)
- [A paused page, route changes, a dead host and wrong impacts](screens-that-misled.md)
- [A peer on an agent's own list saw only loss](peer-on-an-own-list.md)
- [A plan could come from an abandoned history](plan-from-another-history.md)
- [A policer in a recording passed for a fault](policer-in-a-recording.md)
- [A policer was named on the strength of other loss](policer-among-other-loss.md)
- [A proof listed flows with no path as avoiding the place](pathless-flow-in-a-proof.md)
- [A quarter of faults get no name, and some no verdict](faults-with-no-name.md)
- [A receiver that was away never heard of a fault, or of its end](alerts-lost-in-an-outage.md)
- [A recording named a repaired fault again](repaired-fault-named-again.md)
- [A recording named the wrong direction](direction-in-a-recording.md)
- [A rehash onto a slower way back stayed named](rehash-named-as-a-way-back.md)
- [A rejected batch on a full disk blocked the backlog](rejected-batch-blocks-backlog.md)
- [A relapse left the first page firing for 24 h](relapse-leaves-a-page-firing.md)
- [A repaired outage stays critical beside a named lossy link](repaired-outage-open-beside-a-named-loss.md)
- [A report over 32 MiB never entered the log](large-report.md)
- [A reroute on an earlier hop blinded a named delay](reroute-blinded-a-delay.md)
- [A reroute onto a longer way left a delay's verdict open for good](reroute-left-a-delay-open.md)
- [A resolved alert still said that Hopscope was blind](resolved-alert-said-blind.md)
- [A restore gave a lost verdict's id to another fault](ids-after-a-restore.md)
- [A restored engine chose another peer](peer-differs-after-a-restore.md)
- [A restored solver gave other orders than its twin](restored-solver-differed.md)
- [A restored trial took an empty list of rivals for one never made](empty-list-after-a-restore.md)
- [A retired site's verdict kept paging](retired-site-kept-paging.md)
- [A revoked admin forced a recovery](revoked-admin-forces-recovery.md)
- [A revoked admin's upload took effect](revoked-admin-upload.md)
- [A revoked admin's waiting `cluster replace` went through](revoked-admin-changes-members.md)
- [A revoked node went on receiving the log](revoked-node-receives-the-log.md)
- [A revoked sender's batch was counted](revoked-senders-batch-counts.md)
- [A right name lost its way back, and became false](way-back-dropped-by-luck.md)
- [A rolling restart erased the raw evidence](rolling-restart-erases-raw-evidence.md)
- [A routing loop that drops everything got no lasting verdict](routing-loop-gets-no-verdict.md)
- [A row with no origin stopped upgraded nodes](empty-origin-stopped-an-upgrade.md)
- [A running node exited while it set its log aside](writer-outlives-its-store.md)
- [A salvage can fill a small disk (open)](salvage-fills-a-small-disk.md)
- [A search for `v-7.1` opened `v-7`](search-dropped-the-generation.md)
- [A second --forbidden dropped the first file](second-file-dropped.md)
- [A second YAML document was passed over](second-yaml-document.md)
- [A second fault was taken for a named one's echo](second-fault-taken-for-an-echo.md)
- [A second link into a router with one address had no verdict](two-links-into-one-address.md)
- [A second start on a full disk exited](second-start-on-a-full-disk.md)
- [A second survivor captured the empty nodes](second-survivor-captures-empty-nodes.md)
- [A segment was cut past its fault when a second fault began](first-router-outvoted.md)
- [A shard was copied from an abandoned history](shard-from-another-history.md)
- [A shard whose last copy was wrecked started afresh, though its log was whole](wrecked-copy-not-rebuilt.md)
- [A sick agent's finding took away a verdict that several agents bore out](sick-agent-took-a-verdict.md)
- [A silence on a border link's old provider hid its page](silence-outlived-its-provider.md)
- [A site that lost every probe looked well](dark-site-looked-well.md)
- [A slow clock backdated a revoked admin's revocation](slow-clock-backdates-a-stray-revocation.md)
- [A slow link made a voter keep the whole log in memory](slow-checkpoint-holds-the-log.md)
- [A slow webhook heard no more ends](slow-webhook-heard-no-ends.md)
- [A span over a limited router is scored as nonexistent](span-over-a-limited-router.md)
- [A spoilt copy kept answering while a replay judged it](spoilt-copy-kept-answering.md)
- [A stale read was taken for an unknown site](stale-read-taken-for-an-unknown-site.md)
- [A start that found damage deleted the entries after it](damage-deletes-later-segments.md)
- [A steady delay on the way to the cluster passes for a slow clock](steady-delay-passes-for-an-offset.md)
- [A stored list stopped inference, or changed its meaning](stored-list-stopped-inference.md)
- [A stream to a peer encoded its whole backlog before it sent a byte](backlog-encoded-at-once.md)
- [A target that died under an outage was taken for one that was always dead](dead-target-after-an-outage.md)
- [A target was named while a way back hurt its neighbours too](target-named-beside-a-way-back.md)
- [A third network behind silence was left out of `asns`](networks-behind-silence.md)
- [A trace that is under a second late leaves probes on the old path (open)](late-trace-within-a-second.md)
- [A trial that moved onto a policer brought its dose proof along](policer-filled-by-a-trial-that-moved.md)
- [A trial waited 30 s for flows that were gone](trial-outlives-its-flows.md)
- [A verdict listed links that the evidence does not bear out](link-that-no-trace-shows.md)
- [A verdict that nothing probed stayed for good, with a false reason](verdict-with-no-end.md)
- [A verdict that was lost from sight took on another fault](lost-verdict-takes-another-fault.md)
- [A vigil waited for a trial that had ended](vigil-waited-for-an-ended-trial.md)
- [A voter that returned after an accepted loss was overwritten, or stopped the cluster](late-voter-not-salvaged.md)
- [A voter with a full disk was counted on](full-voter-counted.md)
- [A way back got a link named, though the siblings suffered too](siblings-suffer-too.md)
- [A wide fault had the impact of one of its parts](impact-of-one-finding.md)
- [A worker and `--listen :PORT`](worker-and-a-node-with-no-address.md)
- [A wrong map cleared the faulty link](branches-joined-as-one-router.md)
- [A wrongly joined address hid a router's limit](joined-address-hid-a-limit.md)
- [After a restart, nothing probed an open verdict's dead flows](restart-hid-the-dead-flows.md)
- [After a restore, the map kept old paths and cleared a dead link](old-paths-after-a-rollback.md)
- [After a rollback and an outage, a dead link was still cleared](cleared-beyond-a-gap.md)
- [After an accepted loss, a new fault took a paged fault's id](ids-reused-after-an-accepted-loss.md)
- [After an outage or a restore, a healthy idle link was named](named-on-old-paths.md)
- [Agents probed forbidden addresses](forbidden-host-still-probed.md)
- [Agents were acknowledged for ever with no plan](acknowledged-with-no-plan.md)
- [Agents with one private address were one agent to the solver](agents-with-one-address.md)
- [Alerts about blindness were ended wrongly, or never](blindness-alerts-rest-on-memory.md)
- [An accepted loss stayed armed](recover-stays-armed.md)
- [An accepted loss took one survivor's fast clock for good](recovery-took-a-fast-clock.md)
- [An address that flows enter from both sides passed for one link](address-entered-from-both-sides.md)
- [An agent did not follow its host to a new address](host-renumbered.md)
- [An agent that started to hide a named fault took its name back](liar-took-a-name-back.md)
- [An import counted what its files share as there already](import-counted-overlap-as-known.md)
- [An import hid a dead fleet](import-hid-a-dead-fleet.md)
- [An import's flows had no bound](import-flows.md)
- [An imported probe made an unwatched link fresh](import-made-a-link-fresh.md)
- [An inherited verdict went after an hour while its fault lasted](inherited-verdict-timed-out.md)
- [An old import changed a live verdict's impact](old-import-in-live-impact.md)
- [An old worker kept a damaged survivor in the cluster that it had left](damaged-survivor-in-its-old-cluster.md)
- [An open verdict could vanish at a handover, or after a crash of the solver](verdict-without-an-heir.md)
- [An outage just after a gap dropped the flows' old paths](outage-drops-old-paths.md)
- [An unrelated page muted an outage of hosts](unrelated-page-muted-hosts.md)
- [An unrelated reroute took a delay for its own](unrelated-reroute-took-a-delay.md)
- [An upgrade cleared a link that was still dead or slow](upgrade-cleared-live-fault.md)
- [An upgrade dropped rows of a stored list](stored-list-lost-its-rows.md)
- [An upgrade forgot which flows were dead](upgrade-forgot-the-dead-flows.md)
- [An upgrade in which agents restart lost a name for good](upgrade-lost-the-direction.md)
- [An upgrade took a true name back after 10 s](inherited-name-taken-back-early.md)
- [An uplink paged twice if its site hosted watched prefixes](uplink-paged-twice-for-its-own-prefixes.md)
- [An uplink was first shown with no traffic](uplink-first-shown-with-no-traffic.md)
- [An uplink's first answer gave it the traffic of all sites](uplink-first-shown-with-all-traffic.md)
- [Any revocation held back an old do-not-probe list](revocation-held-back-a-forbidden-list.md)
- [Atlas and scamper files were refused or misread](other-tools-files.md)
- [Batches within every limit filled a node's memory](batches-fill-memory.md)
- [Between regions a checkpoint came at 1 MB/s](checkpoints-across-regions.md)
- [Clumped loss was cleared on a calm that scarce probes had seen](clumps-missed-by-scarce-probes.md)
- [Cluster time ran ahead](cluster-time-ahead.md)
- [Commands and `audit` stopped at the wrong server](commands-stop-at-one-server.md)
- [Commands went to a revoked node](commands-to-a-revoked-node.md)
- [Copying the state for a checkpoint held up Raft](checkpoint-held-up-raft.md)
- [Credentials never expire, and curl trusts a revoked node](credentials-never-expire.md)
- [Dead flows with no calm past got no verdict](harm-with-no-calm-past.md)
- [Each link's count was not proved at 2M results/s](link-counts-unproved-at-full-load.md)
- [Each stalled reader held its own copy of a list](each-reader-held-a-list.md)
- [Files that had been through a table were refused](numbers-after-a-table.md)
- [Flaps of 3 s in every 15 were cleared in a pause](slow-flaps-cleared-in-a-pause.md)
- [Flaps on a timer were waited for as if they were uneven](regular-flaps-taken-for-uneven.md)
- [Flaps that slowed down were cleared while they lasted](flaps-that-slow-were-cleared.md)
- [Flows that moved onto a dead branch got its healthy sibling named](flows-on-a-dead-branch.md)
- [Flows that work cleared a link that drops other flows](survivors-cleared-dead-flows.md)
- [Flows the other way cleared a link](link-cleared-by-flows-the-other-way.md)
- [Flows were forgotten over a pause](flows-forgotten-over-a-pause.md)
- [Flows with other faults outweighed those that cleared a link](other-faults-outweighed-well-flows.md)
- [Four faults in what pages](pages-that-stay-wrong.md)
- [Gateways with one private address were one router to the solver](gateways-with-one-address.md)
- [Half of all prefixes died at once, and nothing paged](hosts-that-fail-together.md)
- [Harm with no name dated another fault, and held it open](unnamed-harm-dated-and-held-another-fault.md)
- [Heavy loss passes for a limit on probes](heavy-loss-passes-for-a-limit.md)
- [Less harm, or a pause in it, passed for a repair](pause-taken-for-a-repair.md)
- [Light loss in short clumps was cleared between them](clumped-loss-cleared.md)
- [Link totals went to the wrong link after a short outage with a reroute](totals-after-a-short-outage.md)
- [Lists: a mask under "Subnet", a row that starts with #N/A, and a site column](cells-taken-by-their-header.md)
- [Long lists, and lists in a row, stalled the cluster](long-and-repeated-lists.md)
- [Loss inside a router got its next link named](loss-inside-a-router.md)
- [Loss soon after an agent replaced its flows got no verdict](loss-after-new-flows.md)
- [Loss that eased to a little on some flows was cleared](light-loss-on-some-flows-cleared.md)
- [Loss that narrowed to a tenth of a link's flows was cleared](loss-narrowed-to-few-flows.md)
- [Lost quorums, clones and lying agents can bend a verdict](verdicts-bent-by-rare-causes.md)
- [Lost replies pulled a claim before the fault](claim-ends-inside-a-tunnel.md)
- [Named 60% loss loses its name when it halves](name-lost-as-loss-halved.md)
- [No leader when only a worker holds its own promotion](only-a-worker-holds-its-promotion.md)
- [Old workers kept new nodes from a lone survivor](force-alone-with-workers.md)
- [Older batches hid a gap, and an agent that never restates was doubted only once](gaps-hidden-by-older-batches.md)
- [One agent named a way back, or took a name away](one-agent-bent-a-verdict.md)
- [One Atlas file made an idle log grow 70 times as fast](imported-sites.md)
- [One fault hid or ended another](one-fault-hides-another.md)
- [One fault pages twice if all replies from some prefixes cross it](one-fault-pages-twice.md)
- [One slow clock erased the raw evidence on every node](slow-clock-erases-raw-evidence.md)
- [One trial's look read another's finding while that was being changed](looks-raced.md)
- [One unlucky swing took heavy loss for a limit](heavy-loss-taken-for-a-limit.md)
- [One upload, or stalled watchers, shut out agents](one-client-takes-all.md)
- [One-way routes were taken for a tunnel](one-way-routes-taken-for-a-tunnel.md)
- [Open bugs that had no test, and tests that had become loose](../open-bugs-that-had-no-test.md)
- [Outages were learnt as limits](outage-learnt-as-limit.md)
- [Pages stayed green without evidence](green-without-evidence.md)
- [Paths that nothing probed were healthy](paths-healthy-when-stale.md)
- [Prefixes behind a silent router's other ways out read healthy](other-ways-out-of-a-silent-router.md)
- [Probes around a reroute were counted on the wrong links](link-totals-around-a-reroute.md)
- [Probes left by the wrong uplink](two-uplinks.md)
- [Promised times were missed under load](promised-times-missed.md)
- [Readers of links throttled each other, and every look-up](link-reads-throttled.md)
- [Reading the log could stop short](log-read-stops-short.md)
- [Removals that were asked together dropped the last copies](removals-asked-together.md)
- [Replacing a voter with a full disk hung](replacing-a-full-voter-hung.md)
- [Restored voters waited for an election for ever](later-membership-after-the-roll-call.md)
- [Results that overtook their flows' definitions were left out of links' totals](overtaken-definitions.md)
- [Results were left out of links' totals if their definition came over a minute later](definition-in-a-long-backlog.md)
- [Salvage dropped a retirement in `.aside` files](salvage-drops-a-retirement-set-aside.md)
- [Salvage dropped imported records](salvage-drops-imported-records.md)
- [Salvage dropped the lists and retirements beyond damage](salvage-stopped-at-damage.md)
- [Salvage from a history whose time was ahead throttled its agents](salvage-throttles-agents.md)
- [Salvage set a list that had been refused](salvage-sets-a-refused-list.md)
- [Searches missed incidents](search-misses-incidents.md)
- [Two suspected regressions were old bugs](two-suspected-regressions.md)
- [Senders that take no plans got no name, or a way back's](senders-that-take-no-plans.md)
- [Siblings that crossed the fault made it a way back](siblings-that-cross-the-fault.md)
- [Sites and agents' names had no limit](names-without-a-limit.md)
- [Sites that 14f837d retired came back in a salvage](old-retirements-undone-by-salvage.md)
- [A repaired delay stayed `drained`, for a shift from an earlier drain](old-shift-kept-a-delay-drained.md)
- [Six outside networks each got a false claim](false-claims-on-outside-workloads.md)
- [Sound agents were called clones after a long outage](sound-agents-called-clones.md)
- [Swapping each disk in turn lost raw evidence](swapping-disks-loses-raw-evidence.md)
- [Targets and AS lists were misread, and ordinary ones refused](lists-misread.md)
- [The agent overwrote the operator's do-not-probe file](agent-overwrites-own-list.md)
- [The checker took a limited host's verdict for a link fault's](limited-host-tied-to-a-link-fault.md)
- [The closed loop fell under its floor](closed-loop-under-its-floor.md)
- [The cluster falls behind at Kestrel load](falls-behind-at-full-load.md)
- [The do-not-probe list was read as less than it said](forbidden-list-read-as-less.md)
- [The end of an outage passed for a limit that follows the load](flaps-learnt-as-a-limit.md)
- [The fault checker forgot what a verdict was about over an outage](checker-forgot-a-verdict-over-an-outage.md)
- [The graph and the ticket marked a healthy link](healthy-link-marked.md)
- [The healthy one of two parallel links was named](parallel-link-named.md)
- [The ids of imported records had no bound](imported-ids-unbounded.md)
- [The link into a router was named for a fault on its link out](link-into-a-hub.md)
- [The links after a flapping one were named](link-after-a-flapping-one.md)
- [The links after a lossy router were named](router-before-silence.md)
- [The manual contradicted itself](manual-contradicted-itself.md)
- [The model of flows traced slow links as quick](model-traces-without-delay.md)
- [The note of the time had no checksum](uptime-note-had-no-checksum.md)
- [The replies that cross two named faults paged](echo-of-two-faults-paged.md)
- [The resolver of aliases was quadratic, and `analyze` ran it every second](wide-routers.md)
- [The rest of a damaged file was not set aside](rest-of-a-damaged-file.md)
- [The scrub passed a node whose checkpoints were gone](scrub-misses-a-lost-checkpoint.md)
- [The search of a prefix never went back to a host that had been down](search-never-went-back.md)
- [The solver's twins differed with many faults open](twins-differed-at-kestrel-size.md)
- [The verdict on a site's only agent went while it lost 90%](only-agent-loses-most-probes.md)
- [The wait for another burst cost a verdict its name, or its end](wait-for-another-burst.md)
- [The wrong network was called](wrong-network-called.md)
- [Three messages misled an operator](messages-that-mislead.md)
- [Three ways for a page or its end never to go out](one-alert-blocks-the-rest.md)
- [Tickets and pages left things out, or contradicted themselves](tickets-and-lists-mislead.md)
- [Twelve dead hosts of forty paged nobody](suspected-hosts-not-counted.md)
- [Two agents could answer each other for ever](bench-run-never-ends.md)
- [Two ways in which a verdict on light loss lost its harm](verdict-lost-its-own-harm.md)
- [Under overload `/metrics` gave no answer, and agents stayed on a slow node](slow-node-and-silent-metrics.md)
- [Verdicts were cleared with no proof of repair](cleared-without-proof.md)
- [Weights whose sum overflows made every fault small](weights-whose-sum-overflows.md)
- [What is left of a loss was misjudged beside another fault](remnants-beside-other-faults.md)
- [What the false claims on fresh seeds were](false-claims-on-fresh-seeds.md)
- [What the last checks found in link totals, salvage and impact](last-checks-of-totals-and-salvage.md)
- [What was left of a loss passed for another fault's echo](remnant-passed-for-an-echo.md)
- [Where routers hash alike, a bad branch back convicts a healthy one out](routers-that-hash-alike.md)
- [With `ip_nonlocal_bind`, an agent never followed a lost address](lost-address-under-nonlocal-bind.md)
- [With one voter down, cluster time followed a drifting clock](drifting-clock-took-cluster-time.md)
- [With weights by site, a restored solver differed from its twin](restore-dealt-site-weights-again.md)
- [Workers with full disks kept shards that they could not speak for](full-workers.md)
- [Wrong answers about ways back](ways-back-named-wrongly.md)
- [Wrong clocks and last copies in recovery](clocks-in-recovery.md)
- [`analyze` is slow on traces that are far apart](sparse-traces-are-slow.md)
- [`audit` failed on a sound node that was short of disk](audit-on-a-short-disk.md)
- [`audit` failed on a sound node](audit-deadline.md)
- [`cluster remove` waited in silence for a failed salvage](remove-waits-for-a-failed-salvage.md)
- [`cluster replace` took a voter's vote](replace-demotes-a-voter.md)
- [`drain` called an unsafe node safe](drain-calls-unsafe-node-safe.md)
- [`drain` let the last copy go](drain-lets-the-last-copy-go.md)
- [`import` ignored its patience at the start](import-patience.md)
- [`lab chaos` did not fail on a false all-clear](chaos-ignored-all-clears.md)
- [`lab chaos` took a slow read for a verdict's end](overtaken-read-taken-for-an-all-clear.md)
- [`lab router` held back every agent after `lab agents` was killed](lab-router-waits-for-killed-agents.md)
- [`no_quorum` came over 2 s after a call that was slow to connect](refusal-after-a-slow-connect.md)
- [Wrong names from an address or a hole](addresses-taken-for-links.md)
- [An egress was advised for prefixes that it never reached](advice-into-a-black-hole.md)
- [An alert kept a provider that its verdict had dropped](alert-keeps-a-dropped-provider.md)
- [A running node's `--asn-file` undid a later list](as-file-undid-a-later-list.md)
- [The targets of blind agents went unwatched](blind-agents-kept-their-targets.md)
- [A fault that outlasted `close` got no new verdict](closed-fault-never-came-back.md)
- [A confirmed close turned into `cleared`](closed-verdict-turned-cleared.md)
- [Coverage dropped a drained link, and history kept an old figure](coverage-drops-a-drained-link.md)
- [A date without dashes was in 1970](date-without-dashes.md)
- [A dead link on one of two branches had no direction](dead-branch-had-no-direction.md)
- [Each of many dead hosts claimed the others' traffic](dead-hosts-share.md)
- [A dead link paged twice](dead-link-paged-twice.md)
- [A link cleared when its light loss ended, while some of its flows were still dead](dead-member-cleared-with-other-loss.md)
- [A delay that began in an outage was dated late](delay-in-an-outage-dated-late.md)
- [A fault's dose test stood for a policer's loss](dose-proof-lent-to-a-policer.md)
- [Downtime resolved an unconfirmed page](downtime-resolves-an-unconfirmed-page.md)
- [A drag across a chart reached no page](drag-reached-no-page.md)
- [A drain on a timetable overtook the link's name](drain-overtook-the-name.md)
- [A drain changed a verdict's provider](drain-changed-the-provider.md)
- [Two kinds of drain passed for repairs](drains-that-few-traces-show.md)
- [Drains passed for repairs where no single witness showed them](drains-that-no-witness-showed.md)
- [A drained dead link's verdict moved to a sibling that died](drained-verdict-moved-to-a-sibling.md)
- [A dead member was cleared when lighter loss with no name ended](dead-member-cleared-with-unnamed-loss.md)
- [A verdict reopened with only its old witnesses](reopened-with-old-witnesses.md)
- [Heavy loss on a few flows was cleared as it eased](few-sufferers-diluted.md)
- [A fresh solver forgot a closed verdict's witnesses](fresh-solver-forgot-a-successor.md)
- [Renaming every site made a dead link healthy](renamed-sites-ended-a-verdict.md)
- [A dual-stack link paged twice](dual-stack-link-paged-twice.md)
- [Closing one of two live faults raised a storm](close-raised-a-storm.md)
- [A verdict's loss was wrong for bursts, after a repair, and after agents stopped](loss-of-bursts-and-repairs.md)
- [An echo paged once its spared flows were outvoted](outvoted-agent-redated-an-echo.md)
- [Unnamed harm pages again as other sites suffer](unnamed-harm-pages-again.md)
- [A network's series showed no loss for a fault that followed a heavier one](earlier-harm-is-the-baseline.md)
- [A delay that eased to under a tenth was cleared](eased-delay-was-cleared.md)
- [Loss that eased lost its name, since it was weighed with the heavier loss](eased-loss-was-weighed-with-the-heavier.md)
- [An empty history ruled out too much](empty-history-rules-out-too-much.md)
- [Expired credentials were obeyed where no clock had judged them](expired-credentials.md)
- [A restarted node never ended its warning of expiry](expiry-alert-outlives-a-restart.md)
- [`recover` said that it had failed after it had accepted the loss](failed-recover-had-taken-effect.md)
- [A host that failed over paged as total loss](failover-probed-from-the-dead-address.md)
- [A filter on the probe port paged as total loss for good](filter-on-the-probe-port.md)
- [A probe port that was closed during a fault kept its verdict up](port-closed-during-a-fault.md)
- [A closed probe port cleared a dead bundle member](closed-port-cleared-a-dead-member.md)
- [A filtered probe port paged for minutes where routers ration their replies](filter-among-rationed-routers.md)
- [A SYN proxy kept a dead host healthy](syn-proxy-hid-a-dead-host.md)
- [A site behind a source filter said that it could borrow](filtered-site-said-it-could-borrow.md)
- [A first import said that records were there already](first-import-finds-its-own-records.md)
- [Some agents went on probing forbidden addresses](forbidden-list-came-late.md)
- [An upgrade from b632c0dd threw away every site shard](formats-changed-under-released-numbers.md)
- [A flow's fourth move hid its hops](fourth-move-hides-a-hop.md)
- [A provider in a hidden tunnel left no doubt in the answer](hidden-provider-left-no-doubt.md)
- [A follower of the history never heard of a close](history-after-missed-a-close.md)
- [Series counted probes twice once the log had gone back](history-ahead-of-the-log.md)
- [Hop counts let a firewall pass for its targets, and a host for a firewall](hop-counts-taken-for-identity.md)
- [An idle bridge's address ended all one-way flows](idle-bridge-ended-one-way-flows.md)
- [Jitter put losses in the wrong direction](jitter-turns-a-loss-round.md)
- [Kept flows ignored a raised `--full-share`](kept-flows-ignore-a-raised-share.md)
- [IPv6 that came after the start was never probed](late-ipv6-never-probed.md)
- [Route changes whose traces came late were never listed](late-route-changes.md)
- [A comment in a stored do-not-probe list stopped all probing](a-comment-forbade-the-targets.md)
- [A site column that matched no agent ended all paging](site-column-ended-paging.md)
- [Names and weights were cut in the wrong place](cells-cut-in-the-wrong-place.md)
- [Salvage listed a retired agent again](salvage-listed-a-retired-agent.md)
- [Windows that were added at once were refused](windows-added-at-once.md)
- [A prefix across a named link read healthy after one slow survey](late-survey-leaves-a-prefix-healthy.md)
- [A later fault elsewhere passed for an echo](later-fault-taken-for-an-echo.md)
- [A named 3% link hid another 3% behind it](light-loss-hidden-by-as-much.md)
- [A named fault's echo hid lighter loss](outage-hid-lighter-loss.md)
- [Heavy loss was capped as a limit, and had no verdict](level-loss-capped-as-a-limit.md)
- [A name stayed a segment, since the router in it was asked too seldom](router-asked-too-seldom.md)
- [A name for light loss outlasted its repair, beside later faults](light-name-outlasted-its-direction.md)
- [Unnamed loss on light prefixes paged](light-prefixes-page.md)
- [A named link read healthy, or unprobed, by other addresses of its routers](link-by-other-addresses.md)
- [A link, AS or site read healthy on other sites' evidence](link-healthy-on-other-sites-evidence.md)
- [A link's window muted the link before it, and missed a link across an exchange](link-window-takes-another-link.md)
- [An incident and its ticket gave different sites](list-and-ticket-disagree.md)
- [Prefixes beside a long ECMP branch read healthy](long-ecmp-branch.md)
- [A list of 4,000,000 targets stopped the watermark](long-list-stops-the-watermark.md)
- [A harmless longer way back stayed critical](longer-way-back-stayed-critical.md)
- [Losses that came before a flow's answers vanished](losses-before-the-first-answer.md)
- [A second fault's verdict was merged into one that did not cover it](merged-into-another-fault.md)
- [A verdict on several faults was merged into a name that listed none of them](merged-into-a-claim-beside-it.md)
- [Two more merges ended a verdict whose fault went on](merged-by-a-guess.md)
- [A few timely stand-ins cleared a delay](timely-stand-ins-cleared-a-delay.md)
- [A trace from just before a delay cleared the slow link](trace-from-before-a-delay.md)
- [A dead link vouched for a policer's loss](dead-link-vouched-for-a-policer.md)
- [A dead member was cleared if lighter loss had ended before its verdict opened](dead-member-beside-paused-loss.md)
- [A delay that came back took the date of its last spell, and got no verdict](returning-delay-took-its-old-date.md)
- [Light loss that passed to other flows was cleared on even odds](passing-loss-cleared-on-even-odds.md)
- [Heavy loss was tested again and again, and never shown](heavy-loss-never-shown.md)
- [A host that turns lossy as a long fault ends gets no verdict](host-lossy-after-a-fault.md)
- [An MTU hole hid a dead link behind it](mtu-hole-hid-a-dead-link.md)
- [A list of names put a router's name on its neighbour](names-on-the-wrong-address.md)
- [Flows that had survived cleared a fault that kills some flows](new-flows-cleared-a-dead-member.md)
- [A new list of targets changed a prefix's past](new-list-rewrote-a-prefixs-past.md)
- [A new start's first probes stayed on the old path](new-start-loses-its-journal.md)
- [A rightly named incident left its report when another provider failed as it was repaired](next-fault-erases-an-incident.md)
- [An older file stopped the watermark](older-file-stops-the-watermark.md)
- [One wrong hop put three sites' traffic on a fault's list](one-wrong-hop-makes-a-branch.md)
- [`replace` and `drain` let go of the only whole history](only-history-let-go.md)
- [Options were dropped or misread in silence](options-misread-in-silence.md)
- [One direction's probes made the other read Healthy](other-direction-vouches.md)
- [Unlisting one host ended an outage's page](outage-loses-its-page.md)
- [The package lacked the changelog](package-lacks-changelog.md)
- [Pages pointed at the innocent](pages-point-at-the-innocent.md)
- [A policer hid a real fault behind it](policer-hid-a-fault.md)
- [Probes left by another way than traffic](probes-leave-by-another-way.md)
- [Probes counted on links that they never crossed](probes-on-links-never-crossed.md)
- [A router that rations "too big" got its link named](rationed-too-big.md)
- [`recover` revived a cluster beside its forced survivor](recover-beside-a-forced-survivor.md)
- [Remote write never sent the last minute before an outage](remote-write-skips-a-minute.md)
- [A renamed agent's old batches held up its backlog](renamed-agents-backlog.md)
- [Prefixes whose replies cross a named link read healthy](replies-across-a-named-link.md)
- [A provider's report judged a whole incident by its last version](report-went-by-the-last-version.md)
- [A firewall's resets of padded SYNs counted as answers](resets-of-padded-syns.md)
- [A restart waited for a voter that had been removed](restart-waits-for-a-removed-voter.md)
- [A path restated under a new clock took earlier probes](restated-path-under-a-new-clock.md)
- [A restless flow's probes were on no branch, and not unplaced](restless-flow-is-not-unplaced.md)
- [Retirement was guessed, both ways wrongly](retirement-was-guessed.md)
- [A voter that returned after an accepted loss erased the only history](returning-voter-erased-history.md)
- [One rotten bit hid an hour of series, and `audit` passed](rot-hides-history.md)
- [The network read `healthy` while a host had an open verdict](network-healthy-beside-a-failed-host.md)
- [A chunk that started like a saved one was confirmed and dropped](chunk-that-starts-alike.md)
- [A column `site_id` was taken for the site beside one called `site`](site-id-beat-the-site.md)
- [Disks that were all short could not be swapped](short-disks-could-not-be-swapped.md)
- [Damaged history stayed damaged beside healthy voters](damage-that-could-not-be-dropped.md)
- [History that one node had let go passed for whole](short-keep-passed-for-whole.md)
- [A link's maintenance window held only one version of IP](window-held-one-version-of-ip.md)
- [Remote write sent an outage's minutes without their backlog](remote-write-omitted-a-backlog.md)
- [A shorter `--keep-history` made no room on a disk that the history had filled](shorter-keep-made-no-room.md)
- [An hour that two histories shared had only its larger part](two-histories-in-one-step.md)
- [A link's window muted a fault on the next link](window-muted-the-next-link.md)
- [An IPv6 ticket lacked the flow label](ticket-lacked-the-flow-label.md)
- [An upgrade from c4e8eda cleared a lasting delay, and misdated incidents](first-releases-delay-cleared.md)
- [Why a series can be far above the totals of its links](../series-against-totals.md)
- [Damage in a stray log lost an agent's retirement](damage-lost-an-agents-retirement.md)
- [A later fault erased what an incident had hurt](later-fault-erased-a-list.md)
- [A whole list lacked the traffic of its last seconds](list-lacked-the-last-seconds.md)
- [Rot in `HISTORY` killed its node at each start](rotten-history-killed-its-node.md)
- [A do-not-probe row with a dash after its ticket was probed](ticket-and-dash.md)
- [A ticket hid the mask of a do-not-probe row](ticket-before-a-mask.md)
- [A route that flaps into a black hole](route-flapping-into-a-black-hole.md)
- [An agent that restarted with no IPv4 route did not say so](route-lost-before-a-restart.md)
- [A router's ticket listed healthy links, and too high a range](routers-ticket.md)
- [Scoring a Kestrel run took minutes, and ignored an interrupt](scoring-took-minutes.md)
- [A second delay took over a lasting one's verdict](second-delay-took-a-verdict.md)
- [A drained link paged when its first window ended, inside a second](second-window-pages-for-a-drained-link.md)
- [Series lacked the losses that came before a flow's answers](series-lack-early-losses.md)
- [A shared page resolved as "Over", though a fault under it was only drained](shared-page-resolves-for-a-drained-fault.md)
- [Flows shrank and still counted as large](shrunk-flows-counted-as-large.md)
- [A site's window muted a named link in a provider's network](site-window-mutes-transit.md)
- [A slow clock left an early batch's probes unplaced](slow-clock-unplaces-an-early-batch.md)
- [A provider's silent router between two sites was put down to their own network](silent-provider-between-two-sites.md)
- [One test of whether the evidence justifies a place, which is not in the product](../one-test-for-a-place.md)
- [Wrong and missing names that had no test](names-with-no-test.md)
- [A router's verdict listed other links, and its name came and went](routers-name-came-and-went.md)
- [A policer that trials had filled was named](policer-filled-by-trials-was-named.md)
- [Lucky flows cleared every place but the one that they also crossed](lucky-flows-cleared-all-but-one-place.md)
- [Harm that was scattered over a router's addresses cleared the faulty link](scattered-harm-cleared-the-faulty-link.md)
- [A name on few flows outlasted its repair](name-on-few-flows-outlasted-its-repair.md)
- [A name was narrowed to a healthy link on nine probes](name-narrowed-on-half-a-second.md)
- [A router's own delay got a healthy link named](slow-router-misplaced-a-delay.md)
- [Three pages said what was not so](small-untruths-on-pages.md)
- [A report gave a spell the evidence of a later one](spell-gets-anothers-evidence.md)
- [A stopped agent made other sites lossy](stopped-reflector-made-loss.md)
- [Two kinds of row were misread in silence](ticket-rows-and-thousands-commas.md)
- [A timer closed a lasting delay on a way back](timer-closed-a-lasting-delay.md)
- [A whole list lacked traffic that had left the fault before anyone looked](traffic-leaves-before-the-survey.md)
- [A link in transit kept a site from before its name, and paged again](transit-link-kept-a-site.md)
- [An unmarked backlog could look fresh](unmarked-backlog-looks-fresh.md)
- [A site and a prefix read healthy together, though nothing measured the pair](unmeasured-pair-reads-healthy.md)
- [A restart during an outage lost a reroute](unproved-batches-lose-a-reroute.md)
- [`verdicts --watch` kept showing the old provider](watch-keeps-the-old-provider.md)
- [Watchers of an AS stalled a node](watchers-of-an-as-stall-a-node.md)
- [A fault on a site's only way in lost its share of traffic](way-in-loses-its-share.md)
- [A way in read dead and `refuted` when its site's agents stopped](way-in-read-dead-as-agents-stopped.md)
- [A weight of `########` and a column of lengths were passed over](weights-and-lengths-passed-over.md)
- [The seven limits, checked](../seven-limits-checked.md)
- [A checkpoint decided a dispute for the spoilt copy](checkpoint-decides-for-a-spoilt-copy.md)
- [A close read `healthy` until the next cut](close-moved-the-watermark-past-itself.md)
- [Closing a delay hid the next one](close-of-a-delay-hid-the-next.md)
- [A dead egress put the good one astray](dead-egress-fell-through.md)
- [An expected failure accepted any error](expected-failures-took-any-error.md)
- [A flow that died elsewhere kept a repaired link named](flow-dead-elsewhere-kept-a-name.md)
- [An MTU hole that was mended by "too big" never cleared](hole-mended-by-too-big-stayed-open.md)
- [Setting a long list came near the caller's timeout](long-list-nears-the-timeout.md)
- [A tunnel under a verdict hid a hole on its router's other links](old-tunnel-hid-a-new-hole.md)
- [A shorter route made a host pass for a firewall](shorter-route-made-a-host-a-firewall.md)
- [A closed verdict lent its date and place to a later fault](successor-took-a-later-fault.md)
- [A tunnel that stopped saying "too big" was never found](tunnel-that-became-a-hole.md)
- [Two `onlink` gateways on one device counted as one uplink](onlink-gateways.md)
- [Holes at rationed routers held up a name for a minute or more](rationed-routers-held-up-a-name.md)
- [A branch had no name where its siblings passed for one router](siblings-joined-as-one-router.md)
- [IPv6 prefixes were moved on an IPv4 link's list](ipv6-moved-on-an-ipv4-list.md)
- [A segment's list went wrong once its traffic had been moved](moved-traffic-left-a-list.md)
- [Steering IPv4 held up the name of the same link in IPv6](other-versions-move-held-up-a-name.md)
- [Replies that a router had lost to its own limit held up a name](old-lost-replies-held-up-a-name.md)
- [A first name erased what an unnamed spell had hurt](first-name-erased-an-unnamed-spell.md)
- [A firewall passed for the host once its way back changed](firewall-with-a-new-way-back.md)
- [Two agents under one name took the plan from each other](two-agents-under-one-name.md)
- [The agent's open bugs, and why they are open](../what-the-agent-cannot-tell.md)
- [A refused STAMP probe took another probe out of the counts](stamp-checksum-taken-for-an-id.md)
- [Three firewalls passed every challenge](firewalls-that-passed-a-challenge.md)
- [Branches of unequal length made loss on a healthy network](uneven-branches-made-a-host-a-firewall.md)
- [Changed tests, checked](../changed-tests-checked.md)
- [Why `TestPromisesOnLoopback` can fail](../loopback-promises-on-a-starved-machine.md)
- [A new cluster answered a read while it still needed every voter](read-before-the-founding.md)
- [`audit` did not say which file had rotted](audit-did-not-name-the-history.md)
- [A link's window did not hold that link when it went down](window-and-a-dead-link.md)
- [Advice moved traffic to a way that lost ten times more](advice-to-a-worse-way.md)
- [A link that was given by its two ends had no history](no-history-by-two-ends.md)
- [`credential issue` no longer took its name from a config file](credential-ignored-its-config.md)
- [A report charged time that nobody watched](report-charged-unseen-time.md)
- [A provider's report gave twice the true loss](report-took-a-rough-measure-for-the-worst.md)
- [An alert said that a fault was over while it was back](cleared-while-back-in-a-window.md)
- [A route change gave an AS path that never existed](route-change-from-a-stub.md)
- [An MTU hole was charged with another network's loss](mtu-hole-charged-with-anothers-loss.md)
- [A name kept the date of other harm, and a flap with no name came back under a new id](name-kept-another-harms-date.md)
- [A stuck shard waited for a copy that never loaded](stuck-shard-waited-for-a-loading-copy.md)
- [A leader whose disk was short sent no series](short-leader-sent-no-series.md)
- [A rule against SYNs with no MSS paged as total loss](syns-had-no-mss.md)
- [A live host that turned its firewall on was named](host-that-starts-to-refuse.md)
- [An agent on a router answered for other agents](agent-on-a-router-answered-for-others.md)
- [A repaired outage read 100% while a lighter fault kept it from being cleared](covered-outage-kept-its-loss.md)
- [Heavy loss on a few flows was cleared as it eased](heavy-loss-on-few-flows-cleared-as-it-eased.md)
- [A repaired link stayed open, since its hop's replies met a lossy way back too](hops-replies-kept-a-repaired-link-open.md)
- [A report charged planned work if its window was added late](late-window-was-not-planned.md)
- [A comma in a ticket's cell hid the cells after it](comma-in-a-ticket-cell.md)
- [A firewall that reset all TCP left its hosts healthy](firewall-resets-all-tcp.md)
- [The verdict on a firewall outlasted its removal](firewall-verdict-outlasted-it.md)
- [A probe port that is closed on one branch pages for good](probe-port-closed-on-one-branch.md)
- [A host that only refuses died with no verdict](refusing-host-died-unseen.md)
- [Hosts that refuse ten probes a second show loss](hosts-that-refuse-ten-a-second.md)
- [The last outside record](../last-outside-record.md)
- [Probes across a hole were missing from links' totals, and not unplaced](totals-lacked-probes-across-holes.md)
- [Alternatives through a silent router were called clear](advice-through-a-silent-router.md)
- [With all disks short, `drain` let the last holder of the history go](drain-let-the-last-short-history-go.md)
- [A do-not-probe row was dropped if its ticket had a # inside](forbidden-row-cut-off-by-its-ticket.md)
- [Another site's agent with the same private address hid a witness's heir](heir-hidden-by-another-site.md)
- [A whole list lacked a site whose evidence came after the last survey](late-evidence-missed-a-whole-list.md)
- [Remote write sent nothing while leaders kept restarting](remote-write-waited-for-each-leader.md)
- [A report took a window's edges from when its verdict changed](report-ignored-a-windows-edges.md)
- [Rescues could move a stuck shard for ever](rescues-outran-a-slow-copy.md)
- [A node with a short disk served no history, even of times that it had whole](short-disk-served-no-past.md)
- [A slow disk served series that went back](slow-disk-served-series-that-went-back.md)
- [Thirteen tests failed on a nearly full disk](tests-on-a-nearly-full-disk.md)
- [A window that was added after its verdict had ended excused no minutes](window-after-the-end-excused-nothing.md)
- [Remote write sent an outage's minutes as soon as one site was heard](remote-write-sent-before-most-sites-were-back.md)
- [A mistyped window, removed at once, excused past faults for good](removed-window-excused-for-good.md)
- [A verdict outlasts a firewall that drops the probe port and resets other TCP](firewall-drops-one-port-and-resets-the-rest.md)
- [`drain` and `remove` can still let some history go](gaps-in-drain.md)
- [An MTU hole's verdict cannot clear after a change of probe port](mtu-hole-outlasts-a-change-of-port.md)
- [One of several last routers resets all TCP, and its hosts read healthy](one-of-several-last-routers-resets.md)
- [A node gave up a checkpoint for its own stall](own-stall-ended-a-fetch.md)
- [A node with a short disk serves no history after a restart](short-disk-serves-no-history-after-a-restart.md)
- [A verdict outlasts a branch's firewall that opens all but the probe port](verdict-outlasts-a-branchs-firewall.md)
- [Ways of very different lengths make false loss](ways-of-different-lengths-make-loss.md)
- [A firewall's resets passed for a shorter way back, or for an open port](resets-passed-for-a-shorter-way-back.md)
- [A first batch was taken for a missing one](first-batch-taken-for-missing.md)
- [A restored solver watched an echo that its twin refused](restored-solver-watched-an-echo.md)
- [A steady 3% loss was shown as 14%](bad-second-taken-for-a-burst.md)
- [A name among rationed routers took up to 50 s](names-on-rations-were-late.md)
