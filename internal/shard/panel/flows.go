package panel

import (
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// A seam.FlowID is the shard, how often the map's id was used before, and that id.
const (
	idBits = 28
	idMask = 1<<idBits - 1
)

func (d *Desk) name(id topo.FlowID) seam.FlowID {
	return seam.FlowID(d.Shard)<<(2*idBits) | seam.FlowID(d.Flows[id].Uses&idMask)<<idBits | seam.FlowID(id)
}

// find returns the flow that an order names, or 0 if it is another shard's or has gone.
func (d *Desk) find(name seam.FlowID) topo.FlowID {
	id := topo.FlowID(name & idMask)
	if int(id) >= len(d.Flows) || d.name(id) != name || d.Map.Flows[id].Traced == 0 {
		return 0
	}
	return id
}

// shown reports whether the flow may cross the seam.
func (d *Desk) shown(id topo.FlowID) bool {
	f, counts := &d.Map.Flows[id], &d.Tally.Flows[id]
	// A trace may get through where probes never do, as to an agent that does not know the sender behind its NAT.
	return f.Traced != 0 && !f.Loose && (counts.Answered || f.Path.Reached && (f.Recorded || counts.Tried == 0))
}

func (d *Desk) live(id topo.FlowID) bool {
	f := &d.Map.Flows[id]
	if f.Guest && !f.Retired {
		f = &d.Map.Flows[f.Mirror]
	}
	return f.Steerable() && d.Planner.Heeds(d.Map.Agents[f.Agent].Name, f.Incarnation)
}

// A recorded flow stands for present traffic for so long after its newest evidence: as long as its site is active,
// unless the fleet has agents, which show the present better.
const recordLasts, recordLastsBesideAgents = 15 * time.Minute, 2 * time.Minute

// current reports whether a recorded flow speaks of the present. It is on the map for a while after any import, however old.
func (d *Desk) current(id topo.FlowID) bool {
	lasts := recordLasts
	if d.Planner.Fleet > 0 {
		lasts = recordLastsBesideAgents
	}
	return d.Tally.KeepRecorded || d.Tally.Now.Sub(max(d.Tally.Flows[id].Newest.Time(), d.Map.Flows[id].Traced)) <= lasts
}

// share is the flow's part of all traffic. Flows that no plan weighs count alike.
func (d *Desk) share(id topo.FlowID) float32 {
	if d.unweighed(id) {
		return d.bounded(id, 1/float32(max(d.Rates.Fleet, d.Rates.Flows, 1)))
	}
	return d.Flows[id].Share
}

// unweighed reports whether a flow stands for traffic, and no plan says for how much.
func (d *Desk) unweighed(id topo.FlowID) bool {
	return d.Flows[id].Planned == 0 && !d.Tally.Flows[id].Echo && !evidence.IsEgress(d.Map.Agents[d.Map.Flows[id].Agent].Name)
}

// censusShare is share, out of all the flows that a census counts. The steps' shares are out of those with a rate.
func (d *Desk) censusShare(id topo.FlowID) float32 {
	if r := &d.Rates; d.unweighed(id) {
		return d.bounded(id, 1/float32(max(r.Fleet+r.FleetIdle, r.Flows+r.Idle, 1)))
	}
	return d.Flows[id].Share
}

// bounded keeps the flows with no plan, such as those made for a trial, from carrying more than the plans give their destination.
func (d *Desk) bounded(id topo.FlowID, share float32) float32 {
	// No trial makes more, and the work grows with their square.
	const mostFlows = 512
	flows, planned := d.Map.DestFlows(d.Map.Flows[id].Dest), int64(0)
	if d.Map.Flows[id].Recorded || len(flows) > mostFlows {
		return share
	}
	// A sum of whole numbers is the same in any order.
	const parts = 1e15
	for _, other := range flows {
		if int(other) < len(d.Flows) && d.Flows[other].Planned > 0 {
			planned += int64(float64(d.Flows[other].Share) * parts)
		}
	}
	if planned == 0 {
		return share
	}
	return min(share, float32(float64(planned)/parts/float64(len(flows))))
}

// view describes a flow. Equal calls share one value until the next CatchUp.
func (d *Desk) view(id topo.FlowID) *seam.Flow {
	if v := d.views[id]; v != nil {
		return v
	}
	f, timing := &d.Map.Flows[id], d.Tally.Timing(id)
	v := &seam.Flow{
		ID: d.name(id), Agent: d.Map.Agents[f.Agent].Name, Site: d.Map.Sites[f.Site].Name, Tuple: f.Tuple.Flow(),
		Prefix: d.Prefix(f.Dest), Share: d.share(id), Rate: d.steady(id),
		Peer: d.Tally.Flows[id].Peer, Echo: d.Tally.Flows[id].Echo, Live: d.live(id), Well: d.Flows[id].Well, Choked: d.choked(id), Hushed: d.lastHushed(id),
		Hops: d.hops(&f.Path), Reached: f.Path.Reached, Back: f.Path.DestBack,
		Since: f.Since, Traced: f.Traced, Moved: f.Rerouted, MayHaveMoved: timing.Unsure,
	}
	if timing.Known() {
		v.Usual, v.Jitter = duration(timing.Calm()), duration(timing.Spread)
	}
	d.views[id] = v
	return v
}

func (d *Desk) hops(p *topo.Path) []seam.Hop {
	hops := make([]seam.Hop, p.Hops())
	for i := range hops {
		has := func(set uint64) bool { return set>>i&1 != 0 }
		hops[i] = seam.Hop{Fresh: has(p.Fresh), Unheard: has(p.Unheard), Sprayed: has(p.Scattered), Tunnel: has(p.Tunnel)}
	}
	for i, l := range p.Links() {
		h := &hops[p.TTL[i]-1]
		h.Addr, h.RTT, h.Back = d.addr(d.Map.Links[l].Far), p.HopRTT(i), p.Back[i]
	}
	return hops
}
