package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// A fault on a way back rings the gauges of the many flows whose replies cross it long before its own, which
// only a few flows between agents feed. So a trial that looks like an echo probes those flows too.

// homeAgents is how many agents' incoming flows one trial follows.
const homeAgents = 2

// looksBack reports whether the harm looks like that of replies: it spares some flows or listeners say so, and nothing speaks for the way out.
func (v *view) looksBack() bool {
	return v.Live && v.Symptom == loss && v.testing() && !v.Suspect.isEnd() && v.gain >= v.Witness && !v.Leaning &&
		(!isEven(v.cell) || v.split(v.panel).onlyBack(v.Params))
}

// homeward returns the flows that were drawn for coming in to the agents that suffer.
func (v *view) homeward() []*witness {
	return keep(v.others, func(w *witness) bool {
		return slices.ContainsFunc(w.Calls, func(i int) bool { return i < len(v.Calls) && v.Calls[i].Purpose == forHomeward })
	})
}

func (v *view) wantHomeward(want prescription, sufferers []*witness, dose float64) {
	if !v.looksBack() {
		return
	}
	if !slices.ContainsFunc(v.Calls, func(c call) bool { return c.Purpose == forHomeward }) {
		for _, w := range spread(keep(sufferers, func(w *witness) bool { return !w.Flow.Peer }), homeAgents) {
			home := place{Kind: target, Far: w.Flow.Tuple.Src}
			v.call(v.court, call{Purpose: forHomeward, Place: home}, seam.Draw{Dest: home.Far, Peer: true}, v.Controls/homeAgents, v.PanelRate/homeAgents)
		}
	}
	want.share(v.homeward(), v.Controls, v.PanelRate*dose)
}

// turnBack moves to the link that the incoming flows which suffer have in common, and reports whether there is one.
func (v *view) turnBack() bool {
	if !v.looksBack() {
		return false
	}
	var best netip.Addr
	flows, gains := v.homeward(), map[netip.Addr]float64{}
	for _, w := range flows {
		for _, hop := range w.Flow.Hops {
			gains[hop.Addr] += w.gain[v.cell%len(rates)]
		}
	}
	most := v.Witness
	for _, w := range flows {
		for _, hop := range w.Flow.Hops {
			if hop.Addr.IsValid() && gains[hop.Addr] > most {
				best, most = hop.Addr, gains[hop.Addr]
			}
		}
	}
	p := place{Kind: arrival, Far: best}
	if !best.IsValid() || slices.Contains(v.Tried, p) {
		return false
	}
	v.why = ""
	v.aim(v.court, p)
	return true
}
