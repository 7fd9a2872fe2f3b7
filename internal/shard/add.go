package shard

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// Results for a ref that is not defined yet wait this long, and this many at most, with so many replies in all.
// The rest wait as sums.
const (
	orphanWait       = time.Minute
	maxOrphans       = 1 << 15
	maxOrphanReplies = 1 << 20
	// While batches of their start are missing, the newest maxLateSums wait on as sums, up to backlogWait. Their agent is on the map for longer.
	backlogWait = 50 * time.Minute
	maxLateSums = maxSums / 4
	// restateAfter is the wait after which the agent is asked for its definitions again.
	restateAfter = 3 * time.Second
)

// Orphan is a result that arrived before its flow's definition, or before its clock was known. Its time is the cluster's.
type Orphan struct {
	Agent       topo.AgentID
	Incarnation uint64
	Arrived     clock.Time
	Probes      evidence.Probes
	// Replies stands for Probes.RTTs in a sum, which covers the Span before its time.
	Replies uint32
	Span    time.Duration
	// Everywhere is set if every shard was given it, since its agent had stated no site yet.
	Everywhere bool
	// Presumed is how it was dated.
	evidence.Presumed
}

// start is one incarnation of an agent.
type start struct {
	Agent       string
	Incarnation uint64
}

// Add takes a batch whose route has this shard, and does not keep it. offset is the
// cluster's time less the agent's. The evidence takes effect at the next cut.
func (s *Shard) Add(b *evidence.Batch, offset time.Duration, route Route) {
	s.add(b, dating{offset: offset}, route)
}

// dating says how a batch's times become the cluster's.
type dating struct {
	// offset makes nothing look newer than it is.
	offset time.Duration
	evidence.Presumed
}

// of returns the time by which evidence takes its place among the rest.
func (d dating) of(t clock.Time) clock.Time { return t.Add(d.placing()) }

func (d dating) placing() time.Duration {
	if d.Unproved {
		return d.Offset
	}
	return d.offset
}

func (s *Shard) add(b *evidence.Batch, date dating, route Route) {
	if route.First() == s.config.Index {
		s.Results += b.Results()
	}
	if s.inHand.batch, s.inHand.taken = b, 0; b.Recorded {
		s.topo.Retrace(func() { s.addRecorded(b, date) })
	} else {
		before := s.planner.Incarnation(b.ID.Agent)
		s.tryPlanner(func() { s.planner.Observe(b, date.offset) })
		s.topo.Retrace(func() { s.addLive(b, date, route, before) })
	}
	s.inHand.batch = nil
	s.doDueChores()
}

// AddEncoded is Add for a batch as it is sent.
func (s *Shard) AddEncoded(data []byte, offset time.Duration, route Route) error {
	return s.AddPresumed(data, offset, evidence.Presumed{}, route)
}

// AddPresumed is AddEncoded for a batch whose age may be unproved.
func (s *Shard) AddPresumed(data []byte, offset time.Duration, presumed evidence.Presumed, route Route) error {
	err := evidence.Decode(data, &s.batch)
	if err == nil {
		s.add(&s.batch, dating{offset, presumed}, route)
	}
	return err
}

func (s *Shard) addRecorded(b *evidence.Batch, date dating) {
	var refs, guests topo.Refs
	refused := map[evidence.Ref]bool{}
	shards, site, shard := make([]uint8, len(b.Flows)), "", 0
	for i := range b.Flows {
		def := &b.Flows[i]
		if def.Site != site {
			site, shard = def.Site, Of(def.Site)
		}
		shards[i] = uint8(shard)
		if shard != s.config.Index {
			continue
		}
		if id := s.defineRecorded(def); id != 0 {
			refs.Set(def.Ref, id)
		} else {
			refused[def.Ref] = true
		}
	}
	if len(s.topo.Flows) == 1 {
		return
	}
	for i, shard := range shards {
		if int(shard) != s.config.Index {
			s.overhear(&b.Flows[i], shard, &guests)
		}
	}
	s.addTraces(b, &refs, date)
	s.addTraces(b, &guests, date)
	// Files may be imported in any order, but analyze sorts them.
	order := tally.Overtaking
	if s.tally.KeepRecorded {
		order = tally.InOrder
	}
	for i := range b.Probes {
		p := &b.Probes[i]
		if id := refs.Get(p.Flow); id != 0 {
			s.tally.AddOrdered(s.topo.Flows[id].Agent, id, p, date.of(p.Time), order)
		} else if p.TTL == 0 && refused[p.Flow] {
			s.tally.Unplace(p.Sent)
		}
		s.inHand.taken++
	}
}

// addLive is told which start of the agent took orders before the batch.
func (s *Shard) addLive(b *evidence.Batch, date dating, route Route, before uint64) {
	agent := s.topo.AddAgent(b.ID.Agent, SiteOf(b))
	s.noteLateness(agent, b, date.offset)
	date = s.resolveDoubt(agent, b, date)
	order := s.noteNumber(agent, b, date)
	s.noteDoubt(b, date)
	s.unshelve(agent, b)
	b = s.define(agent, b)
	if current := s.planner.Incarnation(b.ID.Agent); current != before || current != b.ID.Incarnation && len(b.Flows) > 0 {
		s.topo.Lead(agent, current)
	}
	refs := s.topo.Refs(agent, b.ID.Incarnation)
	s.addTraces(b, refs, date)
	s.sendMirrors(b, refs, date)
	s.Traced = s.chart.AddTests(s.tally.Now, agent, b.AliasTests) || s.Traced
	// In a loop of their own, the look-ups' waits for memory overlap.
	s.ids = s.ids[:0]
	for i := range b.Probes {
		s.ids = append(s.ids, refs.Get(b.Probes[i].Flow))
	}
	s.noteSight(agent, s.ids)
	for i, id := range s.ids {
		switch p := &b.Probes[i]; {
		case id == 0 || date.Doubt > 0:
			o := Orphan{Agent: agent, Incarnation: b.ID.Incarnation, Probes: *p, Everywhere: route == Everywhere}
			o.Probes.Time, o.Presumed = date.of(p.Time), date.Presumed
			s.await(o)
		case date.Unproved:
			s.tally.AddPresumed(agent, id, p, uint32(len(p.RTTs)), date.of(p.Time), 0)
		default:
			s.tally.AddOrdered(agent, id, p, date.of(p.Time), order)
		}
		s.inHand.taken++
	}
	for _, ref := range b.Retired {
		if id := refs.Get(ref); id != 0 {
			s.topo.RetireName(id, b.ID.Incarnation, ref)
		}
	}
}

// await has a result wait for its definition, whole if there is room for its replies.
func (s *Shard) await(o Orphan) {
	if len(s.Waiting) >= maxOrphans || s.waitingReplies+len(o.Probes.RTTs) > maxOrphanReplies {
		s.sum(&o)
		return
	}
	o.Probes.RTTs = slices.Clone(o.Probes.RTTs)
	s.Waiting = append(s.Waiting, o)
	s.waitingReplies += len(o.Probes.RTTs)
}

func (s *Shard) countWaitingReplies() {
	s.waitingReplies = 0
	for i := range s.Waiting {
		s.waitingReplies += len(s.Waiting[i].Probes.RTTs)
	}
}

// SiteOf returns the site that a live batch states, if it states one.
func SiteOf(b *evidence.Batch) string {
	switch {
	case b.Hello != nil:
		return b.Hello.Site
	case len(b.Flows) > 0:
		return b.Flows[0].Site
	}
	return ""
}

func (s *Shard) addTraces(b *evidence.Batch, refs *topo.Refs, date dating) {
	// An agent restates a path together with its flow's definition.
	defined := map[evidence.Ref]bool{}
	for i := 0; i < len(b.Flows) && !b.Recorded; i++ {
		defined[b.Flows[i].Ref] = true
	}
	var restated restatement
	if len(defined) > 0 {
		restated = s.restatementOf(b, date)
	}
	for i := range b.Traces {
		t := &b.Traces[i]
		at, origin := date.of(t.Time), topo.Origin(0)
		if topo.Amends(t) && defined[t.Flow] {
			at, origin = restated.date(at), topo.Restated
		}
		if delete(defined, t.Flow); date.Unproved {
			origin |= topo.Presumed
		}
		id := refs.Get(t.Flow)
		switch waits := !b.Recorded && (id == 0 || date.Doubt > 0) && s.awaitTrace(b, *t, date, origin); {
		case waits || id == 0:
		case origin&topo.Restated != 0 && restated.unknownClock:
			s.tally.AddUndated(id, t, at, restated.latest(), origin)
		default:
			s.tally.AddTraceOf(id, t, at, origin)
		}
	}
}

// settleOrphans queues the results whose flows have been defined since, and returns whom to ask about the rest.
func (s *Shard) settleOrphans(now clock.Time) (overdue []start) {
	s.settleStrays(now)
	stampArrivals(s.Sums, now)
	stampArrivals(s.Waiting, now)
	if s.sumsAreDue(now) {
		overdue = s.settleSums(now)
	}
	queue := func(id topo.FlowID, o *Orphan) { s.tally.AddProbes(o.Agent, id, &o.Probes, o.Probes.Time) }
	stays := func(_ int, o *Orphan) bool {
		s.sum(o)
		return false
	}
	overdue = append(overdue, s.settle(&s.Waiting, now, queue, stays)...)
	s.countWaitingReplies()
	return overdue
}

func stampArrivals(waiting []Orphan, now clock.Time) {
	for i := len(waiting) - 1; i >= 0 && waiting[i].Arrived == 0; i-- {
		waiting[i].Arrived = now
	}
}

// hopeless reports whether a definition that has been awaited for so long will not come.
func (s *Shard) hopeless(who start, waited time.Duration) bool {
	if waited <= orphanWait {
		return false
	}
	run := s.Shelf.Starts[who]
	return waited > backlogWait || !run.lacks()
}

// sender remembers the refs of the last start that was asked for, since evidence waits in runs of one batch.
type sender struct {
	who  start
	refs *topo.Refs
}

func (last *sender) refsOf(m *topo.Map, who start) *topo.Refs {
	if who != last.who {
		*last = sender{who, m.Refs(m.FindAgent(who.Agent), who.Incarnation)}
	}
	return last.refs
}

// settle asks stays about each that has waited for orphanWait, if its definition may be in a missing batch.
// One that does not stay is for it to sum up or give up.
func (s *Shard) settle(orphans *[]Orphan, now clock.Time, queue func(topo.FlowID, *Orphan), stays func(i int, o *Orphan) bool) (overdue []start) {
	waiting := *orphans
	// A crash must not leave any both queued and waiting.
	kept := waiting[:0]
	*orphans = nil
	var last sender
	for i := range waiting {
		o := &waiting[i]
		s.inHand.orphans = [2][]Orphan{kept, waiting[i:]}
		waited, who := now.Sub(o.Arrived), start{s.topo.Agents[o.Agent].Name, o.Incarnation}
		if id := last.refsOf(s.topo, who).Get(o.Probes.Flow); id != 0 {
			switch first, unsure := o.Probes.Time.Add(-o.Span), o.Doubt > 0 && s.Shelf.Starts[who].Shifted; {
			case !o.Unproved:
				queue(id, o)
			case unsure && s.awaitsClock(who, waited):
				kept = append(kept, *o)
			case unsure && s.amidProved(id, first) && s.succeeded(id, who):
				s.giveUp(o)
			default:
				s.tally.AddPresumed(o.Agent, id, &o.Probes, o.Replies+uint32(len(o.Probes.RTTs)), first, o.Span+o.Doubt)
			}
			continue
		}
		if waited > orphanWait {
			if s.hopeless(who, waited) {
				s.giveUp(o)
			} else if stays(i, o) {
				kept = append(kept, *o)
			}
			continue
		}
		if waited > restateAfter && (overdue == nil || overdue[len(overdue)-1] != who) {
			overdue = append(overdue, who)
		}
		kept = append(kept, *o)
	}
	clear(waiting[len(kept):])
	*orphans, s.inHand.orphans = kept, [2][]Orphan{}
	return overdue
}
