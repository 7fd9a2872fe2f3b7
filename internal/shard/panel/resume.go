package panel

import "hopscope/internal/model/seam"

// Resume drops all that the desk holds for the solver, and has its next report give every step's rate.
func (d *Desk) Resume() {
	d.Obey(&seam.Orders{Policed: d.Policed})
	if d.Retell(); d.Rates.Looked != 0 {
		d.Rates.Looked = min(d.Rates.Looked, d.Tally.Now.Add(-lookEvery))
	}
}

// TellFollowed has the next report describe every flow that a trial follows.
func (d *Desk) TellFollowed() {
	for _, t := range d.Trials {
		for _, id := range t.Flows {
			t.News.Changed = append(t.News.Changed, d.view(id))
		}
	}
}
