package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// blameEnd places the harm outside the network, if nothing inside is open or the suspect is one target.
func (v *view) blameEnd(all, open []*rival) {
	end, inside := narrowestEnd(open)
	alone := !slices.ContainsFunc(open, func(r *rival) bool { return r != end })
	refuses, known := v.refusesProbes(end)
	news := v.isNews(end) && !refuses
	if end.Kind == target && news {
		alone = v.neighboursWell(end) && !v.lastRouterSuffers(end) && !v.mayDieEarlier(end) && !v.picksAgents(end) && alone
		alone = alone && v.split(v.panel).back < v.Witness
	}
	v.atLast = lastReason(end, inside)
	switch {
	case v.Finding.Kind == inNetwork, !known, !alone && !v.waited(v.Patience):
		return
	case inside && (end.Kind != target && end.Kind != agent || end.fit < open[0].fit):
		return
	case inside && end.against >= v.Bracket && !v.Suspect.isEnd():
		return // A link is likelier, and each move starts its tests afresh.
	case end.drawable() != v.Suspect && len(v.Tried) <= maxMoves:
		v.aim(v.court, end.drawable())
		return
	case (end.Kind == stub || v.Symptom == delay) && unevenBy(end.on) >= v.Margin:
		v.why = onWayBack // Hosts do not pick among their flows, and nothing before them is left.
		return
	case end.Kind == target && (v.mayBeChance(end) || news && v.mayBeSwamped(end)):
		return
	}
	f := finding{Kind: atEnd, Holds: []place{end.drawable()}, At: cmp.Or(v.Finding.At, v.now), Evidence: v.Finding.Evidence}
	if end.Kind == agent {
		f.Holds = append(f.Holds, place{Kind: target, Far: end.Near})
	}
	for _, c := range end.on {
		if end.Kind == target || end.Kind == stub {
			f.Prefixes = including(f.Prefixes, c.Flow.Prefix)
		} else {
			f.Sites = including(f.Sites, c.Flow.Site)
		}
	}
	slices.SortFunc(f.Prefixes, netip.Prefix.Compare)
	f.Quiet = !news || !v.dosed() && !v.provedBySilence(end)
	f.Undosed = news && f.Quiet
	f.Final = !news && !inside || alone && v.Dosed
	f.Scope, f.Reason = v.shownAs(end, alone, inside)
	f.Doubt = f.Reason
	first := !v.Finding.placed()
	v.Finding = f
	if v.measure(end); news {
		v.prove(all, []*rival{end})
	}
	if first {
		v.census()
	}
}

// narrowestEnd returns the narrowest of the open ends, and whether a place inside the network is open too.
func narrowestEnd(open []*rival) (end *rival, inside bool) {
	is := func(k kind) *rival { return first(open, func(r *rival) bool { return r.Kind == k }) }
	inside = slices.ContainsFunc(open, func(r *rival) bool { return !r.isEnd() && (r.Kind != router || is(stub) == nil) })
	return cmp.Or(is(target), is(agent), is(stub), is(site)), inside
}

// neighboursWell calls for the flows to other targets behind a target's last router, and reports whether they come back to the sites that suffer.
// That no rival is left proves nothing: a router with several addresses, or a way back, is on no list of them.
func (v *view) neighboursWell(end *rival) bool {
	var from [][2]place
	for _, c := range end.on {
		// Targets behind silence may hang off different routers.
		if ends := c.ends(); ends[1].Kind == stub && c.gain[v.cell] > 0 {
			from, v.Open = including(from, ends), including(v.Open, ends[1])
		}
	}
	beside := keep(v.others, func(w *witness) bool { return !w.oneWay && slices.Contains(from, w.ends()) })
	return total(beside)[v.cell%len(rates)] <= -v.Witness && unevenBy(end.on) <= 0 && !v.picksFlows(beside)
}

// picksFlows reports whether some flows suffer as the panel does, though others to the same targets do not. No host does that, but a way back does.
func (v *view) picksFlows(flows []*witness) bool {
	rate, byTarget := v.cell%len(rates), map[netip.Addr][]*witness{}
	for _, w := range flows {
		byTarget[w.Flow.Tuple.Dst] = append(byTarget[w.Flow.Tuple.Dst], w)
	}
	sick := map[netip.Addr]bool{}
	for addr, own := range byTarget {
		sum := total(own)
		sick[addr] = sum.evenness() > 0
	}
	sum := total(keep(flows, func(w *witness) bool { return !sick[w.Flow.Tuple.Dst] }))
	for cell := rate + len(rates); cell < cells; cell += len(rates) {
		if sum[cell] >= v.Witness {
			return true
		}
	}
	return false
}

// lastRouterSuffers reports whether the router before a target loses replies at a rate like the target's. No sick host does that, but a way back does.
func (v *view) lastRouterSuffers(end *rival) bool {
	var replies count
	for _, c := range end.on {
		replies.add(c.hopAt(len(c.Flow.Hops)), 1)
	}
	return v.p < 0.9 && replies.rate() < v.over(2*v.p) && replies.versus(v.over(v.p/3), v.base) >= v.Witness
}

// picksAgents reports whether a target is not seen to hurt several agents, and all alike.
// A router that hashes addresses alone sends all replies between two hosts one way, and their neighbours' another.
func (v *view) picksAgents(end *rival) bool {
	each, _ := v.voices(keep(v.panel, func(w *witness) bool { return w.Flow.Tuple.Dst == end.Far }), whole)
	var some, loudest, sum float64
	for _, a := range each {
		hurt := a.versus(v.over(v.least), v.base)
		some, loudest, sum = some+either(0, -hurt)-math.Ln2, max(loudest, hurt), sum+hurt
	}
	all, _ := v.voices(slices.Concat(v.panel, v.others), whole)
	return some >= v.Witness || len(all) > 1 && sum-loudest < v.Bracket
}

// lastReason says more than mayBeEnds does of harm to all the targets of one router, if it can.
func lastReason(end *rival, inside bool) verdict.ReasonCode {
	switch {
	case end.Kind != stub || end.sparesHosts():
		return ""
	case !end.Near.IsValid():
		return silentLast
	case !inside:
		return lastRouter
	}
	return ""
}

// shownAs returns an end's scope, and why it is not named, if it is not.
func (v *view) shownAs(end *rival, alone, inside bool) (verdict.Scope, verdict.ReasonCode) {
	switch {
	case end.Kind == target && !v.Live && !v.silenced():
		return verdict.ScopeDestination, mayBeLimit // Only a change of load would tell.
	case end.Kind == target && alone:
		return verdict.ScopeDestination, ""
	case end.Kind == target:
		return verdict.ScopeDestination, loneTarget
	case end.Kind == stub && !inside:
		return verdict.ScopeDestination, lastRouter
	case end.Kind == site:
		return "", wholeSite
	}
	return "", mayBeEnds
}

// unevenBy is the evidence that some of the flows are spared.
func unevenBy(on []crossing) float64 {
	var sum gains
	for _, c := range on {
		sum.add(&c.gain)
	}
	return -sum.evenness()
}

// mayBeLossyHosts reports whether a claim's flows go to so few hosts that all may be lossy, as some always are, and were never seen well.
// Siblings would tell. Their router's lost replies do not, since the trial's own questions may be more than it answers.
func (v *view) mayBeLossyHosts(c *claim) bool {
	const few = 4
	var hosts []netip.Addr
	flows := v.hurt(witnessesOf(c.ends))
	for _, w := range flows {
		if hosts = including(hosts, w.Flow.Tuple.Dst); len(hosts) > few {
			return false
		}
	}
	return v.Symptom == loss && v.Live && v.bearing.siblings < v.Witness && !v.longWell() && v.calmOf(flows).versus(v.base, v.over(v.p)) < v.Margin
}

// mayBeChance reports whether a target's few flows may all have met, by chance, a fault that hurts some flows of its neighbours too.
func (v *view) mayBeChance(end *rival) bool {
	var own, beside gains
	for _, c := range end.on {
		own.add(&c.gain)
	}
	for _, w := range keep(v.others, func(w *witness) bool { return w.Flow.Tuple.Dst != end.Far }) {
		beside.add(&w.gain)
	}
	wider := math.Inf(-1)
	for cell := v.cell%len(rates) + len(rates); cell < cells; cell += len(rates) {
		wider = max(wider, min(beside[cell], v.Sure)+own[cell])
	}
	return own.even()-wider < v.Bracket
}

// mayBeSwamped reports whether a target began to lose heavily while its flows were new, and they still are.
// Agents trace those, which no count shows. That can take all the replies of a host that limits them, whatever a trial sends.
func (v *view) mayBeSwamped(end *rival) bool {
	const tracedFor = 30 * time.Second
	old := max(v.now.Add(-tracedFor), v.Onset.Add(-tracedFor/2))
	return v.Live && v.p > heavy && !slices.ContainsFunc(end.on, func(c crossing) bool { return c.Flow.Moved || c.Flow.Since <= old })
}
