package panel

import (
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// Resume drops all that the desk holds for trials, and has its next report give every step's rate.
func (d *Desk) Resume() {
	orders := seam.Orders{Policed: d.Policed}
	for i := range d.Pins {
		orders.Pins, d.Pins[i].Replayed = append(orders.Pins, d.Pins[i].Pin), false
	}
	d.Obey(&orders)
	d.Rates.Changed, d.Rates.Passed = nil, 0
	if d.Retell(); d.Rates.Looked != 0 {
		d.Rates.Looked = min(d.Rates.Looked, d.Tally.Now.Add(-lookEvery))
	}
}

// Abandon follows a crash. It keeps only the flows' names and rates.
func (d *Desk) Abandon() {
	d.State, d.followers, d.pinned = State{Flows: d.Flows, Groups: d.Groups}, nil, nil
	d.CatchUp()
	d.forget(slices.DeleteFunc(d.Tally.News.Expired, func(id topo.FlowID) bool { return d.Map.Flows[id].Agent != 0 }))
}

// TellFollowed has the next report describe every flow that is pinned, or that a trial follows.
func (d *Desk) TellFollowed() {
	d.retellPins()
	for _, t := range d.Trials {
		for _, id := range t.Flows {
			t.News.Changed = append(t.News.Changed, d.view(id))
		}
	}
}
