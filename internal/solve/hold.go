package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// blindAfter is how long a finding may go without counts before it is in doubt.
const blindAfter = 15 * time.Second

// fadesAfter is how long a finding may outlast the last window of counts that bore it out.
const fadesAfter = 20 * time.Second

// hold keeps testing a finding: it may end, narrow, lose its witnesses, or turn out to be elsewhere now.
func (v *view) hold() {
	f := &v.Finding
	if len(v.panel) == 0 && v.taken > 0 && f.Kind == inNetwork && v.now.Sub(f.At) < v.Patience {
		v.end = wasDouble
		return
	}
	if len(keep(v.panel, func(w *witness) bool { return w.Flow.Live || !v.Live })) < 4 || v.now.Sub(v.Heard) > v.stretched(blindAfter)/2 {
		v.redraw()
	}
	if doubt := v.outOfSight(f.Measured); doubt != "" {
		if f.Doubt = doubt; v.Sight == noWitnesses && v.now.Sub(f.Measured) > verdict.UnprobedFor {
			v.end = hasHealed
		}
	} else if v.watched(0) > 0 || counted(v.panel).N > 0 {
		v.review()
	}
}

// outOfSight says why no probes show how the suspect is, or returns "". Its flows were there at the given time.
func (v *view) outOfSight(last clock.Time) verdict.ReasonCode {
	switch {
	case len(v.panel) == 0 && len(v.others) > 0 && v.now.Sub(last) > v.Patience:
		return drained
	case v.now.Sub(max(v.Heard, last)) > min(v.stretched(blindAfter), 3*blindAfter):
		return unprobed
	case v.leftBehind():
		return deadEnd
	}
	return ""
}

// review weighs a finding that has fresh counts. Whether its fault is over is for the witnesses of its incident to say, if it has one.
func (v *view) review() {
	f := &v.Finding
	if outOfSight(f.Doubt) {
		f.Doubt = unproven
	}
	since, eased := v.healed(max(rates[0], f.Rate*shares[v.cell/len(rates)]*0.8), f.Bursts || v.recurs)
	faded := v.gain < v.Margin && v.lingered(f.Measured, fadesAfter)
	switch {
	case v.Sight == notSuffering:
		if v.now.Sub(f.Measured) > v.stretched(2*v.Patience) {
			v.forget(v.now.Add(-settled)) // The next spell is weighed by itself.
		}
		return
	case v.Sight == noWitnesses && (eased || faded && v.gain < 0):
		v.end, f.Ended = hasHealed, since
		return
	case eased && v.reading.LastHurt.Sub(since) < v.stretched(v.Patience)/2:
		return
	case eased || v.fell() || v.thinned() || v.leftItsFlows():
		if late := time.Duration(v.reading.Size * float64(time.Millisecond)); eased && v.Symptom == delay && late > 0 {
			v.Excess = late
			v.forget(v.now)
		}
		if f.Lapsed == 0 {
			v.Fell = v.now
		}
		v.reopen()
		return
	case faded:
		v.Fell = v.now
		v.reopen()
		return
	case v.gain < v.Margin, v.restsOnNewestSlot():
		return
	}
	all, open := v.eliminate()
	// Another fault may hurt some of the same flows, and hide the repair of one that hurt them all.
	if v.displaced(open) || f.Even && v.sum.even() < 0 || f.Kind == inNetwork && open[0].cleared > v.Margin*2/3 || !v.renew(all) || v.siblingsSufferAlike(all, open) {
		v.refute()
		return
	}
	if f.Doubt == unproven {
		f.Doubt = f.Reason
	}
	f.Even = f.Even || v.sum.evenness() >= v.Witness
	v.measure(open[0])
	if v.track(open); !v.holding(v.now) && f.Lapsed == 0 && (f.Kind == atEnd || !v.move(open)) {
		v.convict(all, open)
	}
	v.narrow(all)
	v.noteUnlikely(all)
	if f.Evidence != nil && v.now.Sub(f.Evidence.To) >= v.Patience {
		v.prove(nil, open)
	}
}

// refute takes back a finding that its probes speak against, unless those may be of flows that have left it.
func (v *view) refute() {
	if v.flowsAreLeaving() {
		return
	}
	v.Fell = 0
	v.reopen()
}

// restsOnNewestSlot reports whether the harm seems to have begun anew in the last slot, so that no older counts are weighed.
// That slot may hold only the first records to come, as those of dead flows.
func (v *view) restsOnNewestSlot() bool {
	return v.Live && len(v.course) > 1 && v.start() == len(v.course)-1
}

// displaced reports whether no part of the finding is among the likeliest rivals.
func (v *view) displaced(open []*rival) bool { return !v.stands(open) && !v.routerStands(open) }

// routerStands reports whether a named router is still among the likeliest rivals. Its worst flows may now show another of its addresses.
func (v *view) routerStands(open []*rival) bool {
	return slices.ContainsFunc(open, func(r *rival) bool {
		same := func(addr netip.Addr) bool { return v.router(addr).Kin == r.Near }
		return r.Kind == router && r.against < v.Witness && slices.ContainsFunc(v.Finding.Routers, same)
	})
}

// lingered reports whether the panel has been watched for so long since a time. A recording may have minutes between its probes.
func (v *view) lingered(since clock.Time, d time.Duration) bool {
	return v.watched(since) > d || !v.Live && v.Heard.Sub(since) > d
}

// renew has the rivals probed again once they have crept back, and reports whether the name may stand. The loss
// may have passed to another link of the same flows, which nothing but those probes would show.
func (v *view) renew(all []*rival) bool {
	const enough, plenty = 0.9, 0.98
	f := &v.Finding
	b := v.along()
	if f.Kind != inNetwork || !v.Live || b.witness == nil {
		f.Lapsed = 0
		return true
	}
	chances, inside := chancesAlong(all, []crossing{{witness: b.witness}})[b.witness], 0.0
	for _, chance := range chances[2*b.from : 2*b.to+1] {
		inside += chance
	}
	switch late := f.Lapsed != 0 && v.now.Sub(f.Lapsed) > blindAfter; {
	case inside >= plenty, late && inside >= enough:
		f.Lapsed = 0
	case late:
		c := claim{}
		c.along, c.doubt = crossing{witness: b.witness, within: b.stretch}.enclose(chances, 1, 1-plenty)
		return c.doubt <= 1-plenty && v.widen(&c, all)
	case inside < enough && f.Lapsed == 0 && v.holding(v.now):
		f.Lapsed = v.now
	}
	return true
}

// along returns the finding's stretch on its own flow, or if that has gone, on another that takes the same links.
func (v *view) along() (found bounds) {
	f := &v.Finding
	if w := v.byID[f.Along]; w != nil && w.crosses && w.Flow.Since <= f.At && f.To < len(w.path) {
		return bounds{w, stretch{f.From, f.To}}
	}
	for i := 0; len(f.Links) > 0 && i < len(v.panel); i++ {
		w := v.panel[i]
		from := slices.IndexFunc(w.path, func(n *node) bool { return n.addr == f.Links[0].Near })
		to := from + f.To - f.From
		if from >= 0 && to < len(w.path) && slices.ContainsFunc(f.Links, func(l verdict.Link) bool { return l.Far == w.path[to].addr }) {
			return bounds{w, stretch{from, to}}
		}
	}
	return found
}

// widen gives the finding a longer stretch of its flow, if that can be named.
func (v *view) widen(c *claim, all []*rival) bool {
	f := &v.Finding
	best := first(all, func(r *rival) bool {
		return r.against == 0 && !r.isEnd() && slices.ContainsFunc(r.on, func(x crossing) bool { return x.witness == c.along.witness })
	})
	if best == nil || f.Scope == verdict.ScopeRouter || v.routers(c.along) > v.MaxRouters {
		return false
	}
	if v.spell(c, all, best); c.unfilled || c.Scope == verdict.ScopeRouter {
		return false
	}
	if f.TwoWay {
		c.mirror()
	}
	f.Place, f.Holds, f.Along, f.From, f.To, f.Lapsed = c.Place, c.holds, c.along.Flow.ID, c.along.from, c.along.to, 0
	return true
}

// thinned reports whether a fault that hurt all of its flows has come to spare some. What is left may be another's echo.
func (v *view) thinned() bool {
	f := &v.Finding
	if f.Kind != inNetwork || f.Bursts || !f.Even {
		return false
	}
	var sum gains
	for _, w := range v.panel {
		sum.add(v.gainSince(w, v.Heard.Add(-4*v.Patience)))
	}
	return slices.Max(sum[len(rates):])-max(0, sum.even()) >= v.Witness
}

// fell reports whether the flows suffer much less than they have, but still do. Another fault may have outlasted this one.
func (v *view) fell() bool {
	if !v.Live || !isEven(v.cell) || v.bursts {
		return false
	}
	var lately, after count
	most, since := 0.0, v.now
	for _, m := range slices.Backward(v.course) {
		lately.add(m.fair, 1)
		if less := lately.versus(v.over(0.5*v.Peak), v.over(0.9*v.Peak)); less > most {
			most, since, after = less, slotTime(m.at), lately
		}
	}
	v.Peak = max(v.Peak, min(v.p, (lately.K-2*math.Sqrt(lately.K))/max(1, lately.N)-v.base))
	// A whole repair is seen sooner.
	return most >= v.Margin/2 && v.Heard.Sub(since) > 2*v.Patience && after.versus(v.over(rates[1]), v.base) >= v.Witness
}

// reopen takes a finding back: its flows still suffer, but perhaps for another reason.
func (v *view) reopen() {
	v.Oriented = v.Finding.oriented()
	v.Finding, v.Peak, v.Aimed, v.Opened = finding{}, 0, v.now, max(v.Opened, v.now.Add(-v.Patience))
}

// redraw calls for new witnesses, less often the longer there have been none to be had.
func (v *view) redraw() {
	wait := min(max(v.Patience, v.now.Sub(v.Finding.Measured)/4), time.Minute)
	if v.backInUse() {
		wait = v.Patience
	}
	if v.now.Sub(v.Drawn) < wait || v.Suspect.Kind == target && len(v.panel) > 0 && v.now.Sub(v.Heard) < blindAfter/2 {
		return
	}
	if len(v.Calls) > 100 {
		v.Calls = v.Calls[:100]
	}
	v.callPanel(v.court)
}

// backInUse reports whether steady probes cross a place in the network that was out of sight, on flows that no other finding takes.
// Harm that spares some flows does not count: the first few to come back may all be spared.
func (v *view) backInUse() bool {
	if f := &v.Finding; !v.Live || f.Kind != inNetwork || !f.Even || !outOfSight(f.Doubt) || v.taken > 0 {
		return false
	}
	return steadyRate(v.gauges.across(v.selector(v.Suspect))) > 0
}

// census asks how much traffic crosses the finding.
func (v *view) census() {
	v.Reach, v.order.Census = seam.Reach{}, v.through(v.Finding.Holds)
	if len(v.order.Census) > 0 {
		return
	}
	for _, w := range v.panel {
		v.Reach.Flows, v.Reach.Share = v.Reach.Flows+1, v.Reach.Share+float64(w.Flow.Share)
		v.Reach.Sites, v.Reach.Prefixes = including(v.Reach.Sites, w.Flow.Site), including(v.Reach.Prefixes, w.Flow.Prefix)
	}
	v.Reach.PrefixCount = float64(len(v.Reach.Prefixes))
	if i := slices.IndexFunc(v.panel, func(w *witness) bool { return !w.path[1].hole() }); i >= 0 && v.Suspect.Kind == site {
		if g := v.gauges.nearest(place{Kind: arrival, Far: v.panel[i].path[1].addr}); g != nil {
			v.Reach.Share = max(v.Reach.Share, float64(g.Share)/1e6)
		}
	}
}

// outOfSight reports whether a reason says that nothing shows how the place is now.
func outOfSight(reason verdict.ReasonCode) bool {
	return reason == drained || reason == unprobed || reason == unproven
}

// watched is how long the panel has been probed since a time. Gaps in its counts are left out.
func (v *view) watched(since clock.Time) (sum time.Duration) {
	var last int64
	for _, m := range v.course {
		if m.at < slotOf(since) || m.all.N == 0 {
			continue
		}
		if last != 0 {
			sum += min(time.Duration(m.at-last)*slotLength, v.stretched(v.Patience))
		}
		last = m.at
	}
	return sum
}

// quietFor is how long flows must be well.
func quietFor(bursts bool) time.Duration {
	if bursts {
		return 25 * time.Second
	}
	return 4 * time.Second
}

// mostlyHealed sees a repair flow by flow, where a few go on suffering for other reasons and keep the panel's sum up.
func (v *view) mostlyHealed() (clock.Time, bool) {
	span := 2 * v.Patience
	if v.Finding.Bursts || v.recurs || !v.Live {
		span = 5 * v.Patience
	}
	since, hurt := v.Heard.Add(-span), v.Finding.At
	if !v.Live && v.began != 0 {
		// A trial on a recording may have opened after the repair, and must not name the fault from its flows' past.
		hurt = min(cmp.Or(hurt, v.now), slotTime(v.began).Add(v.Patience))
	}
	if !isEven(v.cell) && !v.Finding.Even || hurt == 0 || since < hurt || v.watched(since) < span*3/4 {
		return 0, false
	}
	var sum gains
	cell, byAgent := v.cell%len(rates), map[string]float64{}
	for _, w := range v.panel {
		gain := v.gainSince(w, since)
		sum.add(gain)
		byAgent[w.Flow.Agent] += gain[cell]
	}
	// No single agent clears a place that others watch.
	loudest := 0.0
	for _, gain := range byAgent {
		loudest = min(loudest, gain)
	}
	return since, sum[cell]-loudest <= -v.Margin && sum.even() < v.Margin
}

// gainSince weighs a flow's latest probes.
func (v *view) gainSince(w *witness, since clock.Time) *gains {
	return &v.flow(w.since(since), false).gain
}
