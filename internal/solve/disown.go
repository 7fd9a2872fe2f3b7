package solve

import (
	"cmp"
	"time"

	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// disownAfter is how long a refuted name is kept for a trial to prove again. Most that were right are back within it.
const disownAfter = 45 * time.Second

// disownRefuted has each problem whose name stays refuted go on as harm that has never had a place.
// It keeps its id, so that a fault which was named rightly after all is not shown as over.
func (s *Solver) disownRefuted() {
	for _, p := range s.Problems {
		v := p.verdict()
		if !p.open() || v.State == verdict.Named || p.proved() {
			p.Refuted = 0
			continue
		}
		if v.ReasonCode != refuted {
			continue
		}
		p.Refuted = cmp.Or(p.Refuted, s.Now)
		if s.Now.Sub(p.Refuted) >= disownAfter && p.life.Phase == incident.Hurt && !p.stalled {
			s.disown(p)
		}
	}
}

func (s *Solver) disown(p *problem) {
	p.life.Disown(s.Now)
	*p = problem{
		ID: p.ID, Symptom: p.Symptom, First: p.First, Began: p.Began, Opened: p.Opened, Forward: s.Now, Spell: p.Spell, Distinct: s.Now,
		Wide: p.Wide, News: true, Rate: p.Rate, Excess: p.Excess, Harms: p.Harms, Hush: p.Hush, life: p.life,
	}
	for _, t := range s.Trials {
		if t.Problem == p.ID {
			t.Joined, t.Group = 0, 0
		}
	}
}
