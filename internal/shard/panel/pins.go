package panel

import (
	"runtime"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// Pin is a pin that concerns this shard. All but the order itself may be lost, at the cost of some repeated news.
type Pin struct {
	seam.Pin
	// Aims holds the hops of all the orders with this key. It is replaced with them, never changed.
	Aims []Aim
	// Flow is the flow that has its key now, or 0.
	Flow topo.FlowID
	// Told is set once the solver has had that flow's description, and Replayed once it has had the counts since Past.
	Told, Replayed bool
	// Live is what it was last told.
	Live bool
	// Sent is when another shard was last asked to trace the flow.
	Sent clock.Time
}

// Aim is the probes a second at one hop.
type Aim struct {
	TTL  uint8
	Rate float32
}

// setPins keeps the pins whose agents the shard knows.
func (d *Desk) setPins(orders []seam.Pin) {
	if len(orders)+len(d.Pins) == 0 {
		return
	}
	pins := d.sparePins[:0]
	d.pinPlaces.Clear()
	placeOf := func(key *seam.Key, hash uint32) int32 {
		return d.pinPlaces.Find(hash, func(n int32) bool { return pins[n-1].Key == *key }) - 1
	}
	for i := range orders {
		o := &orders[i]
		if d.Map.FindAgent(o.Agent) == 0 && (!o.Echo || !d.Map.IsSource(topo.IPOf(o.Tuple.Dst))) {
			continue
		}
		hash := topo.TupleOf(o.Tuple).Hash()
		at := placeOf(&o.Key, hash)
		if at < 0 {
			at, pins = int32(len(pins)), append(pins, Pin{Pin: *o})
			d.pinPlaces.Add(hash, at+1)
		}
		pins[at].merge(o)
	}
	for i := range d.Pins {
		old := &d.Pins[i]
		at := placeOf(&old.Key, topo.TupleOf(old.Tuple).Hash())
		if at < 0 {
			d.unpin(old.Flow)
			continue
		}
		p := &pins[at]
		p.Flow, p.Told, p.Live, p.Replayed = old.Flow, old.Told, old.Live, old.Replayed && old.Past == p.Past
		if old.Retrace == p.Retrace {
			p.Sent = old.Sent
		}
	}
	d.Pins, d.sparePins = pins, d.Pins
	d.FindPinned()
	d.sendPinErrands()
}

func (p *Pin) merge(o *seam.Pin) {
	p.Rate, p.Retrace = max(p.Rate, o.Rate), max(p.Retrace, o.Retrace)
	p.Urgent = p.Urgent || o.Urgent
	if p.Past == 0 || o.Past != 0 && o.Past < p.Past {
		p.Past = o.Past
	}
	if at := p.aim(o.TTL); at >= 0 {
		p.Aims[at].Rate = max(p.Aims[at].Rate, o.HopRate)
	} else if o.TTL != 0 && !o.Echo {
		p.Aims = append(p.Aims, Aim{o.TTL, o.HopRate})
	}
}

// aim returns the place of a hop in Aims, or -1.
func (p *Pin) aim(ttl uint8) int {
	return slices.IndexFunc(p.Aims, func(a Aim) bool { return a.TTL == ttl })
}

// FindPinned gives each pin the flow that has its key. It must come before the tally counts the results of new flows.
func (d *Desk) FindPinned() {
	var sum topo.AgentID
	for i := range d.Pins {
		f := &d.Map.Flows[d.Pins[i].Flow]
		sum += f.Agent + topo.AgentID(f.Tuple.Size)
	}
	runtime.KeepAlive(sum) // Those reads fetch the flows ahead.
	for i := range d.Pins {
		p := &d.Pins[i]
		id := p.Flow
		// No other flow can take the place of one that is live, and the newest with its tuple.
		if f := &d.Map.Flows[id]; id == 0 || f.Recorded || f.Shadowed {
			id = d.Map.Find(d.Map.FindAgent(p.Agent), topo.TupleOf(p.Tuple))
		}
		if f := &d.Map.Flows[id]; p.Echo && f.Abroad() || p.Echo != (f.Guest || f.Reflects) {
			id = 0 // Its counts are in another shard, if anywhere.
		}
		if id == p.Flow {
			continue
		}
		d.unpin(p.Flow)
		if *p = (Pin{Pin: p.Pin, Aims: p.Aims, Flow: id}); id != 0 {
			d.pinned[id], d.Tally.Flows[id].Followed = true, true
		}
	}
}

func (d *Desk) unpin(id topo.FlowID) {
	if id != 0 {
		delete(d.pinned, id)
	}
	if id != 0 && len(d.followers[id]) == 0 {
		d.Tally.Flows[id].Followed, d.Flows[id].Aimed = false, 0
	}
}

// sendPinErrands asks for the traces of the ways back that other shards' agents make.
func (d *Desk) sendPinErrands() {
	for i := range d.Pins {
		p := &d.Pins[i]
		if f := &d.Map.Flows[p.Flow]; f.Guest && f.Traced < p.Retrace && d.Tally.Now.Sub(p.Sent) > pathsStand {
			p.Sent = d.Tally.Now
			d.sendErrand(p.Flow, 0)
		}
	}
}

// pinRequest asks agents to hold the pinned flows, and to probe and trace those that they have.
func (d *Desk) pinRequest() planner.Request {
	r := planner.Request{Pinned: true, Probes: d.pinsWant.Probes[:0], Pins: d.pinsWant.Pins[:0]}
	for i := range d.Pins {
		p := &d.Pins[i]
		f, probed := &d.Map.Flows[p.Flow], p.Flow
		if f.Recorded {
			continue
		}
		if !p.Urgent && d.hushed(p.Flow) {
			p = &Pin{Pin: seam.Pin{Key: p.Key, Rate: min(p.Rate, hushedPinRate)}, Flow: p.Flow}
		}
		if p.Flow != 0 && !f.Guest && f.Traced < p.Retrace && d.live(p.Flow) {
			r.Probes = append(r.Probes, planner.Probe{Flow: p.Flow, Retrace: d.retraceStamp(p)})
		}
		tuple, senders := p.Tuple, []topo.AgentID{d.Map.FindAgent(p.Agent)}
		if p.Echo {
			tuple, probed, senders = p.Tuple.Mirror(), f.Mirror, d.Map.AgentsAt(topo.IPOf(p.Tuple.Dst))
		}
		held := probed != 0 && d.live(probed)
		if held {
			r.Probes, senders = append(r.Probes, planner.Probe{Flow: probed, Rate: p.Rate}), []topo.AgentID{d.Map.Flows[probed].Agent}
			for _, aim := range p.Aims {
				r.Probes = append(r.Probes, planner.Probe{Flow: probed, TTL: aim.TTL, Rate: aim.Rate})
			}
		}
		for _, agent := range senders {
			r.Pins = append(r.Pins, planner.Pin{Agent: d.Map.Agents[agent].Name, Pin: plan.Pin{Flow: tuple, Listed: d.Listed(tuple.Dst)}, Missing: !held})
		}
	}
	d.pinsWant = r
	return r
}

// retraceStamp changes every few seconds. An agent traces once for each value, and that trace may be lost, or dated too early by its clock.
func (d *Desk) retraceStamp(p *Pin) clock.Time {
	return p.Retrace.Add(max(d.Tally.Now.Sub(p.Retrace), 0).Truncate(hopStands))
}

// pinNews reports on the pinned flows. It must come before results are discounted, which would thin out a backlog.
func (d *Desk) pinNews() (news []seam.Pinned) {
	if len(d.pinned) == 0 {
		return nil
	}
	counts := map[topo.FlowID][]seam.Count{}
	for i := range d.Tally.News.Items {
		if item := &d.Tally.News.Items[i]; d.pinned[item.Flow] {
			counts[item.Flow] = append(counts[item.Flow], d.count(item))
		}
	}
	for i := range d.Pins {
		p := &d.Pins[i]
		if p.Flow == 0 || d.Map.Flows[p.Flow].Traced == 0 {
			continue
		}
		n, live := seam.Pinned{Key: p.Key, Counts: counts[p.Flow]}, d.live(p.Flow)
		n.Counts = slices.DeleteFunc(n.Counts, func(c seam.Count) bool { return c.TTL != 0 && p.aim(c.TTL) < 0 })
		if _, traced := slices.BinarySearch(d.Tally.News.Traced, p.Flow); traced || !p.Told || live != p.Live {
			n.Flow, p.Told, p.Live = d.view(p.Flow), true, live
		}
		if from := tally.SecondOf(p.Past); p.Past != 0 && !p.Replayed {
			// The held counts include this cut's, back to the first slice.
			line := d.Tally.Timeline()
			first := line.Start(line.Bin(from)).Time()
			n.Counts = d.past(slices.DeleteFunc(n.Counts, func(c seam.Count) bool { return c.TTL == 0 && c.At >= first }), p.Flow, from)
			p.Replayed = true
		}
		if n.Flow != nil || len(n.Counts) > 0 {
			news = append(news, n)
		}
	}
	return news
}

// retellPins has the next report describe every pinned flow.
func (d *Desk) retellPins() {
	for i := range d.Pins {
		d.Pins[i].Told = false
	}
}
