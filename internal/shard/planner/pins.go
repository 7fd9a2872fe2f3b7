package planner

import "hopscope/internal/model/plan"

const (
	// Pins are served before trials, up to pinShare of each budget for investigations. Trials keep the rest.
	pinShare = 0.5
	// maxPins leaves half of an agent's orders to trials.
	maxPins = maxOrders / 2
)

// A Pin asks an agent to keep a flow, and to make it if it has none with that tuple.
type Pin struct {
	Agent string
	plan.Pin
	// Missing is set until the agent has defined the flow.
	Missing bool
}

// hold adds a flow to its agent's pins. A missing one gets a lease for its first trace,
// but only out of what is left: the agent may refuse it for good.
func (g *grants) hold(h Pin) {
	a := g.byName[h.Agent]
	if a == nil || a.Turns == 0 {
		return
	}
	f := &g.focuses[g.focusFor(a)]
	if len(f.pins) == maxPins {
		return
	}
	if f.pins = append(f.pins, h.Pin); !h.Missing {
		return
	}
	o := order{end: h.Flow.Dst}
	id := g.bucketAt(o.end, true)
	if id == noBucket {
		return
	}
	if at := g.purseFor(id, true); g.purses[at].admit(&o) && o.leased > 0 {
		f.leases = append(f.leases, plan.Lease{Addr: o.end, Rate: o.leased})
	}
}
