package incident

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const (
	// MostWitnesses on a stretch miss a harm to a tenth of its flows about once in 1,000 times.
	MostWitnesses = 64
	// keptAway more are kept that have left the stretch or fallen silent, since they may come back.
	keptAway = 16
	// Groups after the first get half as many.
	mostGroups = 4
)

// A group is the witnesses of one harm.
type group struct {
	ID                             uint32
	Placed, Recorded               bool
	Baseline, Rate, Share, AddedMs float64
	Members                        []*witness
	// Onset is when the harm began, and Rerouted when a witness of a delay last changed its way.
	Onset, Rerouted clock.Time

	// Sight is that of its last reading. Seen is when that last was not unseen. Filled is when it was last offered witnesses, and Searched when it last asked for some.
	Sight                  event
	Seen, Filled, Searched clock.Time
	// Started is when it was pinned, or when cuts last resumed.
	Started clock.Time
	// Settled is when it was last read as hurt, or when it will have been watched again for a while.
	// Felt is the latest harm that any reading has found.
	Settled, Felt clock.Time
	// Lost is set from when it is unseen until its harm is shown again, which is then not taken for granted.
	Lost bool
	// Eased is set while it is probed hard, and Calm is when its present calm began.
	Eased bool
	Calm  clock.Time
	// Strong is when its harm was last at about its full size, and Traced when enough witnesses had been traced in the calm since.
	// Drained is when it was last read so.
	Strong, Traced, Drained clock.Time
	// Changed is when its harm took its present size, and Sifted when a witness was last excused.
	Changed, Sifted clock.Time
	// HopShows is set once the hop past the stretch has been seen to suffer as the witnesses do, and Asking while only that hop can tell.
	HopShows, Asking bool
	// Waived is set while it is well only by another group's proof.
	Waived bool
	// SizeMs is the delay when it was last measured, and PastStep how many routers in a row show that it is still there.
	SizeMs   float64
	PastStep int
	// ShiftMs is what the round trips of its sufferers gained as the harm ended, until that is undone. TripsKept is when it last noted them under the harm.
	ShiftMs   float64
	TripsKept clock.Time
	// BeganLight is set if it was made for a light loss, whatever Rate has come to be.
	BeganLight bool
	// AtRest is as in Panel.
	AtRest bool
	// Unmoved is set once a delay has been seen on flows that kept their ways.
	Unmoved bool
	// Kills is set once its stretch has been seen to drop all of some flows, beside the lesser loss that it is about.
	Kills bool
	// Sampled holds the new flows that have got through its stretch, since its dead ones were lost.
	Sampled []seam.FlowID

	// Clumps is set if it was last read as light loss that comes in clumps. Pins need that between readings, so it is saved.
	Clumps bool
	// Echoed is set if it had echoes at its last reading. Watch needs that between readings, so it is saved.
	Echoed bool
	// echoes are those of the other incidents, and serve only within one reading.
	echoes []echo
}

// A Panel is the flows that a trial puts forward as witnesses of one harm. Its fields are as in verdict.Group.
type Panel struct {
	ID                    uint32
	Placed, Recorded      bool
	Baseline, Rate, Share float64
	Added                 time.Duration
	// Bursts is set if the harm was seen to pause and come back.
	Bursts bool
	// AtRest is set if the harm was seen on a link's steady probes alone. A lossy host may then be among the flows that suffer, and is no part of it.
	AtRest bool
	// Flows come in the order of their worth.
	Flows []Candidate
	// Worse are flows across the same place that lose far more.
	Worse []Candidate
}

// A Candidate is such a flow. Its fields are as in verdict.Witness.
type Candidate struct {
	*seam.Flow
	From, To int
	Suffered bool
	// RTTs are those without a delay: end to end, and then to each hop.
	RTTs []time.Duration
}

func (in *Incident) witnesses() iter.Seq[*witness] {
	return func(yield func(*witness) bool) {
		for _, g := range in.Groups {
			for _, w := range g.Members {
				if w.Agent != "" && !yield(w) {
					return
				}
			}
		}
	}
}

func (in *Incident) group(id uint32) *group {
	if i := slices.IndexFunc(in.Groups, func(g *group) bool { return g.ID == id }); i >= 0 {
		return in.Groups[i]
	}
	return nil
}

// Watch makes a group of the panel, or fills up the one that it already has.
func (in *Incident) Watch(p *Panel, now clock.Time) {
	defer in.WatchWorse(p, now)
	g := in.group(p.ID)
	if g == nil && len(in.Groups) >= mostGroups {
		in.Groups = slices.DeleteFunc(in.Groups, func(g *group) bool { return g.Sight == readWell })
	}
	switch {
	case !in.Open() || len(p.Flows) == 0:
		return
	case g == nil && !p.Placed && in.Former == nil && in.covers(p):
		return
	case g == nil && !p.Placed && p.Added > 0 && in.Detoured(0, 2*p.Added):
		return // A far smaller delay after a reroute is likely the longer way itself, which no repair will end.
	case g == nil && len(in.Groups) > 0 && p.Added > 0 && milliseconds(p.Added) < leastDelayMs:
		return
	case g == nil && len(in.Groups) >= mostGroups && !in.makeRoom(now):
		return
	case g == nil:
		g = &group{ID: p.ID, Placed: p.Placed, Recorded: p.Recorded, Started: now, Baseline: p.Baseline, Onset: in.Verdict.Since, Seen: now, Strong: now.Add(-lately)}
		g.BeganLight, g.AtRest = in.beganLight(p), p.AtRest
		if in.Pause > 0 && p.Added == 0 {
			g.Baseline = min(g.Baseline, usualLoss) // The flows' past holds earlier spells.
		}
		// A short past may have lost nothing by luck.
		g.Baseline = max(g.Baseline, min(usualLoss, p.Rate*p.Share/3))
		if in.Groups = append(in.Groups, g); p.Bursts && len(in.Groups) == 1 {
			in.paused(time.Second)
		}
	case g.Filled != 0 && (now.Sub(g.Filled) < lately || !g.lacks(len(p.Flows), now)):
		return
	}
	g.Rate, g.Share, g.AddedMs = p.Rate, p.Share, milliseconds(p.Added)
	var fresh []*witness
	for _, c := range p.Flows {
		if slices.ContainsFunc(g.Members, func(w *witness) bool { return w.key() == c.Key() && w.crosses() && !g.reports(w, now) }) {
			continue
		}
		w := newWitness(c.Flow, c.From, c.To)
		if w.Suffered = c.Suffered; g.AddedMs > 0 {
			w.RTTMs, w.JitterMs = milliseconds(c.RTTs[0]), milliseconds(c.Jitter)
			for _, rtt := range c.RTTs[1:] {
				w.HopRTTsMs = append(w.HopRTTsMs, milliseconds(rtt))
			}
		} else {
			w.Past = max(in.Verdict.Since, now.Add(-holdoutsOver))
		}
		// In time flows take a standing queue for their usual round trip, and its end would then look like another way back.
		if c.Since < g.Onset && now.Sub(g.Onset) < time.Minute {
			w.Reverse.UsualMs = milliseconds(c.Usual)
		}
		fresh = append(fresh, w)
	}
	in.fill(g, fresh, now)
}

// makeRoom drops the group that has been calm for longest, and reports whether there was one.
// Harm that goes on needs witnesses more than harm that has stopped, or their calm would clear the verdict in its midst.
// If there is none, the harm that finds no room keeps the verdict open for as long as its trial goes on offering it.
func (in *Incident) makeRoom(now clock.Time) bool {
	calmest := -1
	for i, g := range in.Groups {
		settled := g.Sight == readCalm && g.Calm != 0 && now.Sub(g.Calm) > 2*lately
		if settled && !g.Placed && (calmest < 0 || g.Calm < in.Groups[calmest].Calm) {
			calmest = i
		}
	}
	if calmest >= 0 {
		in.Groups, in.Stale = slices.Delete(in.Groups, calmest, calmest+1), true
		return true
	}
	for _, g := range in.Groups {
		g.Settled = max(g.Settled, now.Add(2*lately))
	}
	return false
}

// covers reports whether a panel is only a lesser harm, beside another fault or to hosts that already have witnesses. That may be what is left of theirs, or an echo.
func (in *Incident) covers(p *Panel) bool {
	if len(in.Groups) > 0 && in.Groups[0].Echoed && 2.5*p.Rate < in.Groups[0].Rate {
		return true
	}
	watched := 0
	for _, c := range p.Flows {
		if in.Watches(c.Tuple.Dst) {
			watched++
		}
	}
	return 4*watched > 3*len(p.Flows) && slices.ContainsFunc(in.Groups, func(g *group) bool { return g.Sight != readUnseen && g.Rate*g.Share > 1.5*p.Rate*p.Share })
}

// Keep drops the groups for which it is told so, by their ids and the flows that suffered, and returns how many are left.
// It is for harm that has been shown to be another's, or that a narrower group now stands for.
func (in *Incident) Keep(wanted func(id uint32, placed bool, flows []*seam.Flow) bool) int {
	in.Groups = slices.DeleteFunc(in.Groups, func(g *group) bool {
		drop := !wanted(g.ID, g.Placed, flowsOf(g.Members, func(w *witness) bool { return w.Suffered && w.crosses() }))
		in.Stale = in.Stale || drop
		return drop
	})
	return len(in.Groups)
}

// Sufferers returns the flows that are on their stretches, and have lately had bad probes or are dead.
func (in *Incident) Sufferers() (flows []*seam.Flow) {
	for _, g := range in.Groups {
		if g.Sight == readHurt {
			flows = append(flows, flowsOf(g.Members, func(w *witness) bool {
				return w.crosses() && w.counts().from(in.LastHurt.Add(-blindAfter)).sum().Bad > 0
			})...)
		}
	}
	return flows
}

// Watches reports whether it has a witness to a host.
func (in *Incident) Watches(host netip.Addr) bool {
	for w := range in.witnesses() {
		if w.Tuple.Dst == host {
			return true
		}
	}
	return false
}

// Detoured reports whether the witnesses of a delay of at least some size have changed their way since a time.
func (in *Incident) Detoured(since clock.Time, size time.Duration) bool {
	return slices.ContainsFunc(in.Groups, func(g *group) bool { return g.Rerouted > since && g.AddedMs >= size.Seconds()*1000 })
}

// Has reports whether it has a group with the id.
func (in *Incident) Has(id uint32) bool { return in.group(id) != nil }

// IsDrained reports whether the group with an id was last read so.
func (in *Incident) IsDrained(id uint32) bool {
	g := in.group(id)
	return g != nil && g.Drained == in.ReadAt
}

// Recovered reports whether the group with an id is well.
func (in *Incident) Recovered(id uint32) bool {
	g := in.group(id)
	return g != nil && g.Sight == readWell
}

// Revived reports whether it has witnesses on their stretches, and probes get through on all of them.
func (in *Incident) Revived() (seen bool) {
	for w := range in.witnesses() {
		c := w.Counts.from(w.Counts.newest().Add(-blindAfter)).sum()
		if w.crosses() && c.Sent > 0 && c.Bad == c.Sent {
			return false
		}
		seen = seen || w.crosses() && c.Sent > 0
	}
	return seen
}

// Mostly reports whether something holds for most of the flows that suffered in some group.
func (in *Incident) Mostly(holds func(*seam.Flow) bool) bool {
	return slices.ContainsFunc(in.Groups, func(g *group) bool { return g.mostly(holds) })
}

func flowsOf(ws []*witness, wanted func(*witness) bool) (flows []*seam.Flow) {
	for _, w := range ws {
		if w.Flow != nil && wanted(w) {
			flows = append(flows, w.Flow)
		}
	}
	return flows
}

// useful reports whether a witness can show how its stretch is, or is too new to tell.
func (g *group) useful(w *witness, now clock.Time) bool {
	return w.crosses() && w.Cover == 0 && (g.reports(w, now) || now.Sub(w.Pinned) < lately)
}

// lacks reports whether the group has under half of the witnesses that could be had.
func (g *group) lacks(available int, now clock.Time) bool {
	return 2*len(keep(g.Members, func(w *witness) bool { return g.useful(w, now) && !w.Estimated })) < min(available, MostWitnesses/2)
}

// loneAgent returns the agent that has all of a calm group's useful witnesses, if its proof needs another's too.
func (g *group) loneAgent(now clock.Time) string {
	useful := keep(g.Members, func(w *witness) bool { return g.useful(w, now) })
	if g.Sight == readHurt || distinct(useful, agentOf) != 1 || distinct(g.Members, agentOf) < 3 {
		return ""
	}
	return useful[0].Agent
}

// fill adds witnesses as far as there is room. Those that are of no use at present make way, but for a few that suffered or show a drain.
func (in *Incident) fill(g *group, fresh []*witness, now clock.Time) {
	room := MostWitnesses
	if g != in.Groups[0] {
		room /= 2
	}
	members := keep(g.Members, func(w *witness) bool {
		better := func(o *witness) bool { return o.RTTMs > 0 && o.key() == w.key() }
		return g.useful(w, now) && (!w.Estimated || !slices.ContainsFunc(fresh, better))
	})
	absent := func(w *witness) bool {
		return !slices.ContainsFunc(members, func(o *witness) bool { return o.key() == w.key() })
	}
	had, lone := len(members), g.loneAgent(now)
	for _, w := range fresh {
		if (len(members) < room || (w.RTTMs > 0 || w.Suffered || lone != "" && w.Agent != lone) && len(members) < room+keptAway) && absent(w) {
			w.Pinned, members = now, append(members, w)
		}
	}
	if g.Filled = now; len(members) == had {
		return
	}
	room = len(members) + keptAway
	slices.SortStableFunc(g.Members, func(a, b *witness) int { return cmp.Compare(b.Left, a.Left) })
	for _, w := range g.Members {
		if len(members) < room && (w.Suffered || w.Agent == "" || g.leftWithHarm(w)) && absent(w) {
			members = append(members, w)
		}
	}
	g.Members, in.Stale = members, true
}

// restart has a group read afresh, with the counts that shards hold from some time on.
func (g *group) restart(now, from clock.Time) {
	g.Sight, g.Seen, g.Started = readHurt, now, now
	g.Strong, g.Traced = from, 0
	for _, w := range g.Members {
		if w.Counts, w.Hop, w.Pinned, w.Excuse = nil, nil, now, noExcuse; g.AddedMs == 0 {
			w.Past = from
		}
	}
}

// note keeps what the pins need of a reading.
func (g *group) note(r *Reading, now clock.Time) {
	g.Sight, g.Eased, g.Calm, g.Changed = r.sight, r.eased || r.sight == readCalm, r.Calm, r.Changed
	if r.sight != readUnseen && !r.carried && (r.LastHurt != 0 || r.Calm != 0) {
		g.Seen = now
	}
	if g.Lost = r.sight == readUnseen || g.Lost && r.sight != readHurt; r.sight == readHurt {
		g.Settled, g.Felt = max(g.Settled, now), max(g.Felt, r.LastHurt)
	}
	if r.drained {
		g.Drained = now
	}
	if g.Waived = r.waived; r.sight == readHurt {
		g.Traced = 0
	} else if r.traced {
		g.Traced = cmp.Or(g.Traced, now)
	}
}

// rebase has witnesses take their new paths for their own, if they go on suffering there.
// Harm with a place must still enter it by the same address: the router before that may show another.
func (g *group) rebase(now clock.Time) bool {
	moved := keep(g.Members, func(w *witness) bool {
		return w.Suffered && w.Position != onStretch && w.Flow.Reached && !w.crosses() && (!g.Placed || w.farHop().IsValid() && slices.Contains(pathOf(w.Flow), w.farHop()))
	})
	// Replies that come far too early give no counts, so the few that took a longer way would speak for all.
	early := keep(moved, func(w *witness) bool {
		return g.AddedMs > 0 && w.Reverse.LastMs > 0 && w.Reverse.LastMs < w.RTTMs-w.earlyMs(g)
	})
	if !g.Placed && 2*len(early) > len(moved) || !g.stillSuffer(moved, now) {
		return false
	}
	for _, w := range moved {
		path, from, to := pathOf(w.Flow), 0, len(w.Flow.Hops)+1
		if g.Placed {
			to = slices.Index(path, w.farHop()) + 1
			from = max(0, to-w.To+w.From)
		}
		if w.shelveBaseline(); g.AddedMs == 0 {
			w.Home = new(w.Witness)
		}
		w.Left, w.Back, w.Reverse, w.TripMs = 0, w.Flow.Back, reverse{}, milliseconds(w.Flow.Usual)
		if w.Path, w.PathSince, w.From, w.To, w.Position = path, w.Flow.Since, from, to, onStretch; g.AddedMs > 0 && w.RTTMs > 0 {
			w.RTTMs, w.HopRTTsMs, w.RoomMs, w.Back, w.Estimated = max(w.RTTMs+w.LateMs-g.AddedMs, 0.001), nil, 0, w.Flow.Back, true
			g.Rerouted = now
		}
	}
	return true
}

// allowDetour drops the baselines of witnesses that have grown later than the delay explains, just as others were rerouted.
// Their ways back have likely changed too, which no trace shows.
func (g *group) allowDetour(now clock.Time) (changed bool) {
	for _, w := range g.Members {
		if now.Sub(g.Rerouted) <= proofTakes && w.crosses() && w.RTTMs > 0 && !w.Estimated && w.LateMs > 1.25*g.AddedMs+leastDelayMs {
			w.loseBaseline(g, g.Rerouted)
			changed = true
		}
	}
	return changed
}

func (g *group) reports(w *witness, now clock.Time) bool {
	return now.Sub(w.Counts.newest()) <= g.blindAfter()
}

func (g *group) blindAfter() time.Duration {
	if g.Recorded {
		return recordedSlack * blindAfter
	}
	return blindAfter
}

// record returns the group as a verdict's record holds it.
func (g *group) record() verdict.Group {
	r := verdict.Group{ID: g.ID, Placed: g.Placed, Recorded: g.Recorded, Baseline: g.Baseline, Rate: g.Rate, Share: g.Share, AddedMs: g.AddedMs, Unmoved: g.Unmoved, Strong: g.Strong, ShiftMs: g.ShiftMs}
	for _, w := range g.Members {
		r.Witnesses = append(r.Witnesses, w.record())
	}
	return r
}

func (g *group) inClumps(in *Incident) bool {
	return in.Pause > 0 && g.AddedMs == 0 && g.Rate < clumpedUnder
}
