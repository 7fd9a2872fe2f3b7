package panel

import (
	"math"
	"runtime"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

const (
	lookEvery = 2 * time.Second
	// A flow's rate is the mean of about its last few looks, and counts as 0 below idleRate.
	meanLooks = 4
	idleRate  = 1e-3
	// resultsLag is how long after a probe its result may still be on the way.
	resultsLag = 2 * time.Second
	// warmAhead is how many flows are best fetched together.
	warmAhead = 32
)

// Rates is what the solver was last told of each step.
type Rates struct {
	// Passed is when a look was last left out, since the rates held.
	Looked, Passed clock.Time
	Calm           Calm
	// Flows is how many were being probed, and Fleet how many in all shards.
	Flows, Fleet int
	// Idle and FleetIdle are the same for recorded flows that have no rate, and that a census still counts.
	Idle, FleetIdle int
	// Links runs beside the map's. Ends holds the steps that are no one link of it.
	Links []Load
	Ends  map[End]Load
	// Changed waits for the next report. It is replaced, never changed.
	Changed []seam.Rate
}

// Load is the probes a second across a step, its share of all traffic, and the probes a second that are padded.
type Load struct{ Rate, Share, Padded float32 }

// End is a seam.Step without pointers.
type End struct {
	Near, Far topo.IP
	Gap       uint8
	// NearAt and FarAt are set for a gateway that is told apart by its site.
	NearAt, FarAt seam.Locale
}

func (l Load) plus(o Load) Load { return Load{l.Rate + o.Rate, l.Share + o.Share, l.Padded + o.Padded} }

// differs allows for chance, which moves the rate of a few flows by far more than a tenth.
func (l Load) differs(told Load) bool {
	const leastShare = 2e-6
	off := func(is, was, most float32) bool { return max(is-was, was-is) > most }
	return off(l.Padded, told.Padded, told.Padded/4+float32(math.Sqrt(float64(told.Rate)))) || (l.Rate == 0) != (told.Rate == 0) || off(l.Share, told.Share, told.Share/5+leastShare) ||
		off(l.Rate, told.Rate, told.Rate/10+float32(math.Sqrt(float64(told.Rate)))/2)
}

func (e End) rate(l Load) seam.Rate {
	return seam.Rate{Step: seam.Step{Near: e.NearAt.Own(e.Near.Addr()), Far: e.FarAt.Own(e.Far.Addr()), Gap: e.Gap}, PerSecond: l.Rate, Share: l.Share, Padded: l.Padded}
}

// lookIsDue has the shards take turns, so that no cut pays for them all.
func (d *Desk) lookIsDue() bool {
	const turns = 8
	phase := lookEvery / turns * time.Duration(d.Shard%turns)
	turn := func(t clock.Time) clock.Time { return t.Add(phase) / clock.Time(lookEvery) }
	if d.Rates.Looked == 0 {
		d.Rates.Looked = d.Tally.Now.Add(-lookEvery / turns)
	}
	return turn(d.Tally.Now) != turn(max(d.Rates.Looked, d.Rates.Passed))
}

// steady is the flow's steady rate: as measured, or else as planned.
func (d *Desk) steady(id topo.FlowID) float32 {
	if f := &d.Flows[id]; f.Looks > 0 {
		return f.Rate
	}
	return d.Flows[id].Planned
}

// measure brings a flow's rate up to date. It stands still while a trial adds to the flow.
func (d *Desk) measure(id topo.FlowID, seconds float32, looks uint8) {
	f, counts := &d.Flows[id], &d.Tally.Flows[id]
	sent := min(float32(counts.Unrated), d.allowed(id, false)*(seconds+burstSeconds))
	counts.Unrated = 0
	if f.Until.Add(resultsLag) > d.Rates.Looked || f.Looks == 0 && sent == 0 {
		return
	}
	f.Extra = 0
	f.Looks = min(f.Looks+1, looks)
	if f.Rate += (sent/seconds - f.Rate) / float32(f.Looks); f.Rate < idleRate {
		f.Rate = 0
	}
	f.Rate = min(f.Rate, d.allowed(id, false))
}

// stopped reports whether a live flow has long had no results. Under a trial, its rate would stand for as long as the orders do.
func (d *Desk) stopped(id topo.FlowID) bool {
	return !d.Map.Flows[id].Recorded && d.Tally.Now.Sub(d.Tally.Flows[id].Newest.Time()) > 90*time.Second
}

// look measures every flow's rate, and returns the steps whose sums have changed.
func (d *Desk) look() []seam.Rate {
	m, r := d.Map, &d.Rates
	seconds := float32(d.Tally.Now.Sub(r.Looked).Seconds())
	looks := d.looksInMean()
	d.noteLook(seconds, looks)
	d.sums, r.Links = topo.Grown(d.sums, len(m.Links)), topo.Grown(r.Links, len(m.Links))
	clear(d.sums)
	d.ends.reset(m, r.Ends)
	lasts := make([]Load, len(m.Addrs))
	var flows, idle int
	// Nearly all flows of an agent share their first step, which spares them a look-up each.
	type start struct {
		src  topo.IP
		link topo.LinkID
		load Load
	}
	starts := make([]start, len(m.Agents))
	flush := func(s *start) {
		if s.link != 0 {
			d.addFirst(s.src, s.link, s.load)
		}
	}
	for id := range topo.FlowID(len(d.Flows)) {
		if id%warmAhead == 0 {
			d.warmLook(id, min(id+warmAhead, topo.FlowID(len(d.Flows))))
		}
		d.measure(id, seconds, looks)
		d.backOff(id)
		if d.Flows[id].Rate == 0 || !d.shown(id) || d.stopped(id) {
			// A census counts a recorded flow for some minutes after its last probe, so it is a part of that whole.
			if m.Flows[id].Recorded && d.probed(id) {
				idle++
			}
			continue
		}
		f, load := &m.Flows[id], Load{Rate: d.Flows[id].Rate, Share: d.share(id)}
		if f.Tuple.Size != 0 {
			load.Padded = load.Rate
		}
		flows++
		links := f.Path.Links()
		if len(links) == 0 {
			d.ends.add(End{Near: f.Tuple.Src, Gap: f.Path.Tail}, load)
			continue
		}
		s, last := &starts[f.Agent], m.Links[links[len(links)-1]].Far
		if s.link != links[0] || s.src != f.Tuple.Src {
			flush(s)
			*s = start{src: f.Tuple.Src, link: links[0]}
		}
		s.load = s.load.plus(load)
		for _, l := range links[1:] {
			d.sums[l] = d.sums[l].plus(load)
		}
		if f.Path.Tail == 0 {
			lasts[last] = lasts[last].plus(load)
		} else {
			d.addLast(last, f.Path.Tail, load)
		}
	}
	for i := range starts {
		flush(&starts[i])
	}
	for id, load := range lasts {
		if load.Rate > 0 {
			d.addLast(topo.AddrID(id), 0, load)
		}
	}
	r.Looked, r.Flows, r.Idle = d.Tally.Now, flows, idle
	return r.tellEnds(d.tellLinks(d.ends.add), &d.ends)
}

// warmLook fetches what a look at some flows will touch.
func (d *Desk) warmLook(from, to topo.FlowID) {
	var sum uint32
	flows := d.Map.Flows[from:to]
	for i := range flows {
		f, counts := &flows[i], &d.Tally.Flows[int(from)+i]
		sum += uint32(f.Agent) + uint32(f.Path.Link[7]) + uint32(f.Traced) + uint32(f.Tuple.Size) + counts.Unrated + uint32(counts.Tried)
	}
	for i := range flows {
		path := &flows[i].Path
		sum += uint32(d.Map.Links[path.Link[0]].Far) + uint32(d.ends.firsts[path.Link[0]]) + uint32(d.Map.Links[path.Link[max(path.Len, 1)-1]].Far)
	}
	runtime.KeepAlive(sum)
}

// tellLinks passes on the links from a private address, which may be one step of several sites.
func (d *Desk) tellLinks(pass func(End, Load)) (rates []seam.Rate) {
	for id, load := range d.sums {
		if told := &d.Rates.Links[id]; load != *told && load.differs(*told) {
			l := &d.Map.Links[id]
			step := End{Near: d.Map.Addrs[l.Near].IP, Far: d.Map.Addrs[l.Far].IP, Gap: l.Hidden, NearAt: d.locale(l.Near)}
			if step.Near.Addr().IsPrivate() {
				pass(step, load)
			} else {
				*told, rates = load, append(rates, step.rate(load))
			}
		}
	}
	return rates
}
