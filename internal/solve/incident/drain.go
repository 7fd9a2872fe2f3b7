package incident

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A drain ends harm just as a repair does, and some flows always seem to stay: those whose traces are stale, or that
// moved behind a silent router. So a calm that began as the sufferers left proves nothing until they are back.

const (
	// A witness may be found to have left up to foundWithin after those that were traced first.
	foundWithin = 6 * time.Second
	// So many round trips in a row, at one new length, show another way back.
	turnAfter = 3
	// Hosts and queues alone can change a round trip by less than leastShiftMs.
	leastShiftMs = 0.5
)

// A reverse is what a witness of loss shows of its way back, which no trace does.
type reverse struct {
	// UsualMs is its round trip from before the harm, or 0 if that is unknown. The last Run of them were all about LastMs.
	UsualMs, LastMs float64
	Run             int
	// JitterMs is the flow's at first. A move swells its present one, which would then hide that move.
	JitterMs float64
	// HurtMs is its round trip while the harm lasted, or 0, and NextHurtMs a later one.
	HurtMs, NextHurtMs float64
	// CalmMs is the mean of the last few of the CalmReplies that have come since the harm was last seen.
	CalmMs      float64
	CalmReplies int
	// Shifted is set while they are steadily another length than usual.
	Shifted bool
}

func (r *reverse) add(rtt, jitter time.Duration) {
	const averaged = 8
	ms := milliseconds(rtt)
	r.JitterMs, r.CalmReplies = cmp.Or(r.JitterMs, milliseconds(jitter)), r.CalmReplies+1
	r.CalmMs += (ms - r.CalmMs) / float64(min(r.CalmReplies, averaged))
	if r.Run++; math.Abs(ms-r.LastMs) > leastShiftMs+4*r.JitterMs {
		r.Run = 1
	}
	if r.LastMs += (ms - r.LastMs) / float64(min(r.Run, averaged)); r.Run >= turnAfter {
		r.Shifted = r.UsualMs > 0 && r.differs(r.UsualMs)
	}
}

func (r *reverse) differs(ms float64) bool { return math.Abs(r.LastMs-ms) > leastShiftMs+3*r.JitterMs }

// keepJitter holds on to a dead flow's jitter if its first replies swell that, as they do when they come by another way.
func (w *witness) keepJitter(next *seam.Flow) {
	unheard := w.Flow != nil && w.RTTMs == 0 && w.Worst.rate() >= deadRate && w.Reverse.UsualMs > 0 && w.Reverse.JitterMs == 0
	if unheard && milliseconds(next.Jitter-2*w.Flow.Jitter) > leastShiftMs/10 {
		w.Reverse.JitterMs = milliseconds(max(w.Flow.Jitter, time.Microsecond))
	}
}

// away reports whether a witness has left the ways on which its harm may lie. Harm with no place may lie on the way back,
// and only round trips show a move there or among silent routers.
func (g *group) away(w *witness) bool {
	if w.Position != onStretch || w.Flow == nil {
		return !w.crosses()
	}
	if w.Strayed {
		return true
	}
	if g.AddedMs > 0 {
		// A repair brings the old round trip back, and a drain another.
		other := (!g.Placed || w.hidden()) && !w.Estimated && !w.Runs.Late && w.Runs.Length >= turnAfter && w.Reverse.Run >= turnAfter && w.Reverse.Shifted
		return other || !g.Placed && w.Home != nil && w.LateMs > g.AddedMs/2
	}
	return (!g.Placed || w.hidden()) && (w.Reverse.Shifted || w.Flow.Back != w.Back && min(w.Flow.Back, w.Back) > 0)
}

func (w *witness) blurred(world *World) bool {
	return slices.ContainsFunc(w.Path[min(w.From, len(w.Path)):min(w.To, len(w.Path))], func(addr netip.Addr) bool {
		answers := world.Router(addr).Answers
		return answers == seam.ByOneAddress || answers == seam.ByLinkOut
	})
}

// hidden reports whether its stretch is blurred, has a silent router, or is only its target, which may stand for the link before it.
func (w *witness) hidden() bool {
	return w.Blurred || w.To == 0 || w.To > w.From && slices.Contains(w.Path[min(w.From, len(w.Path)):min(w.To, len(w.Path))], netip.Addr{})
}

// noteMove dates a witness's leaving, and reports whether it has left or come back while no harm shows.
func (g *group) noteMove(w *witness, at clock.Time) (changed bool) {
	was := w.Left
	w.Elsewhere = w.Elsewhere || w.Position == offStretch && !slices.EqualFunc(w.Path, pathOf(w.Flow), mayBeOne)
	if !g.away(w) {
		w.Left = 0
	} else if w.Left == 0 {
		w.Left = at
	}
	return w.Left != was && w.Suffered && w.Position == onStretch && g.Sight != readHurt
}

// drained reports whether the witnesses that suffered to the last left as the harm ended, and are still away:
// most of them, or a fifth if more than holes in their traces shows it.
func (in *Incident) drained(of *group, now clock.Time) bool {
	back := func(w *witness) bool {
		return w.Suffered && w.Elsewhere && w.Left == 0 && w.sameStretch()
	}
	if len(keep(of.Members, back)) >= tracedEnough || of.relieved(now) {
		return false
	}
	if of.ShiftMs != 0 || of.bystandersLeft() {
		return true
	}
	left, shown, traced, stayed := 0, 0, 0, 0
	for _, g := range in.Groups {
		for i := 0; i < len(g.Members) && (g == of || g.speaksFor(of) && (!of.Placed || g.Sight == readWell)); i++ {
			switch w := g.Members[i]; {
			case !w.Suffered || w.Flow == nil:
			case g.stayed(w):
				stayed++
			case w.Left >= g.Strong.Add(-lately):
				if left++; w.Elsewhere || w.Position == onStretch {
					shown++
				}
				if w.Elsewhere {
					traced++
				}
			}
		}
	}
	fifth := func(n int) bool { return n >= tracedEnough && 4*n > stayed }
	// Flows that lose nearly all probes show their earlier moves only as the harm ends.
	// A steady delay has their rate. It hides no move from traces, but its repair can leave round trips shifted.
	return left > stayed || of.Rate < deadRate && fifth(shown) || of.AddedMs > 0 && fifth(traced)
}

// stayed reports whether a witness kept its ways until the calm had been traced.
func (g *group) stayed(w *witness) bool {
	return w.Left == 0 || g.Traced != 0 && w.Left.Sub(g.Traced) > foundWithin
}

// bystandersLeft reports whether an eighth of the flows that a harm spared left their ways as it ended, and are still away.
// Harm with no place may lie on ways back, which then changed too, and show nothing if they are as long as before.
func (g *group) bystandersLeft() bool {
	spared := keep(g.Members, func(w *witness) bool { return !w.Suffered && w.Flow != nil && w.Pinned <= g.Strong })
	return len(keep(spared, g.leftWithHarm)) >= max(tracedEnough, len(spared)/8)
}

// leftWithHarm reports whether a witness of harm with no place was shown to change its ways as that ended.
func (g *group) leftWithHarm(w *witness) bool {
	shown := w.Elsewhere || w.Position == onStretch && !w.Estimated // A repair costs a flow its baseline, if that held the delay.
	return !g.Placed && shown && !g.stayed(w) && w.Left >= g.Strong.Add(-lately) && w.Left.Sub(g.Strong) <= blindAfter
}

// relieved reports whether new flows plainly cross a place that hurt all of its flows, and none that suffered is left to come back.
func (g *group) relieved(now clock.Time) bool {
	heard := keep(g.Members, func(w *witness) bool { return g.reports(w, now) })
	plain := keep(heard, func(w *witness) bool { return w.Position == onStretch && !w.hidden() && w.PathSince > g.Strong })
	left := keep(g.Members, func(w *witness) bool { return w.Suffered && w.Position == offStretch })
	return g.Placed && g.Share == 1 && !slices.ContainsFunc(heard, suffered) && len(plain) >= tracedEnough && 2*len(left) > len(keep(g.Members, suffered))
}

// strays reports whether a flow that ended at a router gets through by another link than it had, which worked all along.
// One that gets through by a link that has only now come up had likely died on that.
func (w *witness) strays(f *seam.Flow, g *group, world *World) bool {
	shift, ok := w.find(f, world)
	if !ok || !w.atDeadEnd() {
		return false
	}
	for from, step := range f.Steps() {
		if from == w.To+shift {
			return !mayBeOne(w.at(w.To+int(step.Gap)+1), seam.Plain(step.Far)) && world.Carried(step, g.Strong.Add(-settling))
		}
	}
	return false
}

// sameStretch reports whether its flow shows the stretch just as it did, on what may be the same path.
func (w *witness) sameStretch() bool {
	path, to := pathOf(w.Flow), min(cmp.Or(w.To, len(w.Path)), len(w.Path))
	from := min(max(0, w.From-1), to)
	return slices.EqualFunc(w.Path, path, mayBeOne) && slices.Equal(w.Path[from:to], path[from:to])
}

// stillSuffer reports whether witnesses that have moved bear the group's harm on their new paths.
// Where they have several hosts, that must not rest on any one of them, which may have fallen sick since.
func (g *group) stillSuffer(moved []*witness, now clock.Time) bool {
	suffer := func(ws []*witness) bool {
		var sum count
		for _, w := range ws {
			// One that suffers far more than the fault made it has another trouble.
			if c := w.Counts.from(max(now.Add(-blindAfter), w.Flow.Since)).sum(); w.Cover == 0 && (g.AddedMs > 0 || c.Bad < 3 || c.rate() < 5*g.Rate) {
				sum.add(c)
			}
		}
		return sum.versus(g.over(g.Rate*0.7), g.over(g.Rate/8)) >= 2*changeCost*float64(len(ws))/float64(len(moved))
	}
	restsOn := func(host netip.Addr) bool {
		return !suffer(keep(moved, func(w *witness) bool { return sourceOf(w) != host && targetOf(w) != host }))
	}
	return len(moved) > 0 && suffer(moved) && !slices.ContainsFunc(moved, func(w *witness) bool { return restsOn(sourceOf(w)) || restsOn(targetOf(w)) })
}

// speaksFor reports whether two groups may be sides of one harm, which the first has shown for at least as long.
// One with a place may be a fault of its own, unless both ended together.
func (g *group) speaksFor(o *group) bool {
	longer := g.Strong.Sub(o.Strong)
	return longer >= -2*lately && (!o.Placed || longer <= 2*lately) && g.isLike(o)
}

// isLike reports whether two groups suffered about as much, and the first had begun before the second ended.
func (g *group) isLike(o *group) bool {
	alike := func(a, b float64) bool { return max(a, b) <= 3*min(a, b) }
	return g.Started <= max(o.Started, o.Strong).Add(lately) && alike(g.Rate, o.Rate) && alike(g.AddedMs, o.AddedMs)
}

// sharesLink reports whether a link that traces show lies in the places of both groups.
func (g *group) sharesLink(o *group) bool {
	links := map[[2]netip.Addr]*group{}
	for _, of := range []*group{g, o} {
		for _, w := range of.Members {
			for ttl := w.From; of.Placed && ttl < w.To; ttl++ {
				if l := [2]netip.Addr{w.at(ttl), w.at(ttl + 1)}; l[0].IsValid() && l[1].IsValid() {
					if links[l] = cmp.Or(links[l], of); links[l] != of {
						return true
					}
				}
			}
		}
	}
	return false
}

// isStrong reports whether a reading shows the harm at about its full size. Loss on few probes gets no size.
func (g *group) isStrong(r *Reading) bool {
	if r.sight != readHurt || r.Size > 0 || g.AddedMs > 0 || g.Rate >= deadRate {
		return r.sight == readHurt && r.Size > 0 && (g.AddedMs > 0 || r.Size >= g.Rate*g.Share/3)
	}
	var sum count
	for _, w := range keep(g.Members, (*witness).crosses) {
		sum.add(w.counts().from(max(g.Strong, r.LastHurt.Add(-holdoutsOver))).sum())
	}
	// A few stray losses must not pass for a heavy fault.
	lesser := g.Baseline
	if g.Rate >= light {
		lesser = g.over(g.Rate * g.Share / 5)
	}
	return r.LastHurt > g.Strong && sum.versus(g.over(g.Rate*g.Share), lesser) >= fairlySure
}

// surelyCrosses reports whether a trace since some time has shown a witness on the very links that hurt all of their flows.
func (g *group) surelyCrosses(w *witness, since clock.Time) bool {
	return g.Placed && g.Share == 1 && w.Exact && w.Flow.Traced >= max(since, w.Flow.Since)
}

// exact reports whether each hop of the stretch answered a flow's last trace, from an address that stands for one link.
func (w *witness) exact(f *seam.Flow, world *World) bool {
	shift, ok := w.find(f, world)
	if !ok || w.To == 0 || w.To+shift > len(f.Hops) {
		return false
	}
	for ttl := w.From + 1; ttl <= w.To; ttl++ {
		if hop := f.Hops[ttl+shift-1]; !hop.Fresh || hop.Addr != w.at(ttl) || world.Router(hop.Addr).Answers != seam.ByLinkIn {
			return false
		}
	}
	return w.To > w.From
}

// noteHarm notes which witnesses bear a harm that is at about its full size. They take their present ways back for their own.
func (g *group) noteHarm(r *Reading, drained bool) (changed bool) {
	if !g.isStrong(r) {
		return false
	}
	// After a drain, one sick host may be most of what is left.
	bearers := keep(g.Members, func(w *witness) bool {
		return w.crosses() && w.counts().from(r.LastHurt.Add(-blindAfter)).sum().Bad > 0
	})
	moved := keep(g.Members, func(w *witness) bool { return w.Suffered && w.crosses() && w.Left != 0 && w.Flow != nil })
	if drained && (distinct(bearers, targetOf) < min(2, distinct(g.Members, targetOf)) || len(moved) >= len(bearers) && !g.stillSuffer(moved, r.LastHurt)) {
		return false
	}
	if g.Share < 1 && g.AddedMs == 0 && g.Rate < deadRate && len(keep(bearers, (*witness).dead)) >= max(tracedEnough, len(bearers)/2) {
		g.Rate, changed = 1, true // Its trial also counted probes from before the onset.
	}
	if changed = g.noteWays() || changed; g.AddedMs > 0 {
		g.SizeMs = r.Size
	}
	changed = g.endShift(r.LastHurt) || changed
	was := g.Strong
	g.keepTrips(r.LastHurt)
	g.Strong = r.LastHurt
	for _, w := range keep(g.Members, (*witness).crosses) {
		if w.Elsewhere = false; g.AddedMs == 0 && w.Reverse.UsualMs == 0 && w.Reverse.Run >= turnAfter {
			w.Reverse.UsualMs, changed = w.Reverse.LastMs, true
		}
		// One that is not late by just the delay has changed already, so a repair need not bring its old round trip back.
		if w.Runs.Late && w.Reverse.Run >= turnAfter && w.Reverse.UsualMs > 0 && w.Reverse.differs(w.Reverse.UsualMs+g.SizeMs) && w.LateMs > g.SizeMs/2 {
			w.Reverse.UsualMs, changed = 0, true
		}
		// Losses are reported late, so the newest slots are left for the next reading.
		if s := w.counts().from(was.Add(-settling)); r.LastHurt > was {
			w.Worst.add(s[:len(s)-len(s.from(r.LastHurt.Add(-settling)))].sum())
		}
		own := w.counts().from(max(w.Left, r.LastHurt.Add(-holdoutsOver))).sum()
		if w.Cover > 0 || own.Bad < 2 || own.exceeds(g.Baseline) < sure && (g.Share < 1 || w.Left != 0) {
			continue
		}
		if changed, w.Suffered = changed || !w.Suffered, true; w.Left != 0 && g.AddedMs == 0 {
			w.Back, w.Reverse, w.Left, changed = w.Flow.Back, reverse{UsualMs: w.Reverse.LastMs}, 0, true
		}
	}
	return changed
}

// DiesAgainAt reports whether witnesses have come back into sight, and most are dead with traces that stop at a router.
func (in *Incident) DiesAgainAt(router func(netip.Addr) bool) bool {
	return in.Phase == Hurt && in.Sighted != 0 && in.Reading.Size > deadRate && in.Mostly(func(f *seam.Flow) bool {
		last := lastAnswer(f)
		return !f.Reached && last > 0 && router(seam.Plain(f.Hops[last-1].Addr))
	})
}
