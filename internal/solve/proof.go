package solve

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const (
	// shownFlows and shownRivals bound a verdict's proof, and shownSamples its series.
	shownFlows, shownRivals, shownSamples = 12, 12, 120
	shownBefore                           = 30 * time.Second
)

// prove writes down the case for the finding. With no rivals given, it keeps those that it has.
func (v *view) prove(all, open []*rival) {
	var crossing []*witness
	for _, c := range open[0].witnesses() {
		crossing = append(crossing, c.witness)
	}
	f := &v.Finding
	intoSilence := (!isEven(v.cell) || f.Evidence != nil && f.Evidence.IntoSilence) && slices.ContainsFunc(f.Links, func(l verdict.Link) bool { return l.HiddenHops > 0 })
	if f.Evidence == nil {
		v.Began = v.date(v.hurt(crossing))
		v.Extent, _ = v.extent(v.hurt(crossing))
	}
	f.Evidence = v.proof(crossing, keep(v.others, func(w *witness) bool { may, _ := v.crosses(open[0], w); return !may }), f.Loss, f.Evidence)
	f.Evidence.IntoSilence = intoSilence
	if all != nil {
		f.Evidence.Rivals = v.beaten(all, open)
	}
}

// proof sets out flows that lose p beside others, and goes on from the old proof if there is one.
func (v *view) proof(crossing, avoiding []*witness, p float64, old *verdict.Evidence) *verdict.Evidence {
	e, reach := &verdict.Evidence{From: slotTime(v.since()), To: v.now}, reachOf(crossing)
	if len(v.course) > 0 {
		e.From = slotTime(v.course[0].at)
	}
	// A flow on which no router has answered may go anywhere.
	avoiding = keep(avoiding, func(w *witness) bool { return len(w.Flow.Hops) > 0 })
	e.Crossing, e.Avoiding = show(e, crossing, true), show(e, avoiding, false)
	e.Low, e.High = v.interval(p, counted(crossing).N)
	e.Sites, e.Prefixes = reach.Sites, reach.Prefixes
	if old != nil {
		e.Series, e.Rivals = slices.Clone(old.Series), old.Rivals
	} else {
		e.Series = prelude(pastOf(crossing), v.date(v.hurt(crossing)).At, e.From)
	}
	if old == nil && v.why == onWayBack {
		e.Rivals = v.wayOut()
	}
	v.extend(e, crossing)
	return e
}

// prelude gives the steady probes from a little before the onset until the trial's own, so that a chart shows the harm begin.
func prelude(past []bygone, onset, until clock.Time) (series []verdict.Sample) {
	for i, b := range past {
		if b.At >= onset.Add(-shownBefore) && b.At <= until.Add(-time.Second) {
			s := verdict.Sample{Time: b.At, Sent: uint64(b.Count.N), Lost: uint64(b.Count.K)}
			if i+1 < len(past) && past[i+1].At.Sub(b.At) >= pastStep {
				s.Seconds = int(pastStep / time.Second)
			}
			series = append(series, s)
		}
	}
	return series
}

func (v *view) interval(p, n float64) (low, high float64) {
	if v.Symptom == delay {
		ms := float64(v.Excess) / float64(time.Millisecond)
		return 0.9 * ms, 1.1 * ms
	}
	spread := 2 * math.Sqrt(v.over(p)*(1-v.over(p))/max(n, 1))
	return max(0, p-spread), min(1, p+spread)
}

// show sums some flows, and lists the most telling.
func show(e *verdict.Evidence, ws []*witness, crosses bool) verdict.Counts {
	ws = keep(ws, func(w *witness) bool { return w.N > 0 })
	slices.SortStableFunc(ws, func(a, b *witness) int { return cmp.Compare(b.N, a.N) })
	// A provider can try a flow to a public target, and a pair shows the branch beside it.
	rank := func(w *witness) int { return slices.Index([]bool{w.Paired && !w.Flow.Peer, !w.Flow.Peer, true}, true) }
	slices.SortStableFunc(ws, func(a, b *witness) int { return rank(a) - rank(b) })
	for _, w := range ws[:min(len(ws), shownFlows)] {
		f, path := w.Flow, make([]netip.Addr, len(w.Flow.Hops))
		for i := range path {
			path[i] = f.Hops[i].Addr
		}
		e.Flows = append(e.Flows, verdict.FlowEvidence{
			Agent: f.Agent, Site: f.Site, Proto: f.Tuple.Proto.String(), Crosses: crosses, Path: path, PathSince: f.Since,
			Src: netip.AddrPortFrom(f.Tuple.Src, f.Tuple.SrcPort), Dst: netip.AddrPortFrom(f.Tuple.Dst, f.Tuple.DstPort),
			Label: f.Tuple.Label, Sent: uint64(w.N), Bad: uint64(w.K),
		})
	}
	sum := counted(ws)
	return verdict.Counts{Flows: len(ws), Sent: uint64(sum.N), Bad: uint64(sum.K)}
}

// beaten lists the test of direction and the closest rivals, each with what removed it.
func (v *view) beaten(all, open []*rival) []verdict.Rival {
	var list []verdict.Rival
	if v.Finding.Kind == inNetwork {
		list = append(list, v.wayBack(open[0]))
	}
	seen := counted(v.panel)
	list = append(list, verdict.Rival{What: "no fault", Margin: v.gain, Why: fmt.Sprintf("chance explains about %.0f bad probes of the %.0f", v.base*seen.N, seen.K)})
	all = slices.DeleteFunc(slices.Clone(all), func(r *rival) bool { return slices.Contains(open, r) || r.against < v.Sure })
	slices.SortStableFunc(all, func(a, b *rival) int { return cmp.Compare(a.against, b.against) })
	for _, r := range all {
		why := "probes across it come back well"
		if r.outdone > r.cleared {
			why = "flows that avoid it suffer too"
		}
		if max(r.outdone, r.cleared) < r.against/2 {
			why = "replies from routers before it suffer already"
		}
		if what := r.drawable().String(); len(list) < shownRivals && !slices.ContainsFunc(list, func(o verdict.Rival) bool { return o.What == what }) {
			list = append(list, verdict.Rival{Place: v.shown(r), What: what, Margin: r.against, Why: why})
		}
	}
	return list
}

// shown puts one rival as a verdict would.
func (v *view) shown(r *rival) verdict.Place {
	first := r.first()
	switch r.Kind {
	case target, stub:
		prefixes := []netip.Prefix{first.Flow.Prefix}
		for _, c := range r.sufferers() {
			prefixes = append(prefixes, c.Flow.Prefix)
		}
		prefixes = distinct(prefixes, netip.Prefix.Compare)
		return verdict.Place{Scope: verdict.ScopeDestination, Prefixes: prefixes[:min(len(prefixes), seam.MaxPrefixes)]}
	case agent, site:
		return verdict.Place{Sites: []string{first.Flow.Site}}
	}
	if r.Kind == router {
		return verdict.Place{Scope: verdict.ScopeRouter, Routers: v.aliasesOf(r.drawable().Near)}
	}
	links := []verdict.Link{bounds{first.witness, first.within}.link()}
	return verdict.Place{Scope: scopeOf(links), Links: links}
}

// extend adds the seconds that have passed to the series. It keeps the newest: the cluster holds the whole course.
func (v *view) extend(e *verdict.Evidence, crossing []*witness) {
	done := clock.Time(0)
	if n := len(e.Series); n > 0 {
		done = e.Series[n-1].Time
	}
	var late map[int64]count
	if v.Symptom == delay {
		late = bySlot(crossing, slotOf(done))
	}
	for _, m := range v.course {
		// The panel may be wider than the place, and its timely flows would dilute a delay.
		if v.Symptom == delay {
			m.fair = late[m.at]
		}
		at := slotTime(m.at &^ 1)
		last := len(e.Series) - 1
		if m.fair.N == 0 || v.Heard.Sub(at) < time.Second || at <= done {
			continue
		}
		if last < 0 || e.Series[last].Time != at {
			e.Series, last = append(e.Series, verdict.Sample{Time: at}), last+1
		}
		s := &e.Series[last]
		if s.Sent += uint64(m.fair.N); v.Symptom == loss {
			s.Lost += uint64(m.fair.K)
		} else {
			s.AddedDelayMs = m.fair.rate() * float64(v.Excess) / float64(time.Millisecond)
		}
	}
	e.Series = e.Series[max(0, len(e.Series)-shownSamples):]
}

// bySlot sums some flows' end-to-end probes, from a slot on.
func bySlot(ws []*witness, from int64) map[int64]count {
	sums := map[int64]count{}
	for _, w := range ws {
		for _, a := range w.Arms {
			for i := len(a.Slots) - 1; a.TTL == 0 && i >= 0 && a.Slots[i].At >= from; i-- {
				s := &a.Slots[i]
				sum := sums[s.At]
				sum.add(s.Both, 1)
				sum.add(s.OneWay, 1)
				sums[s.At] = sum
			}
		}
	}
	return sums
}
