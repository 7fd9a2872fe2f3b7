package incident

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const (
	// A witness keeps its newest keptSlots, which outlast the longest hold-down however hard it is probed.
	keptSlots = 128
	// leastDelayMs is the least delay that is harm.
	leastDelayMs = 4
)

// A position is where a witness's present path lies.
type position uint8

const (
	onStretch position = iota
	// stopsShort is a path whose trace ends at or in the stretch, as behind a dead link. It says nothing of where probes go on to.
	stopsShort
	offStretch
)

// A witness is a pinned flow, with what has been heard of it.
type witness struct {
	verdict.Witness
	// Flow is nil until a shard has told of it.
	Flow     *seam.Flow
	Position position
	// Counts are end to end, on its present path, and Hop those of the hop past its stretch.
	Counts, Hop series
	// Past asks for the counts from before it was Pinned.
	Past, Pinned clock.Time
	// LateMs is how late its last reply was, and RoomMs the delay that its estimated round trip allows for.
	LateMs, RoomMs float64
	// Unsure is set while batches of its agent are missing.
	Unsure bool
	// Cover is the size of the worst other fault that it crosses.
	Cover float64
	// Remnant is set once the hop past its stretch has shown that it still suffers there, while others have recovered.
	Remnant bool
	// Unmatched is set if it is only known to enter the stretch's last router by the same address.
	Unmatched bool
}

func newWitness(f *seam.Flow, from, to int) *witness {
	w := &witness{Flow: f}
	w.Witness = verdict.Witness{Agent: f.Agent, Site: f.Site, Tuple: verdict.Tuple(f.Tuple), Echo: f.Echo, Path: pathOf(f), PathSince: f.Since, From: from, To: to, Back: f.Back}
	return w
}

func pathOf(f *seam.Flow) (path verdict.Hops) {
	for _, hop := range f.Hops {
		path = append(path, seam.Plain(hop.Addr))
	}
	return path
}

func (w *witness) key() seam.Key {
	return seam.Key{Agent: w.Agent, Tuple: evidence.Flow(w.Tuple), Echo: w.Echo}
}

// at returns the recorded address at a TTL, or none for a hole, the source and the destination.
func (w *witness) at(ttl int) netip.Addr {
	if ttl < 1 || ttl > len(w.Path) {
		return netip.Addr{}
	}
	return w.Path[ttl-1]
}

func (w *witness) farHop() netip.Addr { return w.at(w.To) }

func (w *witness) traceable() bool { return w.To > 0 && w.Flow != nil && w.Flow.Live && !w.Echo }

// crosses reports whether the witness's counts speak of its stretch.
func (w *witness) crosses() bool {
	return w.Agent != "" && (w.Position == onStretch || w.Position == stopsShort && len(w.counts()) > 1)
}

// counts returns those that speak of its stretch. Only a flow that gets nothing through may be where its trace stops.
func (w *witness) counts() series {
	from := 0
	if w.Position == stopsShort {
		for from = len(w.Counts); from > 0 && w.Counts[from-1].Count.rate() == 1; {
			from--
		}
	}
	return w.Counts[from:]
}

// find returns how many hops later than on the witness's own path a flow crosses its stretch, if it does.
func (w *witness) find(f *seam.Flow, router func(netip.Addr) seam.Router) (shift int, ok bool) {
	if w.To == 0 {
		return 0, true
	}
	alike := func(a netip.Addr, b seam.Hop) bool {
		return !a.IsValid() || !b.Addr.IsValid() || a == seam.Plain(b.Addr)
	}
	// A hop that has not answered is taken to be the same, unless the flow is known to have moved.
	if moved := f.Moved && f.Since > w.PathSince; f.Tuple == evidence.Flow(w.Tuple) && !moved && slices.EqualFunc(w.Path, f.Hops, alike) {
		return 0, true
	}
	for shift := -w.From; w.From+shift <= len(f.Hops); shift++ {
		if w.fits(f, shift, router) {
			return shift, true
		}
	}
	return 0, false
}

func (w *witness) fits(f *seam.Flow, shift int, router func(netip.Addr) seam.Router) bool {
	if w.From == 0 && (shift != 0 || f.Site != w.Site) || w.To > len(w.Path) && len(f.Hops) != len(w.Path)+shift {
		return false
	}
	shown := false
	for ttl := max(1, w.From); ttl <= min(w.To, len(w.Path)); ttl++ {
		if ttl+shift < 1 || ttl+shift > len(f.Hops) {
			return false
		}
		was, is := w.at(ttl), seam.Plain(f.Hops[ttl+shift-1].Addr)
		switch next := w.at(ttl + 1); {
		case !was.IsValid():
		case was == is:
			shown = true
		case ttl == w.From && next.IsValid() && router(next).Answers == seam.ByLinkIn:
			// The next address stands for the link, whichever one its near router shows.
		case is.IsValid() && router(was).Kin == router(is).Kin && (ttl == w.From || router(was).Answers == seam.ByLinkOut):
			shown = true
		default:
			return false
		}
	}
	return shown || w.From == 0
}

// locate says where the witness's own flow is now.
func (w *witness) locate(f *seam.Flow, router func(netip.Addr) seam.Router) position {
	if _, ok := w.find(f, router); ok {
		return onStretch
	}
	last := len(f.Hops)
	for last > 0 && (!f.Hops[last-1].Fresh || !f.Hops[last-1].Addr.IsValid()) {
		last--
	}
	if last == len(f.Hops) && f.Reached {
		return offStretch
	}
	for ttl := w.From; ttl < w.To && last > 0; ttl++ {
		if w.at(ttl).IsValid() && router(w.at(ttl)).Kin == router(seam.Plain(f.Hops[last-1].Addr)).Kin {
			return stopsShort
		}
	}
	if last <= min(w.From, len(w.Path)) && slices.Equal(pathOf(f)[:last], w.Path[:last]) {
		return stopsShort
	}
	return offStretch
}

// update takes the flow's new state, and reports whether the witness has lost its baseline.
func (w *witness) update(f *seam.Flow, g *group, world *World) (lost bool) {
	was, before := w.Position, w.Flow
	w.Flow, w.Position = f, w.locate(f, world.Router)
	if (was == onStretch) != (w.Position == onStretch) {
		w.Counts, w.Hop = w.Counts.from(f.Since), nil
	}
	if g.AddedMs == 0 || w.Position != onStretch || w.RTTMs == 0 {
		return false
	}
	// Another way out or back has another round trip.
	moved := before != nil && before.Since != f.Since || before == nil && f.Moved
	moved = moved && !slices.EqualFunc(w.Path, pathOf(f), func(a, b netip.Addr) bool { return a == b || !a.IsValid() || !b.IsValid() })
	lost = moved || f.Back != w.Back && min(f.Back, w.Back) > 0 || w.Estimated && w.LateMs > w.RoomMs/2 && w.room(g, world) < w.RoomMs/2
	if lost {
		shift, _ := w.find(f, world.Router)
		w.Path, w.PathSince, w.From, w.To, w.Back = pathOf(f), f.Since, w.From+shift, w.To+shift, f.Back
		w.loseBaseline(g, max(f.Since, f.Traced))
	}
	return lost
}

func (w *witness) loseBaseline(g *group, at clock.Time) {
	w.RTTMs, w.HopRTTMs, w.Estimated, w.Counts, w.Hop, g.Rerouted = 0, 0, true, nil, nil, max(g.Rerouted, at)
}

// room returns the most of a delay that the flow's round trip may hold now: what the longest step about its stretch adds.
// A path that is older than the delay was timed without it, and so rules out nothing.
func (w *witness) room(g *group, world *World) float64 {
	f := w.Flow
	shift, _ := w.find(f, world.Router)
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

// add takes some probes, and reports whether they gave the witness a baseline.
func (w *witness) add(c *seam.Count, g *group, world *World) (estimated bool) {
	n, to, base := count{float64(c.Sent), float64(c.Lost)}, &w.Counts, &w.RTTMs
	if c.TTL != 0 {
		to, base = &w.Hop, &w.HopRTTMs
	}
	if g.AddedMs > 0 {
		rtt := milliseconds(c.RTT)
		// A reply that is far too early has come another way, which may hide the delay.
		// An estimate does not allow for a round trip that crosses the delay twice.
		slack := max(g.AddedMs/2, leastDelayMs) + 2*w.JitterMs
		if w.Estimated {
			slack += g.AddedMs
		}
		early := rtt < *base-slack
		if estimated = c.TTL == 0 && rtt > 0 && (*base == 0 || early && w.Position == onStretch); estimated {
			w.Estimated = w.Estimated || early
			w.estimate(rtt, g, world)
		}
		if rtt == 0 || *base == 0 || early && !estimated {
			return false
		}
		if n = (count{Sent: 1}); rtt-*base > min(max(leastDelayMs, g.AddedMs/10)+2*w.JitterMs, max(leastDelayMs, g.AddedMs/2)) {
			n.Bad = 1
		}
		if c.TTL == 0 {
			w.LateMs = rtt - *base
		}
	}
	if n.Sent == 0 || c.Past && len(w.Counts.from(c.At)) > len(w.Counts.from(c.At.Add(time.Second))) {
		return estimated
	}
	if to.add(c.At, n); !c.Past {
		w.Unsure = c.Unsure
	}
	return estimated
}

// trim drops the oldest counts. It follows a reading, so that a backlog is read whole.
func (w *witness) trim() {
	w.Counts, w.Hop = w.Counts[max(0, len(w.Counts)-keptSlots):], w.Hop[max(0, len(w.Hop)-keptSlots):]
}

func milliseconds(d time.Duration) float64 {
	return float64(d.Round(time.Microsecond)) / float64(time.Millisecond)
}
