package incident

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A reply is late against its witness's baseline, which holds only on the ways out and back that it was measured on.
// On others the baseline is estimated as if the delay were still there, so only a fall to it shows anything.

const (
	// leastDelayMs is the least delay that is harm, and the ECMP members of one route differ by less than slightMs.
	leastDelayMs, slightMs = 4, 20
	// A witness whose replies have so often been late or timely for only one or two in a row is sprayed over unequal ways.
	sprayedAfter = 4
)

// earlyMs is how early a reply must be to have come another way, which may hide the delay.
func (w *witness) earlyMs(g *group) float64 { return max(g.AddedMs/2, leastDelayMs) + 2*w.JitterMs }

// lateAfterMs is how late a reply must be to show harm. What is left of a long delay is harm as a new one of its size would be.
// Only an estimate errs in proportion to the delay that it allows for.
func (w *witness) lateAfterMs(g *group) float64 {
	least := float64(leastDelayMs)
	if w.Estimated {
		least = max(least, g.AddedMs/10)
	}
	return min(least+2*w.JitterMs, max(leastDelayMs, g.AddedMs/2))
}

// lateness turns replies into one sample or none, and reports whether they changed the witness's baseline.
func (w *witness) lateness(c *seam.Count, g *group, world *World) (n count, changed bool) {
	rtt, early := milliseconds(c.RTT), w.earlyMs(g)
	limit := w.lateAfterMs(g)
	if rtt == 0 {
		return n, false
	}
	if c.TTL != 0 {
		usual := w.usualAt(int(c.TTL))
		if w.timeHop(c); int(c.TTL) != w.To || usual == 0 || rtt < usual-early {
			return n, false
		}
		return sample(rtt-usual > limit), false
	}
	if changed = w.regainBaseline(rtt, g); w.Estimated {
		early += g.AddedMs // An estimate does not allow for a round trip that crosses the delay twice.
	}
	switch tooEarly := rtt < w.RTTMs-early; {
	case w.RTTMs == 0 || tooEarly && w.Position == onStretch:
		w.shelveBaseline()
		w.Estimated, changed = w.Estimated || tooEarly, true
		w.estimate(rtt, g, world)
	case tooEarly:
		return n, changed
	}
	if w.LateMs = rtt - w.RTTMs; w.LateMs <= limit && g.PastStep > 1 && w.Suffered {
		w.LateMs = g.SizeMs
	}
	late := w.LateMs > limit
	w.Suffered = w.Suffered || w.Estimated && !late && w.Runs.Late && w.Runs.Length > turnAfter
	w.Runs.add(late)
	return sample(late && (g.Placed || w.Runs.Short < sprayedAfter || w.LateMs >= slightMs)), changed
}

func sample(bad bool) count {
	if bad {
		return count{1, 1}
	}
	return count{1, 0}
}

// runs follows a witness's replies: the last Length were all Late or all not, and Short counts the recent runs of one or two.
type runs struct {
	Late          bool
	Length, Short int
}

func (r *runs) add(late bool) {
	const steady = 30
	if late != r.Late {
		if r.Length == 1 || r.Length == 2 {
			r.Short++
		}
		r.Late, r.Length = late, 0
	}
	if r.Length++; r.Length >= steady {
		r.Short = 0
	}
}

// shelveBaseline keeps a measured baseline for when the flow is back on its ways.
func (w *witness) shelveBaseline() {
	if !w.Estimated && w.RTTMs > 0 {
		w.Home = new(w.Witness)
	}
}

// regainBaseline takes that baseline up again if the path and a round trip fit it, with the delay or without.
func (w *witness) regainBaseline(rttMs float64, g *group) bool {
	h := w.Home
	if h == nil || !slices.EqualFunc(h.Path, pathOf(w.Flow), mayBeOne) || h.Back != w.Flow.Back {
		return false
	}
	if late := rttMs - h.RTTMs; min(math.Abs(late), math.Abs(late-g.AddedMs)) > 1+2*h.JitterMs {
		return false
	}
	w.Witness, w.Home, w.PathSince, w.Position = *h, nil, w.Flow.Since, onStretch
	return true
}

func (w *witness) loseBaseline(g *group, at clock.Time) {
	w.shelveBaseline()
	w.RTTMs, w.Estimated, w.Counts, w.Hop, g.Rerouted = 0, true, nil, nil, max(g.Rerouted, at)
}

// room returns the most of a delay that the flow's round trip may hold now: what the longest step about its stretch adds.
// A path that is older than the delay was timed without it, and so rules out nothing.
func (w *witness) room(g *group, world *World) float64 {
	f := w.Flow
	shift, _ := w.find(f, world)
	if f.Since < g.Onset || w.Position != onStretch || w.Unmatched || !g.Placed || w.To == 0 || w.To+shift > len(f.Hops) {
		return g.AddedMs
	}
	// A router may be slow to answer, but no hop is further away than a later one.
	near, far := time.Duration(0), f.Hops[w.To+shift-1].RTT
	for _, hop := range f.Hops[:w.From+shift] {
		if hop.RTT > 0 {
			near = hop.RTT
		}
	}
	if far == 0 || near > far {
		return g.AddedMs
	}
	return min(g.AddedMs, milliseconds(far-near))
}

// estimate gives a witness that has no baseline the one that it would have without the delay.
func (w *witness) estimate(rttMs float64, g *group, world *World) {
	if f := w.Flow; !w.Estimated && f.Since < g.Onset && f.Usual > 0 {
		w.RTTMs, w.JitterMs, w.Back = milliseconds(f.Usual), milliseconds(f.Jitter), f.Back
		return
	}
	w.RoomMs = w.room(g, world)
	w.RTTMs, w.JitterMs, w.Back, w.Estimated = max(rttMs-w.RoomMs, 0.001), milliseconds(w.Flow.Jitter), w.Flow.Back, true
}

// timed returns those of some witnesses whose replies say how a delay is, if they are enough: the ones with a measured baseline,
// or else those and the ones that have fallen to an estimate.
func (g *group) timed(ws []*witness, now clock.Time) []*witness {
	measured := func(w *witness) bool { return !w.Estimated && g.reports(w, now) }
	fallen := func(w *witness) bool {
		return measured(w) || g.reports(w, now) && w.Counts[len(w.Counts)-1].Count.Bad == 0
	}
	if some := keep(ws, measured); g.represented(some) {
		return some
	}
	// A repair is a fall on all flows across the place. On a few, it is a quicker way back.
	// A stand-in that came after the fall may have been timed without the delay, and is then late for good.
	some := keep(ws, fallen)
	fell := timelySince(some)
	late := keep(ws, func(w *witness) bool {
		return g.Placed && (w.Suffered || w.Pinned <= fell && w.LateMs > g.AddedMs/2) && g.reports(w, now) && !fallen(w)
	})
	// So a bare majority will not do where it hurt them all. Flows that have left it unseen fall too.
	disputed := g.Share == 1 && len(late) >= tracedEnough && 3*len(late) > len(some)
	if g.represented(some) && !disputed && float64(len(some)) > g.Share*float64(len(late)) {
		return some
	}
	return ws
}

// timelySince returns when half of some witnesses, which all have counts, had begun their present run of timely replies.
func timelySince(ws []*witness) clock.Time {
	var starts []clock.Time
	for _, w := range ws {
		i := len(w.Counts) - 1
		for i > 0 && w.Counts[i-1].Count.Bad == 0 {
			i--
		}
		starts = append(starts, w.Counts[i].At)
	}
	return median(starts)
}

// OnOldWays reports whether a delay has been seen on flows that kept their ways as it began, or is still on one, or none was seen to leave.
func (in *Incident) OnOldWays() bool {
	stayed := func(g *group) bool { return g.Unmoved || slices.ContainsFunc(g.Members, (*witness).lateOnOldWay) }
	return slices.ContainsFunc(in.Groups, stayed) || in.all(func(w *witness) bool { return !w.Rerouted })
}

// rerouted reports whether a trace contradicts what an earlier one measured. A hop that was never timed may have been a guess.
func rerouted(old, next *seam.Flow) bool {
	if old.Back != next.Back && min(old.Back, next.Back) > 0 || old.Reached && next.Reached && len(old.Hops) != len(next.Hops) {
		return true
	}
	for i := range min(len(old.Hops), len(next.Hops)) {
		if old.Hops[i].RTT > 0 && !mayBeOne(old.Hops[i].Addr, next.Hops[i].Addr) {
			return true
		}
	}
	return false
}

func (w *witness) lateOnOldWay() bool {
	return w.crosses() && !w.Estimated && w.Runs.Late && w.Runs.Length > 1
}

// noteWays looks for witnesses that are steadily late, once traces have had time to show a move. It reports when it first finds them.
func (g *group) noteWays() (found bool) {
	late := keep(g.Members, (*witness).lateOnOldWay)
	found = !g.Unmoved && len(late) >= tracedEnough && g.Strong.Sub(g.Started) > blindAfter
	g.Unmoved = g.Unmoved || found
	return found
}
