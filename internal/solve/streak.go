package solve

import (
	"math"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A streak follows one flow's losses.
type streak struct {
	// Sum is a CUSUM, for harm to a target that its links' other flows would drown.
	Sum        float64
	Began, End clock.Time
	// Lost counts the steady probes that it had lately lost as of Hit, while a place on its path suffered.
	Lost float64
	Hit  clock.Time
	Run  run
}

const (
	// streakShare is the least share of traffic for which a flow can ring by itself.
	streakShare = 1e-5
	streakRise  = 0.15
	// latelySeconds is how far back a count of recent probes reaches, on average.
	latelySeconds = 10
)

func (s *Solver) streakOf(id seam.FlowID) streak { return s.streaks.Get(uint64(id)) }

func (st streak) lostBy(at clock.Time) float64 {
	return st.Lost * math.Exp(-max(0, at.Sub(st.Hit).Seconds())/latelySeconds)
}

// losesHeavily reports whether a flow was losing much before this harm.
func (s *Solver) losesHeavily(h *seam.Harm) bool {
	return s.stormy(ruleLightFlows) && s.streakOf(h.Flow.ID).lostBy(h.At) >= max(1.5, streakRise*latelySeconds*float64(h.Flow.Rate))
}

// losesLess reports whether a flow has lately lost under a third of what a rate would take, and has had the probes to show that.
func (s *Solver) losesLess(f *seam.Flow, rate float64) bool {
	return 3*max(1, s.streakOf(f.ID).lostBy(s.Now)) < rate*latelySeconds*float64(f.Rate) && s.stormy(ruleLightFlows)
}

func (s *Solver) noteLoss(b *blow) {
	st := s.streaks.At(uint64(b.Flow.ID))
	st.Lost, st.Hit = st.lostBy(b.At)+b.weight, max(st.Hit, b.At)
}

func (s *Solver) lengthen(alarms []alarm, h *seam.Harm, weight, anyway float64) []alarm {
	st, base := s.streaks.At(uint64(h.Flow.ID)), s.Gauges.background()
	if st.Sum -= streakRise * float64(h.Flow.Rate) * max(0, h.At.Sub(st.End).Seconds()); st.Sum <= 0 || st.End == 0 {
		st.Sum, st.Began = 0, h.At
	}
	st.Sum, st.End = st.Sum+weight*math.Log(1+streakRise/max(base, anyway)), h.At
	if st.Sum >= s.params.Hurt {
		p := place{Kind: target, Far: h.Flow.Tuple.Dst}
		alarms = append(alarms, alarm{place: p, witnesses: []seam.Harm{*h}, urgency: -1, base: base, onset: st.Began})
		st.Sum = s.params.Hurt / 2
	}
	return alarms
}
