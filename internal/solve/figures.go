package solve

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// A verdict's loss is that of the time from its onset to its last harm. A trial's figure is not always that:
// it weighs each burst by itself, and takes in some probes from after a repair before it sees one.

// A figure is the loss as it stood, from the probes up to a time.
type figure struct {
	Measured clock.Time
	Loss     float64
}

// noteLoss keeps the figures of the last seconds, since a repair is dated only some time after it.
func (p *problem) noteLoss(now clock.Time) {
	const kept = 60
	v := p.verdict()
	if p.Spell == now {
		p.Figures, p.BurstLoss, p.AsNamed = nil, 0, namedSize{}
	}
	if p.Symptom != loss || p.life.Phase != incident.Hurt && p.life.Phase != incident.HoldDown {
		return
	}
	if p.life.ReadAt == now {
		if mean, known := p.life.BurstLoss(); known {
			p.BurstLoss = math.Round(mean*1e4) / 1e4
		}
	}
	if n := len(p.Figures); v.Loss > 0 && (n == 0 || p.Figures[n-1].Measured < v.Measured) {
		p.Figures = append(p.Figures[max(0, n-kept):], figure{v.Measured, v.Loss})
	}
}

// shownLoss is the mean over bursts, or once the harm has stopped the last figure from before that.
func (p *problem) shownLoss() float64 {
	if p.BurstLoss > 0 {
		return p.BurstLoss
	}
	after := slices.IndexFunc(p.Figures, func(f figure) bool { return p.life.LastHurt.Sub(f.Measured) < time.Second })
	if p.life.Phase == incident.Hurt || after < 0 {
		return p.verdict().Loss
	}
	return p.Figures[max(0, after-1)].Loss
}

type namedSize struct {
	Loss  float64
	Share float64
}

// noteStalls marks the problems whose witnesses are sent to agents that do not report, and may have stopped.
func (s *Solver) noteStalls(cut *seam.Cut) {
	for _, p := range s.Problems {
		p.stalled = len(cut.Stalled) > 0 && p.open() && p.life.SentTo(cut.Stalled)
	}
}

func (p *problem) noteNamedSize() {
	if v := p.verdict(); v.State == verdict.Named && v.Impact != nil && !p.stalled {
		p.AsNamed = namedSize{p.shownLoss(), p.Toll.share(v.Impact.TrafficShare)}
	}
}

// sized returns the verdict with that loss. A name whose sites have gone silent keeps the size that it had,
// since what was lost after that was sent to agents that had stopped. Such loss refutes no name either.
func (p *problem) sized() verdict.Verdict {
	v := *p.verdict()
	if p.stalled && (v.ReasonCode == refuted || v.ReasonCode == verdict.Retesting) {
		v.Explain(verdict.Unwatched)
	}
	stopped := p.stalled || v.ReasonCode == verdict.Unwatched || v.ReasonCode == verdict.Expired
	if v.Loss = p.shownLoss(); stopped && v.LastNamed != nil && v.Impact != nil && p.AsNamed.Loss > 0 {
		hurt := *v.Impact
		hurt.TrafficShare = p.AsNamed.Share
		v.Loss, v.Impact = p.AsNamed.Loss, &hurt
	}
	// An outage that is over must not go on reading as one, only because a lighter fault keeps it from being cleared.
	if most, known := p.life.CoveredLoss(); known && most > 0 && 2*most < v.Loss {
		v.Loss = math.Round(most*1e4) / 1e4
	}
	if v.Loss != p.verdict().Loss && v.Evidence != nil {
		e := *v.Evidence
		e.Low, e.High = min(e.Low, v.Loss), max(e.High, v.Loss)
		v.Evidence = &e
	}
	return v
}
