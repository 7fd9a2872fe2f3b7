package solve

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// What is left of a loss can look just like another fault's echo. The router past the place tells them apart:
// an echo spares the probes that end there, or else hits them whichever flow of the agent they belong to.

// mostDoubted is how many flows are looked into at once.
const mostDoubted = 6

// lossy is the evidence that probes are lost as a remnant would lose them.
func (v *view) lossy(c count) float64 {
	return c.versus(v.over(mostRemnant), v.over(mostRemnant/8))
}

// farRouter returns the router past the suspect, if the flow can ask it.
func (w *witness) farRouter() netip.Addr {
	if ttl := w.at.to; ttl > 0 && ttl <= len(w.Flow.Hops) && w.Flow.Live && !w.Flow.Echo && !w.path[ttl].hole() {
		return w.path[ttl].addr
	}
	return netip.Addr{}
}

// wellBeside returns the flows that ask the same router for the same agent, and have lost nothing since a time.
func (v *view) wellBeside(w *witness, since clock.Time) []*witness {
	far := w.farRouter()
	return keep(v.panel, func(o *witness) bool {
		return o.Flow.Agent == w.Flow.Agent && far.IsValid() && o.farRouter() == far && o.since(since).K == 0
	})
}

// farLoss returns the evidence that the router past the suspect has missed a flow's probes since a time, and those of the well flows beside it.
func (v *view) farLoss(w *witness, since clock.Time) (own, beside float64) {
	for _, o := range v.wellBeside(w, since) {
		beside += v.lossy(o.sinceAt(o.at.to, since))
	}
	return v.lossy(w.sinceAt(w.at.to, since)), beside
}

// lostOnWayOut reports whether a flow's probes do not get past the suspect.
func (v *view) lostOnWayOut(w *witness, since clock.Time) bool {
	own, beside := v.farLoss(w, since)
	return own >= v.Witness && beside <= -v.Witness
}

// disguised weighs the loss since a time that passes for an echo. It is lessened if flows to several targets are lost on their way out,
// and eased while that is open. Once doubt has run out, only flows that the router has begun to miss keep it open.
func (v *view) disguised(since clock.Time, doubt float64) recovery {
	if !v.besideHeavyLoss() {
		return repaired
	}
	since = since.Add(time.Second)
	var lost, open []*witness
	for _, w := range v.panel {
		if c := w.since(since); v.lossy(c) <= 0 || !v.passesForEcho(w, c) || len(v.wellBeside(w, since)) == 0 {
			continue
		}
		switch own, beside := v.farLoss(w, since); {
		case v.lostOnWayOut(w, since):
			lost = append(lost, w)
		case own > 0 && beside < 0, doubt > 0 && own > -v.Bracket && beside < v.Witness:
			open = append(open, w)
		}
	}
	switch v.question(open, since); {
	case severalTargets(lost):
		return lessened
	case severalTargets(append(lost, open...)):
		return eased
	}
	return repaired
}

func severalTargets(ws []*witness) bool {
	return slices.ContainsFunc(ws, func(w *witness) bool { return w.Flow.Tuple.Dst != ws[0].Flow.Tuple.Dst })
}

// question picks the worst of the flows to ask about, and a well one beside each that the router has begun to miss.
func (v *view) question(ws []*witness, since clock.Time) {
	slices.SortStableFunc(ws, func(a, b *witness) int { return cmp.Compare(v.lossy(b.since(since)), v.lossy(a.since(since))) })
	for _, w := range ws[:min(len(ws), mostDoubted)] {
		v.doubted = including(v.doubted, w)
		if own, _ := v.farLoss(w, since); own > 0 {
			surest := slices.MaxFunc(v.wellBeside(w, since), func(a, b *witness) int { return cmp.Compare(a.since(since).N, b.since(since).N) })
			v.doubted = including(v.doubted, surest)
		}
	}
}

// thinnedToEchoes reports whether a named fault that spared no flow has lately spared most, and the rest may be echoes.
// Those keep the panel's sum up, so a repair is slow to show. The router is asked meanwhile, for a vigil too.
func (v *view) thinnedToEchoes(rate float64) bool {
	if !v.Finding.Even || !v.besideHeavyLoss() {
		return false
	}
	since := v.Heard.Add(-2 * v.Patience)
	var gain, lost, own float64
	for _, w := range v.panel {
		gain, lost, own = gain+v.gainSince(w, since)[cellOf(max(rate, v.Finding.Rate))], lost+w.since(since).K, own+v.lessEcho(w, since).K
	}
	return gain <= -v.Margin && v.disguised(since, 1) != lessened && v.Finding.Kind == inNetwork && 4*own < lost && v.remnant(since, 1) != lessened
}

// besideHeavyLoss reports whether another fault could excuse a remnant.
func (v *view) besideHeavyLoss() bool {
	return v.Symptom == loss && slices.ContainsFunc(v.faults, func(t *trial) bool { return v.mayHaveEcho(t) && t.Finding.Rate >= mostRemnant/2 })
}

// wantAlibis asks that router about the doubted flows.
func (v *view) wantAlibis(want prescription) {
	for _, w := range v.doubted {
		rate := v.HopRate / 2
		if limit := v.Limits[w.farRouter()]; limit > 0 {
			rate = min(rate, 0.7*float64(limit))
		}
		key := armKey{w.member, w.at.to}
		want[key] = max(want[key], min(flowRate/2, rate/float64(len(v.doubted))))
	}
}
