package solve

import (
	"math"
	"slices"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/seam"
)

// A blow is one flow's bad probes of a cut, with the gauges on its path.
type blow struct {
	seam.Harm
	// id and padded are the flow's.
	id      seam.FlowID
	padded  bool
	symptom symptom
	weight  float64
	// on holds places in gauges.All.
	on []int32
	// heavy is set if the flow was losing much already.
	heavy bool
	// owed is the rate that the findings on its path add, and explained is set if that accounts for it.
	owed      float64
	explained bool
	// suffers is set if a place on its path does. Steepest is the highest rate of bad probes there,
	// and hot that at the hottest, which has most evidence of harm.
	suffers       bool
	steepest, hot float64
	// hottest is a place in gauges.All, plus 1.
	hottest int32
}

// part is the share of a meter's harm that could be this blow's too. A busy link's dead flows excuse no other flow's light loss.
func (b *blow) part(m *meter) float64 {
	if b.heavy || m.Heavy == 0 {
		return 1
	}
	return max(0, 1-m.Heavy/m.Lately.K)
}

// listen feeds a cut's harm to the gauges, which have its rates, and returns the alarms of single flows.
func (s *Solver) listen(cut *seam.Cut, seconds float64) (alarms []alarm) {
	blows, lost := s.strike(s.blows(cut))
	tick := s.ticker(seconds)
	parallel.Beside(func() { s.Gauges.count(seconds, lost, tick) }, func() { s.Gauges.met.sort(blows, len(s.Gauges.All)) })
	s.findExcesses()
	s.countAtRest(blows)
	inBlocks(len(blows), func(i int) { s.Gauges.compare(blows[i], s.params.Alarm) })
	parallel.Beside(func() { s.Gauges.attribute(blows, tick) }, func() {
		for _, b := range blows {
			if b.suffers && b.symptom == loss && b.Flow.Live {
				s.noteLoss(b)
			}
			if b.symptom == loss && b.Flow.Share >= streakShare {
				alarms = s.lengthen(alarms, &b.Harm, b.weight, b.steepest)
			}
		}
	})
	return alarms
}

// blows returns the cut's harm by shard. It lasts until the next cut.
func (s *Solver) blows(cut *seam.Cut) [][]blow {
	gs := &s.Gauges
	gs.blows = slices.Grow(gs.blows[:0], len(cut.Reports))[:len(cut.Reports)]
	parallel.Each(parallel.Cores(), len(gs.blows), func(_, i int) {
		harm := cut.Reports[i].Harm
		blows, on := gs.blows[i][:0], make([]int32, 0, usualSteps/2*len(harm))
		for j := range harm {
			h := &harm[j]
			for sym, bad := range [symptoms]uint32{loss: h.Lost, delay: h.Slow} {
				if bad == 0 {
					continue
				}
				sym, first := symptom(sym), len(on)
				on = gs.crossedBy(on, h.Flow)
				blows = append(blows, blow{
					Harm: *h, id: h.Flow.ID, padded: h.Flow.Tuple.Size != 0, symptom: sym, weight: float64(bad) * float64(h.Weight), on: on[first:],
					heavy: sym == loss && s.losesHeavily(h), owed: s.owed(sym, h.Flow, nil), explained: s.explained(sym, h.Flow, nil),
				})
			}
		}
		gs.blows[i] = blows
	})
	return gs.blows
}

// strike counts blows at their gauges. It returns those that no finding explains, and their lost probes.
func (s *Solver) strike(byShard [][]blow) (unexplained []*blow, lost float64) {
	gs := &s.Gauges
	gs.marks = slices.Grow(gs.marks[:0], len(gs.All))[:len(gs.All)]
	clear(gs.marks)
	var all []*blow
	for _, blows := range byShard {
		for i := range blows {
			all = append(all, &blows[i])
		}
	}
	parallel.Beside(func() {
		for _, b := range all {
			gs.addGross(b)
			if b.explained {
				continue
			}
			for _, n := range b.on {
				gs.All[n].Meters[b.symptom].hit(b)
			}
			unexplained = append(unexplained, b)
			if b.symptom == loss {
				lost += b.weight
			}
		}
	}, func() { s.followRuns(all) })
	// Loss at rest reads its gauge's counts of this cut, which a tick ends.
	for _, r := range s.Resting {
		if g := gs.at(r.Place); g != nil {
			gs.marks[g.index] |= struck
		}
	}
	return unexplained, lost
}

func (s *Solver) followRuns(blows []*blow) {
	for _, b := range blows {
		switch {
		case b.symptom != loss || !b.Flow.Live:
		case b.explained:
			s.endRun(b.id)
		default:
			s.extendRun(b)
		}
	}
}

// ticker returns what ends a cut of so many seconds at a gauge, and marks it if it may ring.
func (s *Solver) ticker(seconds float64) func(*gauge) {
	slowly := math.Exp(-seconds / 200)
	return func(g *gauge) {
		g.noteCalm(seconds)
		rings := g.Large.Sum >= s.params.Alarm
		for sym := range symptoms {
			m := &g.Meters[sym]
			m.Gross.date(s.Now, m.usual)
			m.tick(sym, slowly)
			rings = rings || m.Level != 0 || m.strength() >= s.params.Alarm
		}
		if rings {
			s.Gauges.marks[g.index] |= loud
		}
	}
}

// compare finds how the gauges on a blow's path suffer.
func (gs *gauges) compare(b *blow, alarm float64) {
	heat := 0.0
	for _, n := range b.on {
		m := &gs.All[n].Meters[b.symptom]
		if m.heat <= alarm {
			continue
		}
		b.suffers = true
		part := b.part(m)
		if part*m.heat <= alarm {
			continue
		}
		b.steepest = max(b.steepest, part*m.hot)
		if part*m.heat > heat {
			b.hottest, b.hot = n+1, part*m.hot
			heat = part * m.heat
		}
	}
}

// meetings lists each gauge's blows, in their order.
type meetings struct {
	// ends runs beside gauges.All, and says where each one's part of blows ends.
	ends, blows []int32
}

func (ms *meetings) sort(blows []*blow, gauges int) {
	ms.ends = slices.Grow(ms.ends[:0], gauges)[:gauges]
	clear(ms.ends)
	for _, b := range blows {
		for _, n := range b.on {
			ms.ends[n]++
		}
	}
	total := int32(0)
	for i, n := range ms.ends {
		ms.ends[i], total = total, total+n
	}
	ms.blows = slices.Grow(ms.blows[:0], int(total))[:total]
	for i, b := range blows {
		for _, n := range b.on {
			ms.blows[ms.ends[n]] = int32(i)
			ms.ends[n]++
		}
	}
}

func (ms *meetings) at(gauge int) []int32 {
	if gauge == 0 {
		return ms.blows[:ms.ends[0]]
	}
	return ms.blows[ms.ends[gauge-1]:ms.ends[gauge]]
}

// attribute weighs each blow at the gauges on its path, and ticks those that were struck. It goes by gauge, so that it fetches each once.
func (gs *gauges) attribute(blows []*blow, tick func(*gauge)) {
	inRanges(len(gs.All), func(from, to int) {
		var ws [symptoms]weighing
		for i := from; i < to; i++ {
			if gs.marks[i]&struck == 0 {
				continue
			}
			g := &gs.All[i]
			for sym := range symptoms {
				m := &g.Meters[sym]
				ws[sym] = weighing{meter: m, symptom: sym, expected: m.usual + m.Level, telling: ws[sym].telling[:0]}
			}
			for _, n := range gs.met.at(i) {
				b := blows[n]
				b.weighAt(g, &ws[b.symptom])
			}
			for sym := range symptoms {
				ws[sym].keepWitnesses()
			}
			tick(g)
		}
	})
}

// weighAt counts a blow only as far as it is a surprise beside the harm at a likelier place, or at one that suffers far more.
// Else one bad link rings hundreds.
func (b *blow) weighAt(g *gauge, m *weighing) {
	anyway := b.hot
	switch {
	case b.steepest > 2*max(b.part(m.meter)*max(m.hot, m.own().rate()), m.usual):
		anyway = b.steepest
		m.elsewhere += b.weight
	case g.index+1 == b.hottest:
		anyway = 0
	}
	m.weigh(b, anyway)
	g.weighLarge(b)
}
