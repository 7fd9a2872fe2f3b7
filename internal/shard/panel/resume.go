package panel

import (
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// Resume drops all that the desk holds for the solver, and has its next report give every step's rate.
func (d *Desk) Resume() {
	d.Obey(&seam.Orders{Policed: d.Policed})
	if d.Retell(); d.Rates.Looked != 0 {
		d.Rates.Looked = min(d.Rates.Looked, d.Tally.Now.Add(-lookEvery))
	}
}

// Abandon follows a crash. It keeps only the flows' names and rates.
func (d *Desk) Abandon() {
	d.State, d.followers = State{Flows: d.Flows, Groups: d.Groups}, nil
	d.CatchUp()
	d.forget(slices.DeleteFunc(d.Tally.News.Expired, func(id topo.FlowID) bool { return d.Map.Flows[id].Agent != 0 }))
}

// TellFollowed has the next report describe every flow that a trial follows.
func (d *Desk) TellFollowed() {
	for _, t := range d.Trials {
		for _, id := range t.Flows {
			t.News.Changed = append(t.News.Changed, d.view(id))
		}
	}
}
