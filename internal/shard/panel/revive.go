package panel

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

// Revival is a call for a flow that differs from Like by its Variant.
type Revival struct {
	Like    topo.FlowID
	Variant plan.Variant
	At      clock.Time
}

// revive gives the trial the flow that has taken the place of one that has gone, or else calls for it.
// Until it has been answered it is not shown, so no other trial and no gauge hears of it.
func (d *Desk) revive(t *Trial, r *seam.Revival) {
	if was := d.find(r.Flow); r.Flow.Shard() != d.Shard && r.Flow < seam.Unnamed || was != 0 && d.live(was) {
		return
	}
	want, like := topo.TupleOf(r.Tuple), topo.FlowID(0)
	for _, id := range d.Map.DestFlows(d.Map.FindDest(r.Tuple.Dst)) {
		f := &d.Map.Flows[id]
		tuple := f.Tuple
		if tuple.SrcPort, tuple.Label = want.SrcPort, want.Label; tuple != want || f.Traced == 0 || !f.Steerable() || !d.live(id) || d.Map.Agents[f.Agent].Name != r.Agent {
			continue
		}
		if like = id; f.Tuple == want {
			d.take(t, id, r.Tag, 0, 0)
			return
		}
	}
	if like != 0 {
		t.Revivals = append(t.Revivals, Revival{like, plan.Variant{SrcPort: want.SrcPort, Label: want.Label}, d.Tally.Now})
	}
}

// revivals drops the calls that have stood long enough, and appends the rest.
func (d *Desk) revivals(probes []planner.Probe, t *Trial) []planner.Probe {
	t.Revivals = slices.DeleteFunc(t.Revivals, func(r Revival) bool { return d.Tally.Now.Sub(r.At) > hopStands || !d.live(r.Like) })
	for _, r := range t.Revivals {
		probes = append(probes, planner.Probe{Flow: r.Like, Revive: r.Variant})
	}
	return probes
}
