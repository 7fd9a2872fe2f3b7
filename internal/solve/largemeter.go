package solve

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A largeMeter is a CUSUM on the lost probes of a place's padded flows alone. Its small flows would drown a loss that spares them.
// It weighs those losses against what the small flows lose, so a fault that is blind to size rings only the place's usual meter.
type largeMeter struct {
	Sum float64
	// Run counts its probes since Began, when Sum left 0, and Lately those of about 10 s.
	Run, Lately count
	Began       clock.Time
	Witnesses   []seam.Harm
	// Rings counts its alarms in a row, of which the last was at Rang.
	Rings int
	Rang  clock.Time

	// ids runs beside Witnesses.
	ids flowIDs
}

const (
	// largeRise is the added loss that it listens for.
	largeRise = 0.025
	// Harm that no trial places rings again after retryAfter, and twice as long each time up to mostDoublings.
	mostDoublings = 4
)

// smallLoss is the share that the place's other flows have lately lost.
func (g *gauge) smallLoss() float64 {
	all, large := g.Meters[loss].Lately, g.Large.Lately
	return max(0, all.K-large.K) / max(1, all.N-large.N)
}

// weighLarge takes a padded flow's losses. They would have gone bad at the steepest rate anyway, for harm that is already ringing.
func (g *gauge) weighLarge(b *blow) {
	if b.symptom != loss || !b.padded {
		return
	}
	// A flow that loses many at once has a trouble of its own, or else other flows will tell.
	telling := min(b.weight, float64(b.Weight)*max(1.5, 2*largeRise*float64(b.Sent)))
	m := &g.Large
	m.Lately.K += b.weight
	if m.Sum == 0 {
		m.Began, m.Run = b.At, count{}
	}
	likely := max(g.Meters[loss].usual, g.smallLoss(), b.steepest, min(float64(b.Chronic), mostChronic))
	m.Sum, m.Run.K = m.Sum+telling*math.Log(1+largeRise/likely), m.Run.K+b.weight
	// Chance gives every gauge its first loss all the time.
	if m.Run.K <= 1 {
		return
	}
	m.ids.follow(m.Witnesses)
	if !slices.Contains(m.ids, b.id) {
		spare := max(0, len(m.ids)-keptWitnesses+1)
		m.Witnesses, m.ids = append(slices.Delete(m.Witnesses, 0, spare), b.Harm), append(slices.Delete(m.ids, 0, spare), b.id)
	}
}

// count takes a cut's padded probes. The share kept of older counts is keep.
func (m *largeMeter) count(sent, keep float64) {
	m.Lately = count{m.Lately.N*keep + sent, m.Lately.K * keep}
	if m.Sum == 0 {
		return
	}
	if m.Sum, m.Run.N = m.Sum-largeRise*sent, m.Run.N+sent; m.Sum <= 0 {
		m.Sum, m.Witnesses = 0, nil
	}
}

// ringLarge adds the gauge's alarm, if its padded flows have passed the threshold.
func (g *gauge) ringLarge(alarms []alarm, now clock.Time, threshold, fleet float64) []alarm {
	m := &g.Large
	if m.Sum < threshold || len(m.Witnesses) == 0 {
		return alarms
	}
	rested := now.Sub(m.Rang)
	if rested > 2*time.Minute {
		m.Rings = 0
	}
	if m.Rings > 0 && rested < retryAfter<<min(m.Rings-1, mostDoublings) {
		m.Sum = min(m.Sum, 2*threshold)
		return alarms
	}
	base := g.Meters[loss].base(loss, fleet)
	rise := max(largeRise, min(1, (m.Run.K-1)/max(m.Run.N, m.Run.K))-base)
	a := alarm{place: g.Place, witnesses: m.Witnesses, urgency: m.Sum, rise: rise, base: base, onset: m.Began, large: true}
	m.Sum, m.Witnesses, m.Rings, m.Rang = 0, nil, m.Rings+1, now
	return append(alarms, a)
}
