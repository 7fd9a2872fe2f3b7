package steer

import (
	"fmt"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// The old way is well once it loses no more than mendedWithin above the new one. That is half of badLoss, so that no move swings.
	mendedWithin = badLoss / 2
	// It must stay so for mendedFor, and until its probes show that it is not as bad as before.
	mendedFor = 10 * time.Second
	// forgetAfter is how long a move outlasts the last probes by its old way.
	forgetAfter = 10 * time.Minute
)

// needless says why the old way will do again, or gives "". The convoy may be nil.
func (m *move) needless(now clock.Time, r *reading, d *destination, all *convoy) string {
	old := d.way(m.from)
	probes := old.pooled.whole()
	elapsed := now.Sub(m.oldSeen)
	if probes.sent > 0 {
		m.oldSeen = now
	}
	// A verdict that has lost its name is not repaired.
	_, open := r.faults[m.fault.ID]
	well := old.pooled.current().rate() <= d.way(m.to).pooled.current().rate()+mendedWithin
	switch {
	case open || len(old.crosses) > 0 || !well:
		m.oldWell = 0
		return ""
	case probes.sent == 0:
		// Agents give up flows that are never answered, so silence is a repair only on a verdict's word.
		m.oldWell = 0
		if r.answers(m.from) && (m.fault.ID != "" && m.loss.rate() < deadLoss || now.Sub(m.oldSeen) > forgetAfter) {
			return fmt.Sprintf("no fault is seen on %s", m.from)
		}
		return ""
	case m.oldWell == 0:
		m.oldWell, m.sinceWell = now, count{}
	default:
		m.sinceWell = m.sinceWell.plus(old.pooled.last(elapsed))
	}
	if now.Sub(m.oldWell) < mendedFor || !m.showsRepair(all) {
		return ""
	}
	return m.from + " is well again"
}

// showsRepair weighs only the probes since the old way has seemed well. Its windows may still hold the calm before the fault.
// While it loses for the others that left it, a few prefixes will seem well by luck, so that takes more.
func (m *move) showsRepair(all *convoy) bool {
	if all != nil && lossy(all.old) {
		return m.sinceWell.below(all.old.current().rate()) >= sure
	}
	return m.fault.ID != "" || m.sinceWell.below(m.loss.rate()) >= plain
}
