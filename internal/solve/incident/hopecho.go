package incident

import "hopscope/internal/model/clock"

// The hop's replies pick their way back by a hash of their own. So beside a lossy way back, some witnesses lose
// both their targets' replies and the hop's, which looks like what is left of the fault.

// hurtTwice returns the witnesses that may be such. Others must have shown that loss apart: some lose only their
// targets' replies, and some only the hop's. Those that are returned lose no more than the first.
func (g *group) hurtTwice(ws []*witness, from clock.Time) []*witness {
	excused := keep(ws, byHop)
	if g.AddedMs > 0 || g.Share < 1 || len(excused) < tracedEnough {
		return nil
	}
	rest := without(ws, excused)
	echo, holdouts := sum(excused, (*witness).counts, from).rate(), keep(rest, func(w *witness) bool { return g.standsOut(w, from) })
	calm := without(rest, holdouts)
	// An excuse that came and went would look like a fault that does.
	needed := float64(sure)
	if len(keep(holdouts, func(w *witness) bool { return w.Excuse == otherFault })) > 0 {
		needed = fairlySure
	}
	own := max(g.Baseline, 2*sum(calm, (*witness).counts, from).rate())
	if len(holdouts) > 2*len(excused) || sum(calm, hopCounts, from).exceeds(own) < needed {
		return nil
	}
	return keep(holdouts, func(w *witness) bool { return w.counts().from(from).sum().exceeds(1.25*echo) < fairlySure })
}
