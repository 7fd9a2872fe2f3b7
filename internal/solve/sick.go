package solve

import (
	"net/netip"
	"slices"
)

// A sick agent gets no verdict, so its finding must not take away one that other agents' flows bear out.

func (t *trial) foundSickAgent() bool { return t.Finding.Quiet && t.Suspect.Kind == agent }

// shared reports whether a verdict rests on the worry, and it is not known to be one agent's.
func (w *worry) shared() bool {
	return w.Incident != 0 && !w.OneAgent && w.Harm.Place.Kind != agent
}

func (s *Solver) sickAgents() (addrs []netip.Addr) {
	for _, t := range s.Trials {
		if t.foundSickAgent() {
			addrs = append(addrs, t.Suspect.Near)
		}
	}
	return addrs
}

// ofSickAgents counts the members that such agents probe.
func (v *view) ofSickAgents() (n int) {
	for _, m := range v.Members {
		if slices.Contains(v.sick, m.Flow.Tuple.Src) {
			n++
		}
	}
	return n
}
