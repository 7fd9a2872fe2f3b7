package panel

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

const (
	// An order to trace a hop stays in the plan for hopStands. One for whole paths, which may
	// have to wait for room at their target, stays until it is served, or for pathsStand.
	hopStands, pathsStand = 3 * time.Second, 15 * time.Second
	// Orders lapse if the solver is silent for so long.
	ordersStand = 10 * time.Second
	// An agent may go on with extra probes for so long after they were last granted.
	overrun = 1500 * time.Millisecond
	// RenewEvery is how often they must be granted again, at the next cut, so that this never runs out.
	RenewEvery = overrun / 2
)

// Probe is a standing order.
type Probe struct {
	Flow topo.FlowID
	TTL  uint8
	Rate float32
}

// Trace is an order to measure a hop, or a whole path.
type Trace struct {
	Flow topo.FlowID
	TTL  uint8
	At   clock.Time
}

// Errand is an order to trace a guest, for the shard of its site.
type Errand struct {
	Site, Agent string
	Incarnation uint64
	Ref         evidence.Ref
	TTL         uint8
}

// Siblings is a call for new flows like Flow.
type Siblings struct {
	Flow       topo.FlowID
	Tag, Group uint32
	Rate       float32
	At         clock.Time
	// Had lists the agent's flows to the destination that are not new. It is replaced, never changed.
	Had []topo.FlowID
	// Total is how many the agent is to hold.
	Total uint8
}

// Obey takes the solver's orders. What they draw is in the next report, and what they probe in Requests at once.
func (d *Desk) Obey(orders *seam.Orders) {
	open := make(map[seam.TrialID]*Trial, len(d.Trials))
	for _, t := range d.Trials {
		open[t.ID] = t
	}
	trials := make([]*Trial, len(orders.Trials))
	for i := range orders.Trials {
		o := &orders.Trials[i]
		if trials[i] = open[o.Trial]; trials[i] == nil {
			trials[i] = &Trial{ID: o.Trial}
		}
		delete(open, o.Trial)
		d.obey(trials[i], o)
	}
	for _, t := range open {
		d.drop(t)
	}
	d.Trials, d.Policed, d.Obeyed = trials, orders.Policed, d.Tally.Now
	d.setPins(orders.Pins)
	d.Tally.Detour = orders.Detour
}

func (d *Desk) obey(t *Trial, o *seam.Order) {
	t.Named = o.Named
	for i := range o.Draws {
		if draw := &o.Draws[i]; draw.Shards == 0 || draw.Shards>>d.Shard&1 != 0 {
			d.draw(t, draw)
		}
	}
	for _, p := range o.Probes {
		if id := d.find(p.Flow); id != 0 {
			d.follow(t, id)
			t.setRate(id, p.TTL, p.Rate)
		}
	}
	for _, trace := range o.Traces {
		if id := d.find(trace.Flow); id != 0 {
			d.follow(t, id)
			d.trace(t, id, trace.TTL)
		}
	}
	for _, s := range o.Siblings {
		if id := d.find(s.Flow); id != 0 {
			d.follow(t, id)
			had := d.siblingsOf(id)
			d.Groups++
			t.Siblings = append(t.Siblings, Siblings{id, s.Tag, d.Groups, s.Rate, d.Tally.Now, had, uint8(min(len(had)+int(s.Count), math.MaxUint8))})
		}
	}
	if len(o.Census) > 0 {
		t.News.Reach = d.place(o.Census).reach()
	} else if o.CensusTo.IsValid() {
		t.News.Reach = d.census(d.flowsTo(o.CensusTo))
	}
}

func (d *Desk) trace(t *Trial, id topo.FlowID, ttl uint8) {
	if d.Map.Flows[id].Guest {
		d.sendErrand(id, ttl)
	} else {
		t.Traces = append(t.Traces, Trace{id, ttl, d.Tally.Now})
	}
}

func (d *Desk) sendErrand(id topo.FlowID, ttl uint8) {
	if f := &d.Map.Flows[id]; !f.Recorded {
		d.Errands = append(d.Errands, Errand{d.Map.Sites[f.Site].Name, d.Map.Agents[f.Agent].Name, f.Incarnation, f.Ref, ttl})
	}
}

// Run takes an errand from another shard.
func (d *Desk) Run(e Errand) {
	if id := d.Map.Refs(d.Map.FindAgent(e.Agent), e.Incarnation).Get(e.Ref); id != 0 {
		d.Favours = append(d.Favours, Trace{id, e.TTL, d.Tally.Now})
	}
}

// follow reports whether the trial did not follow the flow before.
func (d *Desk) follow(t *Trial, id topo.FlowID) bool {
	at, found := slices.BinarySearch(t.Flows, id)
	if found {
		return false
	}
	if len(d.followers[id]) == 0 {
		d.Tally.Flows[id].Followed, d.Flows[id].Live = true, d.live(id)
	}
	t.Flows, d.followers[id] = slices.Insert(t.Flows, at, id), append(d.followers[id], t)
	return true
}

func (d *Desk) drop(t *Trial) {
	for _, id := range t.Flows {
		if d.followers[id] = slices.DeleteFunc(d.followers[id], func(o *Trial) bool { return o == t }); len(d.followers[id]) == 0 {
			delete(d.followers, id)
			d.Tally.Flows[id].Followed, d.Flows[id].Aimed = d.pinned[id], 0
		}
	}
}

func (t *Trial) findProbe(id topo.FlowID, ttl uint8) (int, bool) {
	return slices.BinarySearchFunc(t.Probes, Probe{Flow: id, TTL: ttl}, func(a, b Probe) int {
		return cmp.Or(cmp.Compare(a.Flow, b.Flow), cmp.Compare(a.TTL, b.TTL))
	})
}

func (t *Trial) setRate(id topo.FlowID, ttl uint8, rate float32) {
	switch at, found := t.findProbe(id, ttl); {
	case rate > 0 && found:
		t.Probes[at].Rate = rate
	case rate > 0:
		t.Probes = slices.Insert(t.Probes, at, Probe{id, ttl, rate})
	case found:
		t.Probes = slices.Delete(t.Probes, at, at+1)
	}
}

// take has a trial follow a flow that it is told of, and probe it at no less than rate.
func (d *Desk) take(t *Trial, id topo.FlowID, tag, group uint32, rate float32) (isNew bool) {
	t.News.Drawn = append(t.News.Drawn, seam.Drawn{Flow: d.view(id), Tag: tag, Group: group})
	if at, found := t.findProbe(id, 0); !found || t.Probes[at].Rate < rate {
		t.setRate(id, 0, rate)
	}
	return d.follow(t, id)
}

// siblingsOf returns the traced flows that the flow's agent holds to its destination.
func (d *Desk) siblingsOf(id topo.FlowID) (ids []topo.FlowID) {
	f := &d.Map.Flows[id]
	for _, other := range d.Map.DestFlows(f.Dest) {
		o := &d.Map.Flows[other]
		if o.Agent == f.Agent && o.Incarnation == f.Incarnation && o.Steerable() && o.Traced != 0 && !o.Reflects && !d.Tally.Flows[other].Echo {
			ids = append(ids, other)
		}
	}
	return ids
}

func (d *Desk) gatherSiblings(t *Trial) {
	for i := range t.Siblings {
		s := &t.Siblings[i]
		for _, id := range d.siblingsOf(s.Flow) {
			if len(s.Had) < int(s.Total) && !slices.Contains(s.Had, id) {
				s.Had = append(slices.Clip(s.Had), id)
				d.take(t, id, s.Tag, s.Group, s.Rate)
			}
		}
	}
	t.Siblings = slices.DeleteFunc(t.Siblings, func(s Siblings) bool {
		return len(s.Had) == int(s.Total) || d.Tally.Now.Sub(s.At) > pathsStand
	})
}

// Requests returns the probing that pins and trials want now. It holds until the next call. Pins outlast a silent solver, which will need their counts.
func (d *Desk) Requests() (requests []planner.Request) {
	if len(d.Pins) > 0 {
		requests = append(requests, d.pinRequest())
	}
	if d.Tally.Now.Sub(d.Obeyed) > ordersStand {
		return requests
	}
	if probes := d.traces(nil, &d.Favours); len(probes) > 0 {
		requests = append(requests, planner.Request{Probes: probes})
	}
	d.warmProbed()
	probes, rations := d.probes[:0], d.newRations()
	for rank, t := range d.Trials {
		first := len(probes)
		probes = d.traces(probes, &t.Traces)
		for _, s := range t.Siblings {
			probes = append(probes, planner.Probe{Flow: s.Flow, Siblings: s.Total})
		}
		for _, p := range t.Probes {
			if d.Tally.Flows[p.Flow].Echo {
				if p.Flow = d.Map.Flows[p.Flow].Mirror; p.Flow == 0 || p.TTL != 0 {
					continue
				}
			}
			probes = append(probes, planner.Probe{Flow: p.Flow, TTL: p.TTL, Rate: p.Rate})
		}
		if !t.Named {
			probes = probes[:first+len(rations.apply(probes[first:]))]
		}
		if len(probes) > first {
			requests = append(requests, planner.Request{Priority: float64(-rank), Probes: slices.Clip(probes[first:])})
		}
	}
	d.probes = probes
	return requests
}

// warmProbed fetches what granting the trials' probes will touch of their flows.
func (d *Desk) warmProbed() {
	var sum uint32
	for _, t := range d.Trials {
		for _, p := range t.Probes {
			f := &d.Map.Flows[p.Flow]
			sum += uint32(f.Agent) + uint32(f.Path.TTL[0]) + uint32(f.Tuple.Size) + uint32(d.Tally.Flows[p.Flow].Tried) + uint32(d.Flows[p.Flow].Until)
		}
	}
	runtime.KeepAlive(sum)
}

// traces drops the orders that have stood long enough, and appends the rest.
func (d *Desk) traces(probes []planner.Probe, orders *[]Trace) []planner.Probe {
	*orders = slices.DeleteFunc(*orders, func(o Trace) bool {
		if o.TTL == 0 {
			return d.Map.Flows[o.Flow].Traced > o.At || d.Tally.Now.Sub(o.At) > pathsStand
		}
		return d.Tally.Now.Sub(o.At) > hopStands
	})
	for _, o := range *orders {
		probes = append(probes, planner.Probe{Flow: o.Flow, TTL: o.TTL, Retrace: o.At})
	}
	return probes
}

// Granted notes the extra probes that the flow's agent is told to send.
func (d *Desk) Granted(id topo.FlowID, ttl uint8, rate float32) {
	if ttl != 0 {
		d.Flows[id].Aimed = max(d.Flows[id].Aimed, rate)
		return
	}
	d.boost(id, rate)
	if mirror := d.Map.Flows[id].Mirror; mirror != 0 {
		d.boost(mirror, rate)
	}
}

func (d *Desk) boost(id topo.FlowID, rate float32) {
	f, now := &d.Flows[id], d.Tally.Now
	if f.Until.Add(resultsLag) < now {
		f.From, f.Extra = now, 0
	}
	// Results of a higher rate are still on their way.
	f.Extra, f.Until = max(rate, 0.75*f.Extra), now.Add(overrun)
}

// Steady is the planner's hook of that name.
func (d *Desk) Steady(id topo.FlowID, rate, share float32) float32 {
	f := &d.Flows[id]
	for _, most := range [...]float32{f.Most, f.Backoff} {
		if most > 0 {
			rate = min(rate, most)
		}
	}
	f.Planned, f.Lately, f.Share = rate, f.Planned, share
	return rate
}
