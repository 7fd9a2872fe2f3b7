package incident

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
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
func (b *Book) Pins(world *World) (pins []seam.Pin) {
	for _, in := range b.Incidents {
		for i := 0; in.Open() && i < len(in.Groups); i++ {
			pins = in.Groups[i].pins(pins, in, world, b.Now)
		}
	}
	return pins
}

func (g *group) pins(pins []seam.Pin, in *Incident, world *World, now clock.Time) []seam.Pin {
	crossing, rate := keep(g.Members, (*witness).crosses), watchRate/float64(len(in.Groups))
	// Few probes would miss most bursts of a light loss.
	if g.Eased && g.Sight != readWell && !in.Verdict.Unconfirmed || g.inClumps(in) && g.Sight == readHurt {
		rate = proofRate
	}
	if rate *= world.Plenty; g.AddedMs > 0 {
		rate /= 2 // Each reply tells more.
	}
	due, traces := g.retraceFrom(now), tracedAtOnce
	if g.Sight == readCalm && len(crossing) < len(g.Members) {
		traces *= 4 // Some have moved, so the rest may have.
	}
	for i, w := range g.Members {
		if w.Agent == "" {
			continue
		}
		pin := seam.Pin{Key: w.key(), Rate: awayRate, Past: w.Past}
		if w.crosses() {
			pin.Rate = coarse(min(rate, world.allowed(w.Flow)) / float64(len(crossing)))
		}
		if ttl := g.hopOf(w); ttl > 0 && w.traceable() && slices.Contains(g.Doubted, i) {
			shift, _ := w.find(w.Flow, world.Router)
			pin.TTL, pin.HopRate = uint8(ttl+shift), coarse(min(hopRate, world.allowed(w.Flow))/float64(len(g.Doubted)))
		}
		if due != 0 && traces > 0 && w.traceable() && (w.crosses() || g.Lost) && g.reports(w, now) {
			pin.Retrace, traces = max(due, w.Flow.Since), traces-1
		}
		pins = append(pins, pin)
	}
	return pins
}

// retraceFrom returns the time since which the group's paths must have been traced, or 0.
func (g *group) retraceFrom(now clock.Time) clock.Time {
	switch {
	case g.Sight == readUnseen:
		return now - now%clock.Time(retraceEvery)
	case g.Sight == readCalm || g.Eased:
		return g.Calm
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
		if !in.Open() || now.Sub(g.Searched) < wait || !g.lacks(max(len(g.Members), tracedEnough), now) {
			continue
		}
		g.Searched = now
		var own []Search
		for _, w := range g.Members {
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
		kind := f.Tuple.Proto == w.Tuple.Proto && f.Tuple.Class == w.Tuple.Class && (f.Tuple.Size == 0) == (w.Tuple.Size == 0)
		if w.Agent != "" && (!w.Suffered || !kind) || !ends && (!g.Placed || w.To == 0) {
			continue
		}
		if shift, ok := w.find(f, world.Router); ok {
			return newWitness(f, w.From+shift, w.To+shift)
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
