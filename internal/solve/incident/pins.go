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

// These are probes a second for one group, in a fleet that has plenty.
const (
	// watchRate sees harm go on, and proofRate rules out its least remains within the shortest hold-down.
	watchRate, proofRate = 60, 360
	// hopRate is under the 100 replies a second that many routers allow.
	hopRate = 60
	// A witness gets from leastEach to mostEach, and one that has left its stretch gets awayRate.
	mostEach, awayRate, leastEach = 20, 0.5, 0.2
	// So many witnesses are traced at once, and again every retraceEvery while they are off their stretch or unproven.
	tracedAtOnce, retraceEvery = 8, 10 * time.Second
)

// Pins returns the orders for all witnesses of the open incidents.
func (b *Book) Pins(world *World) []seam.Pin {
	pins := make([][]seam.Pin, len(b.Incidents))
	b.eachOpen(func(i int, in *Incident) {
		for _, g := range in.Groups {
			pins[i] = g.pins(pins[i], in, world, b.Now)
		}
	})
	return slices.Concat(pins...)
}

func (g *group) pins(pins []seam.Pin, in *Incident, world *World, now clock.Time) []seam.Pin {
	crossing, rate := keep(g.Members, (*witness).crosses), watchRate/float64(len(in.Groups))
	// Few probes would miss most bursts of a light loss.
	if (g.Eased || g.Asking && g.Sight == readHurt && now.Sub(g.Changed) < 2*proofTakes) && g.Sight != readWell && !in.Verdict.Unconfirmed || g.inClumps(in) && g.Sight == readHurt {
		rate = proofRate
	}
	if rate *= world.Plenty; g.AddedMs > 0 {
		rate /= 2 // Each reply tells more.
	}
	doubted := len(keep(crossing, (*witness).inDoubt))
	due, traces := g.retraceFrom(now), tracedAtOnce
	moved := g.someLeft() || g.Lost
	if moved {
		traces *= 4 // Some have moved, so the rest may have.
	}
	// The first few may not be those on which the calm rests.
	inTurn := moved || g.Sight == readCalm && g.Traced == 0 && now.Sub(due) > lately
	for i, w := range g.Members {
		if w.Agent == "" {
			continue
		}
		pin := seam.Pin{Key: w.key(), Rate: awayRate, Past: w.Past, Urgent: in.Verdict.State == verdict.Named}
		if w.crosses() {
			pin.Rate = coarse(min(rate, world.allowed(w.Flow)) / float64(len(crossing)))
		}
		if ttl, each := g.hopOf(w), g.hopShare(w, len(crossing), doubted); ttl > 0 && w.traceable() && each > 0 {
			shift, _ := w.find(w.Flow, world)
			pin.TTL, pin.HopRate = uint8(ttl+shift), coarse(min(hopRate, world.allowed(w.Flow))*each)
		}
		own := due
		if due != 0 && g.away(w) {
			// It may come back, or only have met a router that was short of replies. So they take turns.
			own = now - (now+clock.Time(i)*clock.Time(slotLength))%clock.Time(retraceEvery)
		}
		if due != 0 && traces > 0 && w.traceable() && (moved || w.crosses()) && g.reports(w, now) && (!inTurn || w.Flow.Traced < max(own, w.Flow.Since)) {
			pin.Retrace, traces = max(own, w.Flow.Since), traces-1
		}
		pins = append(pins, in.forTest(pin))
	}
	return g.timingPins(pins)
}

// someLeft reports whether a witness has left its ways since the harm was at its full size.
func (g *group) someLeft() bool {
	return slices.ContainsFunc(g.Members, func(w *witness) bool { return w.Left != 0 && w.Left >= g.Strong.Add(-lately) })
}

// hopOf returns the TTL of the hop past a witness's stretch, or 0 if there is none to ask. For harm with no place it is the last router.
func (g *group) hopOf(w *witness) int {
	ttl := w.To
	for !g.Placed && ttl > 0 && !w.at(ttl).IsValid() {
		ttl--
	}
	if !w.at(ttl).IsValid() {
		return 0
	}
	return ttl
}

func (w *witness) inDoubt() bool { return w.Doubted != 0 && w.Excuse != pastHop }

// hopShare returns the part of hopRate at which one witness's hop is asked. That of a place is asked all along, to learn whether it shows the harm.
func (g *group) hopShare(w *witness, crossing, doubted int) float64 {
	const weight = 8
	switch {
	case !w.crosses() || !g.Asking && (!g.Placed || g.Sight != readHurt):
		return 0
	case g.Asking && w.inDoubt():
		return weight / float64(crossing+(weight-1)*doubted)
	case g.Asking:
		return 1 / float64(crossing+(weight-1)*doubted)
	}
	return 0.25 / float64(crossing)
}

// retraceFrom returns the time since which the group's paths must have been traced, or 0.
func (g *group) retraceFrom(now clock.Time) clock.Time {
	switch {
	case g.Sight == readUnseen && g.Calm != 0:
		return max(min(g.Calm.Add(settling), now), g.Strong.Add(slotLength), now-now%clock.Time(time.Minute))
	case g.Sight == readUnseen:
		return now - now%clock.Time(retraceEvery)
	case g.Eased && g.Calm != 0 && now.Sub(g.Calm) >= settling:
		return g.Calm.Add(settling) // A drain may have come just after the last loss.
	}
	return 0
}

// coarse rounds a rate down, so that plans change seldom.
func coarse(rate float64) float32 {
	step := float32(mostEach)
	for float64(step) > rate && step > leastEach {
		step *= 0.7
	}
	return step
}

// A Search says where flows may be found that could replace lost witnesses: across a link, or between two ends.
type Search struct {
	Link verdict.Link
	Site string
	Dest netip.Addr
	// Count is how many are wanted.
	Count int
}

// Searches returns those that are due. They come less often the longer an incident is unseen.
func (in *Incident) Searches(now clock.Time) (searches []Search) {
	const mostEnds = 12
	wait := lately
	if in.Phase == Unseen {
		wait = min(max(wait, now.Sub(in.Entered)/8), blindAfter)
	}
	for _, g := range in.Groups {
		if !in.Open() || now.Sub(g.Searched) < wait {
			continue
		}
		members := g.Members
		if !g.lacks(max(len(g.Members), tracedEnough), now) {
			lone := g.loneAgent(now)
			if members = keep(members, func(w *witness) bool { return w.Agent != lone }); lone == "" {
				continue
			}
		}
		g.Searched = now
		var own []Search
		for _, w := range members {
			s := Search{Site: w.Site, Dest: w.Tuple.Dst, Count: 4}
			if g.Placed && w.To > 0 {
				s = Search{Link: w.lastStep(), Count: MostWitnesses}
			}
			if g.AddedMs > 0 && g.Sight == readUnseen && s.Link.Far.IsValid() {
				s.Link.Near = netip.Addr{}
			}
			if (w.Suffered || w.Agent == "") && len(own) < mostEnds && !slices.Contains(own, s) {
				own = append(own, s)
			}
		}
		for _, s := range own {
			s.Count = max(4, s.Count/len(own))
			searches = append(searches, s)
		}
	}
	return searches
}

// lastStep returns the last link of the stretch. Its far end is none if that is the destination.
func (w *witness) lastStep() verdict.Link {
	from := w.To - 1
	for from > 0 && !w.at(from).IsValid() {
		from--
	}
	return verdict.Link{Near: w.at(from), Far: w.farHop()}
}

// Offer takes on those of some flows that cross a witness's stretch, and are of its kind.
// Harm with no place may lie at an end or on the way back, so there they must share its ends too.
func (in *Incident) Offer(flows []*seam.Flow, world *World, now clock.Time) {
	for _, g := range in.Groups {
		var fresh []*witness
		for _, f := range flows {
			if slices.ContainsFunc(g.Members, func(w *witness) bool { return w.key() == f.Key() && w.crosses() }) {
				continue
			}
			if w := g.enlist(f, world); w != nil {
				fresh = append(fresh, w)
			}
		}
		if len(fresh) > 0 {
			in.fill(g, fresh, now)
		}
	}
}

// enlist returns a witness for a flow that is like one of the group's, or nil.
func (g *group) enlist(f *seam.Flow, world *World) *witness {
	for _, w := range g.Members {
		ends := f.Site == w.Site && f.Tuple.Dst == w.Tuple.Dst
		kind := f.Tuple.Proto == w.Tuple.Proto && f.Tuple.Class == w.Tuple.Class && (f.Tuple.Size == 0) == (w.Tuple.Size == 0) && f.Tuple.Size >= w.Tuple.Size
		if w.Agent != "" && (!w.Suffered || !kind) || !ends && (!g.Placed || w.To == 0) {
			continue
		}
		if shift, ok := w.find(f, world); ok {
			return newWitness(f, w.From+shift, w.To+shift)
		}
		// An agent changes port only once every flow to the old one has died, whatever its branch. Routers that ration replies would hide the path for minutes.
		if !g.Placed && g.Rate >= deadRate && w.Agent == f.Agent && f.Tuple.DstPort != w.Tuple.DstPort && f.Tuple.Proto == evidence.TCP && f.Reached && slices.EqualFunc(w.Path, pathOf(f), mayBeOne) {
			return newWitness(f, 0, len(f.Hops)+1)
		}
		// The router before a delay may show another address. A flow that may not cross it must then fall by all of its size.
		if to := slices.Index(pathOf(f), w.farHop()) + 1; g.AddedMs > 0 && g.Placed && g.Sight == readUnseen && w.farHop().IsValid() && to > 0 {
			guess := newWitness(f, max(0, to-w.To+w.From), to)
			guess.Unmatched, guess.Estimated = true, true
			return guess
		}
	}
	return nil
}
