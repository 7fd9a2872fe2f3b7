package solve

import (
	"net/netip"
	"slices"
)

// A sick agent gets no verdict, so its finding must not take away one that other agents' flows bear out.

func (t *trial) foundSickAgent() bool { return t.Finding.Quiet && t.Suspect.Kind == agent }

// belies reports whether the finding puts down to agents a loss that was placed inside the network. With one agent of a site dark, the rest look sick.
func (t *trial) belies(h *harm) bool {
	return h.Symptom == loss && h.Placed && !h.Place.isEnd() && t.Finding.Kind == atEnd && (t.Suspect.Kind == agent || t.Suspect.Kind == site)
}

// darkAgents returns the sick agents that lose too much to show how a harm is.
func (s *Solver) darkAgents(h *harm) (agents []place) {
	for _, t := range s.Trials {
		if t.foundSickAgent() && t.belies(h) && !within(loss, t.Finding.Rate, 0, h.Rate, 0) {
			agents = append(agents, t.Suspect)
		}
	}
	return agents
}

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
