package incident

import (
	"cmp"
	"math"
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
	// At the usual rate they span about keptFor.
	keptSlots, keptFor = 128, 3 * time.Minute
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
	// FarSite is that of the agent which it is sent to, if it is.
	FarSite string
	// Exact is set if its last trace showed each link of its stretch. Left is when it was found away, while it is.
	// Elsewhere is set once a trace has shown it on another link since the harm was last at its full size.
	Exact, Elsewhere bool
	Left             clock.Time
	Reverse          reverse
	// TripMs is its usual round trip on Path, or 0.
	TripMs float64
	// Counts are end to end, on its present path, and Hop those of the hop past its stretch.
	Counts, Hop series
	// Worst is its probes from while the harm was at its full size.
	Worst count
	// Past asks for the counts from before it was Pinned.
	Past, Pinned clock.Time
	// LateMs is how late its last reply was, and RoomMs the delay that its estimated round trip allows for.
	LateMs, RoomMs float64
	// Home is the witness as it was on its ways before, for when it is back on them.
	Home *verdict.Witness
	Runs runs
	// Times are by TTL, as HopRTTsMs.
	Times []hopTime
	// Unsure is set while batches of its agent are missing.
	Unsure bool
	// Cover is the size of the worst other fault that it crosses.
	Cover float64
	// Doubted is since when its hop has been asked about its harm, or has excused it.
	Doubted clock.Time
	Excuse  excuse
	// Rerouted is set once a trace has shown that it left its first ways.
	Rerouted bool
	// Strayed is set while it goes round the dead end at which it suffered.
	Strayed bool
	// Blurred is set if an address in its stretch may stand for several links.
	Blurred bool
	// Worse is set if it was taken on for losing far more than its group.
	Worse bool
	// Unmatched is set if it is only known to enter the stretch's last router by the same address.
	Unmatched bool
}

func newWitness(f *seam.Flow, from, to int) *witness {
	w := &witness{Flow: f, TripMs: milliseconds(f.Usual)}
	w.Witness = verdict.Witness{Agent: f.Agent, Site: f.Site, Tuple: verdict.Tuple(f.Tuple), Echo: f.Echo, Path: pathOf(f), PathSince: f.Since, From: from, To: to, Back: f.Back}
	// No flow goes round a routing loop once it is repaired, so only the way into it counts.
	if entry := loopEntry(w.Path); !f.Reached && entry > 0 && entry < to {
		w.From, w.To = max(0, from-to+entry), entry
	}
	return w
}

// loopEntry returns the first TTL whose address comes back after another's, or 0.
func loopEntry(path verdict.Hops) int {
	for i, addr := range path {
		other := slices.IndexFunc(path[i:], func(o netip.Addr) bool { return o != addr })
		if addr.IsValid() && other > 0 && slices.Contains(path[i+other:], addr) {
			return i + 1
		}
	}
	return 0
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

// atDeadEnd reports whether its stretch is only the router at which it was seen to end.
func (w *witness) atDeadEnd() bool { return w.From == w.To && w.To > 0 }

func (w *witness) traceable() bool { return w.To > 0 && w.Flow != nil && w.Flow.Live && !w.Echo }

// crosses reports whether the witness's counts speak of its stretch.
func (w *witness) crosses() bool {
	return w.Agent != "" && (w.Position == onStretch || w.Position == stopsShort && len(w.counts()) > 1)
}

// dead reports whether it has lately lost every probe.
func (w *witness) dead() bool {
	c := w.Counts.from(w.Counts.newest().Add(-blindAfter)).sum()
	return c.Sent >= 4 && c.Bad == c.Sent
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
func (w *witness) find(f *seam.Flow, world *World) (shift int, ok bool) {
	if w.To == 0 {
		return 0, true
	}
	alike := func(a netip.Addr, b seam.Hop) bool {
		return !a.IsValid() || !b.Addr.IsValid() && w.Suffered || a == seam.Plain(b.Addr)
	}
	// A hop that has not answered is taken to be the same, unless the flow is known to have moved.
	// But a hop may have been a guess, which only the harm bears out.
	if moved := f.Moved && f.Since > w.PathSince; f.Tuple == evidence.Flow(w.Tuple) && !moved && slices.EqualFunc(w.Path, f.Hops, alike) {
		return 0, true
	}
	for shift := -w.From; w.From+shift <= len(f.Hops); shift++ {
		if w.fits(f, shift, world) {
			return shift, true
		}
	}
	return 0, false
}

func (w *witness) fits(f *seam.Flow, shift int, world *World) bool {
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
		case ttl == w.From && next.IsValid() && world.Router(next).Answers == seam.ByLinkIn:
			// The next address stands for the link, whichever one its near router shows.
		case !is.IsValid() && w.From == 0 && ttl+1 < w.To && next.IsValid() && world.Router(next).Answers == seam.ByLinkIn:
			// On a whole path some router is often short of replies. The next address shows that it is the same one.
		case !is.IsValid() && (w.From == 0 || world.Limited(was)) && w.sameTrip(f):
			shown = true
		case !is.IsValid() && ttl == w.From && w.sameTrip(f):
			// A limit may not be known yet. The rest of the stretch must show.
		case is.IsValid() && world.Router(was).Kin == world.Router(is).Kin && (ttl == w.From || world.Router(was).Answers == seam.ByLinkOut):
			shown = true
		default:
			return false
		}
	}
	return shown || w.From == 0
}

// sameTrip reports whether a flow is the witness's own, with the round trip that it had and no hop that differs.
func (w *witness) sameTrip(f *seam.Flow) bool {
	const slackMs = 0.3
	trip := cmp.Or(milliseconds(f.Usual), w.Reverse.LastMs)
	return w.Suffered && f.Tuple == evidence.Flow(w.Tuple) && trip > 0 && math.Abs(trip-w.TripMs) <= slackMs+milliseconds(f.Jitter) &&
		slices.EqualFunc(w.Path, pathOf(f), mayBeOne)
}

func mayBeOne(a, b netip.Addr) bool { return a == b || !a.IsValid() || !b.IsValid() }

// locate says where the witness's own flow is now.
func (w *witness) locate(f *seam.Flow, world *World) position {
	if _, ok := w.find(f, world); ok {
		return onStretch
	}
	last := lastAnswer(f)
	if last == len(f.Hops) && f.Reached {
		return offStretch
	}
	for ttl := w.From; ttl < w.To && last > 0; ttl++ {
		if w.at(ttl).IsValid() && world.Router(w.at(ttl)).Kin == world.Router(seam.Plain(f.Hops[last-1].Addr)).Kin {
			return stopsShort
		}
	}
	if last <= min(w.From, len(w.Path)) && slices.Equal(pathOf(f)[:last], w.Path[:last]) {
		return stopsShort
	}
	return offStretch
}

// lastAnswer returns the TTL of the last hop that answered a flow's latest trace.
func lastAnswer(f *seam.Flow) int {
	last := len(f.Hops)
	for last > 0 && (!f.Hops[last-1].Fresh || !f.Hops[last-1].Addr.IsValid()) {
		last--
	}
	return last
}

// update takes the flow's new state, and reports whether the witness has lost its baseline.
func (w *witness) update(f *seam.Flow, g *group, world *World) (lost bool) {
	was, before := w.Position, w.Flow
	w.Rerouted = w.Rerouted || before != nil && rerouted(before, f)
	w.keepJitter(f)
	if w.Home != nil && g.AddedMs == 0 && w.locate(f, world) != onStretch && (&witness{Witness: *w.Home}).locate(f, world) == onStretch {
		w.Witness, w.Home, w.Reverse = *w.Home, new(w.Witness), reverse{}
	}
	w.Flow, w.Position, w.Exact = f, w.locate(f, world), w.exact(f, world)
	w.Blurred, w.Strayed = w.Position == onStretch && w.blurred(world), w.strays(f, g, world)
	if (was == onStretch) != (w.Position == onStretch) {
		w.Counts, w.Hop = w.Counts.from(f.Since), nil
	}
	// Only the map has changed, and its guesses about routers can be wrong. So a detour's calm must not count for the stretch.
	if was == offStretch && w.Position == onStretch && w.Elsewhere && before != nil && slices.Equal(pathOf(before), pathOf(f)) {
		w.Counts = nil
	}
	if g.AddedMs == 0 || w.Position != onStretch || w.RTTMs == 0 {
		return false
	}
	// Another way out or back has another round trip.
	moved := before != nil && before.Since != f.Since || before == nil && f.Moved
	moved = moved && !slices.EqualFunc(w.Path, pathOf(f), mayBeOne)
	lost = moved || f.Back != w.Back && min(f.Back, w.Back) > 0 || w.Estimated && w.LateMs > w.RoomMs/2 && w.room(g, world) < w.RoomMs/2
	if lost {
		w.shelveBaseline()
		shift, _ := w.find(f, world)
		w.Path, w.PathSince, w.From, w.To, w.Back = pathOf(f), f.Since, w.From+shift, w.To+shift, f.Back
		if w.Estimated = true; moved {
			w.HopRTTsMs = nil
		}
		w.loseBaseline(g, max(f.Since, f.Traced))
	}
	return lost
}

// add takes some probes, and reports whether they gave the witness a baseline.
func (w *witness) add(c *seam.Count, g *group, world *World) (estimated bool) {
	n, to := count{float64(c.Sent), float64(c.Lost)}, &w.Counts
	if c.TTL != 0 {
		to = &w.Hop
	}
	if c.TTL == 0 && c.RTT > 0 {
		w.Reverse.add(c.RTT, w.Flow.Jitter)
	}
	if g.AddedMs > 0 {
		n, estimated = w.lateness(c, g, world)
	}
	if n.Sent == 0 || c.Past && len(w.Counts.from(c.At)) > len(w.Counts.from(c.At.Add(time.Second))) {
		return estimated
	}
	if to.add(c.At, n); !c.Past {
		w.Unsure = c.Unsure
	} else if c.At <= g.Strong.Add(lately) {
		w.Worst.add(n)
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
