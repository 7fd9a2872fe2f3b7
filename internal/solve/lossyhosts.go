package solve

import (
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A network has many hosts that always lose a little. Each needs a trial to show that, but then only its baseline:
// its flows ring no alarm and speak in no trial for as long as their steady probes go on losing about as much.

// A lossyHost is that baseline.
type lossyHost struct {
	Addr netip.Addr
	// Lost counts its steady probes that were lost since Found, while its trial lasts. Usual is then so many a second.
	Found       clock.Time
	Lost, Usual float64
	// Worse and Better are running sums of the evidence that it loses three times as many, or a third.
	Worse, Better float64
}

// lossyHosts is in order of address.
type lossyHosts []lossyHost

func (hs lossyHosts) find(addr netip.Addr) (int, bool) {
	return slices.BinarySearchFunc(hs, addr, func(h lossyHost, addr netip.Addr) int { return h.Addr.Compare(addr) })
}

// explain reports whether a flow goes to a host whose baseline stands in for its trial.
func (hs lossyHosts) explain(sym symptom, f *seam.Flow) bool {
	i, found := hs.find(f.Tuple.Dst)
	return found && sym == loss && hs[i].Usual > 0
}

// foundLossyHost reports whether the trial only watches a host that was always lossy.
func (t *trial) foundLossyHost(now clock.Time) bool {
	f := &t.Finding
	return t.Live && t.Symptom == loss && f.Quiet && !f.Undosed && t.Suspect.Kind == target && t.holding(now) && t.Problem == "" && !t.Rationed && f.Rate < 0.9
}

// baselineHosts ends such trials once they have measured a baseline, and drops the baselines that no longer hold.
func (s *Solver) baselineHosts(cut *seam.Cut, seconds float64) {
	const change, leastLost = 3, 5
	for i := 0; i < len(cut.Reports) && len(s.Lossy) > 0; i++ {
		for _, harm := range cut.Reports[i].Harm {
			if at, found := s.Lossy.find(harm.Flow.Tuple.Dst); found {
				s.Lossy[at].Lost += float64(harm.Lost) * float64(harm.Weight)
			}
		}
	}
	for i := range s.Lossy {
		if h := &s.Lossy[i]; h.Usual > 0 {
			h.Worse = max(0, h.Worse+h.Lost*math.Log(change)-(change-1)*h.Usual*seconds)
			h.Better = max(0, h.Better-h.Lost*math.Log(change)+(1-1.0/change)*h.Usual*seconds)
			h.Lost = 0
		}
	}
	tried := map[netip.Addr]bool{}
	for _, t := range s.Trials {
		if t.end != notYet || !t.foundLossyHost(s.Now) {
			continue
		}
		at, found := s.Lossy.find(t.Suspect.Far)
		if tried[t.Suspect.Far] = true; !found {
			s.Lossy = slices.Insert(s.Lossy, at, lossyHost{Addr: t.Suspect.Far, Found: s.Now})
		}
		if h := &s.Lossy[at]; h.Usual == 0 && h.Lost >= leastLost && s.Now.Sub(h.Found) >= s.params.Term {
			h.Usual, h.Lost = h.Lost/s.Now.Sub(h.Found).Seconds(), 0
		}
		if s.Lossy[at].Usual > 0 {
			t.end = wasDouble
		}
	}
	s.Lossy = slices.DeleteFunc(s.Lossy, func(h lossyHost) bool {
		return h.Usual == 0 && !tried[h.Addr] || max(h.Worse, h.Better) >= s.params.Margin
	})
}
