package solve

import (
	"fmt"
	"math"

	"hopscope/internal/model/clock"
)

// logNew says what a new id is for, and what was listed then, for whoever asks why it joined none of those.
func (s *Solver) logNew(p *problem, what fmt.Stringer) {
	if s.Log == nil {
		return
	}
	line := fmt.Sprintf("%.2f new id %s for %v", second(s.Now), p.ID, what)
	for _, o := range s.Problems {
		if o != p {
			line += fmt.Sprintf("\n      beside %s: open %v, proved %v, rate %.3f, %v late, began %v, at %v %v %v",
				o.ID, o.open(), o.proved(), o.Rate, o.Excess, o.Began, o.Holds, o.Links, o.Routers)
		}
	}
	s.Log(line)
}

func second(t clock.Time) float64 { return math.Mod(t.Seconds(), 3600) }

func (p period) String() string {
	return fmt.Sprintf("%.0f<%.0f<%.0f", second(p.From), second(p.At), second(p.To))
}

func (t *trial) String() string {
	f := &t.Finding
	return fmt.Sprintf("the finding of #%d: rate %.3f, %v late, began %v, at %v %v %v", t.ID, f.Rate, t.Excess, t.Began, f.Holds, f.Links, f.Routers)
}

func (w *harm) String() string {
	return fmt.Sprintf("the harm of #%d: rate %.3f, %v late, began %v, share %.3f, outward %v, sure %v, way back %v, even %v, whole %v, beside a fault %v, at %v %v",
		w.Trial, w.Rate, w.Excess, w.Began, w.Own, w.Outward, w.Sure, w.WayBack, w.Even, w.Whole, w.BesideFault, w.Place, w.suspects())
}
