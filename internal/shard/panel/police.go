package panel

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

const (
	// policedShare of what a policer forwards is for steady probes. Traces and trials have the rest.
	policedShare = 0.7
	// A flow's loss before a hush is counted over lostWithin.
	lostWithin = 30 * time.Second
	// hushedPinRate keeps a witness in sight.
	hushedPinRate = 0.2
	// traceCost is the probes a second that an order to trace, or for siblings, counts for.
	traceCost = 10
)

// Held is a flow that crosses a firm limit, which is given by its place in Rations.
type Held struct {
	Flow  topo.FlowID
	Limit int
}

// Hushed is a flow, and when a hush last held it.
type Hushed struct {
	Flow topo.FlowID
	At   clock.Time
}

func findHeld(held []Held, id topo.FlowID) (int, bool) {
	return slices.BinarySearchFunc(held, id, func(h Held, id topo.FlowID) int { return cmp.Compare(h.Flow, id) })
}

// police shares what each policer forwards evenly among the flows that cross it.
func (d *Desk) police() {
	for i := range d.Flows {
		d.Flows[i].Most = 0
	}
	d.Counted = make([]int, len(d.Policed))
	var flows []topo.FlowID
	var held []Held
	var rations []float32
	for i, p := range d.Policed {
		if p.Firm {
			flows = d.heldBy(flows[:0], &p)
		} else {
			flows = d.planned(flows[:0], p.Match)
		}
		all := len(flows)
		if d.Counted[i] = all; i < len(d.Crossing) {
			all = max(all, d.Crossing[i])
		}
		for _, id := range flows {
			if p.Firm {
				held = append(held, Held{id, len(rations)})
			}
			if d.Tally.Flows[id].Echo {
				id = d.Map.Flows[id].Mirror // A peer answers each probe with one of its own.
				if p.Firm {
					held = append(held, Held{id, len(rations)})
				}
			}
			if f, most := &d.Flows[id], policedShare*p.PerSecond/float32(all); most > 0 && (f.Most == 0 || most < f.Most) {
				f.Most = most
			}
		}
		if p.Firm {
			rations = append(rations, p.ForTrials*float32(len(flows))/float32(max(1, all)))
		}
	}
	// A flow goes by the tightest of its limits.
	slices.SortStableFunc(held, func(a, b Held) int {
		return cmp.Or(cmp.Compare(a.Flow, b.Flow), cmp.Compare(rations[a.Limit], rations[b.Limit]))
	})
	d.Held, d.Rations = slices.CompactFunc(held, func(a, b Held) bool { return a.Flow == b.Flow }), rations
	d.noteHushed()
}

// noteHushed dates the flows that are hushed, and forgets those that were long ago.
func (d *Desk) noteHushed() {
	now := d.Tally.Now
	all := slices.DeleteFunc(slices.Clone(d.Hushed), func(h Hushed) bool { return d.hushed(h.Flow) || now.Sub(h.At) > seam.HushedFor })
	var fresh []topo.FlowID
	for _, h := range d.Held {
		if d.Rations[h.Limit] > 0 {
			continue
		}
		all = append(all, Hushed{h.Flow, now})
		if now.Sub(d.lastHushed(h.Flow)) > 2*lookEvery {
			fresh = append(fresh, h.Flow)
		}
	}
	slices.SortFunc(all, func(a, b Hushed) int { return cmp.Compare(a.Flow, b.Flow) })
	d.Hushed = all
	for _, id := range fresh {
		delete(d.views, id)
		d.tellChanged(id)
	}
}

func (d *Desk) lastHushed(id topo.FlowID) clock.Time {
	if at, found := slices.BinarySearchFunc(d.Hushed, id, func(h Hushed, id topo.FlowID) int { return cmp.Compare(h.Flow, id) }); found {
		return d.Hushed[at].At
	}
	return 0
}

// heldBy appends the flows across a firm limit. Those with no steady probes count too, since trials may draw them.
func (d *Desk) heldBy(ids []topo.FlowID, limit *seam.Policed) []topo.FlowID {
	p := d.place([]seam.Match{limit.Match})
	p.eachList(func(list []topo.FlowID, sure bool) {
		for _, id := range list {
			if d.losesAsHeld(id, limit) && (sure || p.crossedBy(id)) && d.live(id) {
				ids = append(ids, id)
			}
		}
	})
	slices.Sort(ids)
	return slices.Compact(ids)
}

// losesAsHeld reports whether a flow has the loss that a limit asks for, if it asks for any.
func (d *Desk) losesAsHeld(id topo.FlowID, limit *seam.Policed) bool {
	_, lost := d.Tally.Flows[id].Worked()
	switch {
	case limit.Choked:
		return d.choked(id) && d.Map.Flows[id].Since < limit.Since
	case limit.Losing == 0:
		return true
	}
	// One that is hushed stays so, since it then loses less.
	return lost > 0 && (d.lostBefore(id, limit.Losing, limit.Since) || d.hushed(id))
}

// lostBefore reports whether a flow lost at least a share of its probes before a time. A fault that begins later must get its trial.
func (d *Desk) lostBefore(id topo.FlowID, share float32, at clock.Time) bool {
	if sent, lost := d.Tally.Flows[id].Worked(); !d.Flows[id].Well {
		return float32(lost) >= share*float32(sent)
	}
	ago := max(0, d.Tally.Now.Sub(at))
	sentThen, lostThen := d.counted(id, ago+lostWithin, ago)
	return lostThen >= share*sentThen
}

// hushed reports whether a flow is to have no more probes than it must.
func (d *Desk) hushed(id topo.FlowID) bool {
	at, found := findHeld(d.Held, id)
	return found && d.Rations[d.Held[at].Limit] == 0
}

// rations holds one cut's trials to what the firm limits leave them.
type rations struct {
	held []Held
	// scale is the part of its probes that each trial may send across each limit, and traces how many traces may still be ordered there.
	scale, traces []float32
}

func (d *Desk) newRations() rations {
	r := rations{held: d.Held, scale: make([]float32, len(d.Rations)), traces: make([]float32, len(d.Rations))}
	if len(d.Held) == 0 {
		return r
	}
	wanted := make([]float32, len(d.Rations))
	for _, t := range d.Trials {
		for i := 0; !t.Named && i < len(t.Probes); i++ {
			if at, found := findHeld(d.Held, t.Probes[i].Flow); found {
				wanted[d.Held[at].Limit] += t.Probes[i].Rate
			}
		}
	}
	for i, ration := range d.Rations {
		r.scale[i], r.traces[i] = min(1, ration/max(1, wanted[i])), ration/2/traceCost
	}
	return r
}

// apply cuts down a trial's probes, in place. The most urgent trial gets the traces.
func (r *rations) apply(probes []planner.Probe) []planner.Probe {
	if len(r.held) == 0 {
		return probes
	}
	kept := probes[:0]
	for _, p := range probes {
		at, found := findHeld(r.held, p.Flow)
		if !found {
			kept = append(kept, p)
			continue
		}
		limit := r.held[at].Limit
		if p.Rate == 0 && r.traces[limit] > 0 {
			r.traces[limit]--
			kept = append(kept, p)
		} else if p.Rate *= r.scale[limit]; p.Rate > 0 {
			kept = append(kept, p)
		}
	}
	return kept
}
