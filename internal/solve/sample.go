package solve

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/solve/incident"
)

// A sample is an order for new flows across the place of an incident whose dead flows are gone.
type sample struct {
	ID    seam.TrialID
	Asked clock.Time
	// Rounds counts the calls so far. Each asks beside other flows, and waits longer.
	Rounds int

	calls []seam.Siblings
}

// watchDead makes witnesses of the flows across a name that stay dead while its own witnesses are calm.
// The lesser loss may have been named, and have ended, before they stood out.
func (s *Solver) watchDead(p *problem) {
	const inARow = 12
	if p.life.Phase != incident.HoldDown || p.Symptom != loss || p.Rate > 0.5 {
		return
	}
	t, calm := s.finder(p), p.life.LastHurt.Add(settled)
	if t == nil || !t.Live || !t.Finding.Even {
		return
	}
	panel := &incident.Panel{ID: t.Group}
	for _, m := range t.Members {
		f, lately := m.Flow, m.since(calm)
		if lately.N < inARow || lately.K < lately.N || !f.Live || f.Usual == 0 || f.Peer || s.owed(loss, f, nil) > t.adds {
			continue
		}
		answered := func(o *member) bool { c := o.since(calm); return o.Flow.Tuple.Dst == f.Tuple.Dst && c.K < c.N }
		if at := s.atlas.stretchOver(f, t.Finding.Links); at.to > 0 && slices.ContainsFunc(t.Members, answered) {
			panel.Worse = append(panel.Worse, incident.Candidate{Flow: f, From: at.from, To: at.to})
		}
	}
	p.life.WatchWorse(panel, s.Now)
}

// sample gives each incident the new flows that it has asked for, and calls for more while it lacks them.
func (s *Solver) sample(panels map[seam.TrialID][]*seam.Panel, world *incident.World) {
	const bases, each = 8, 6
	for _, p := range s.Problems {
		s.watchDead(p)
		m := &p.Sample
		var flows []*seam.Flow
		for _, panel := range panels[m.ID] {
			for _, d := range panel.Drawn {
				flows = append(flows, d.Flow)
			}
		}
		p.life.Sample(flows, world, s.Now)
		beside := p.life.ToSample(s.Now)
		if m.calls = nil; len(beside) == 0 {
			*m = sample{}
			continue
		}
		if s.Now.Sub(m.Asked) < min(time.Duration(2+m.Rounds)*time.Second, time.Minute) {
			continue
		}
		if m.ID == 0 {
			s.LastTrial++
			m.ID = s.LastTrial
		}
		for i := range min(bases, len(beside)) {
			m.calls = append(m.calls, seam.Siblings{Flow: beside[(m.Rounds*bases+i)%len(beside)].ID, Count: each})
		}
		m.Asked, m.Rounds = s.Now, m.Rounds+1
	}
}
