package flows

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

const (
	maxHops = 40
	// measuredShare of the known hops answered their flow. The rest are inferred from other flows, and have no round trip.
	measuredShare = 0.4
	// holesAfterMove is the share of a new path's changed hops that a retrace leaves as holes.
	holesAfterMove = 0.4
)

// route is where the probes of one flow at one TTL truly go.
type route struct {
	// arcs holds the way out up to turn, and then the way back. shares is nil unless packets are sprayed.
	arcs   []int32
	shares []float32
	turn   int32
	// router is where they end. from is the zero Addr if no reply would ever come.
	router   int32
	byRouter bool
	from     netip.Addr
	back     uint8
	flows    [2]uint64
	// rtt is the least round trip. Jitter adds up to spread, and has the given mean deviation.
	rtt, spread, jitter time.Duration
	// keeps is the share that the links of each leg deliver in good times.
	keeps [2]float32
}

func (r *route) out() []int32 { return r.arcs[:r.turn] }

func (r *route) share(i int) float32 {
	if r.shares == nil {
		return 1
	}
	return r.shares[i]
}

func (w *World) receiver(arc int32) int32 {
	_, far := w.Graph.Ends(survey.Link(arc))
	return int32(far)
}

// tracer is one goroutine's means of following probes.
type tracer struct {
	*World
	walker *emu.Walker
	random *rand.Rand
	it     emu.Itinerary
	path   truePath
	// weather is nil until a run begins.
	weather *weather
}

func (w *World) newTracer(stream uint64) *tracer {
	return &tracer{World: w, walker: w.calm.Walker(), random: w.dice(100 + stream)}
}

func (t *tracer) route(tuple evidence.Flow, ttl uint8, at clock.Time) *route {
	it := &t.it
	t.walker.Itinerary(at, tuple, ttl, it)
	out, back := &it.Legs[0], &it.Legs[1]
	r := &route{
		arcs: slices.Concat(out.Arcs, back.Arcs), turn: int32(len(out.Arcs)), router: it.Router, byRouter: it.ByRouter,
		from: it.From, back: hopsBack(it.ReplyTTL), flows: [2]uint64{out.Flow, back.Flow}, rtt: it.RTT, keeps: [2]float32{1, 1},
	}
	if len(out.Shares)+len(back.Shares) > 0 {
		r.shares = slices.Concat(out.Shares, back.Shares)
	}
	var squares float64
	for i, arc := range r.arcs {
		link, share := &t.Scenario.Links[arc/2], r.share(i)
		r.keeps[r.leg(i)] *= 1 - share*float32(link.Loss)
		r.spread += scenario.Millis(link.JitterMs * float64(share))
		squares += link.JitterMs * link.JitterMs * float64(share)
	}
	r.jitter = meanDeviation(squares)
	return r
}

func (r *route) leg(i int) int {
	if i < int(r.turn) {
		return 0
	}
	return 1
}

// hopsBack guesses the TTL that a reply started with, as an agent must.
func hopsBack(left uint8) uint8 {
	switch {
	case left == 0:
		return 0
	case left <= 64:
		return 65 - left
	}
	return 255 - left + 1
}

// newFlow makes an untraced flow, and reports whether its destination answers.
func (t *tracer) newFlow(a, target int32, tuple evidence.Flow, at clock.Time) (flow, bool) {
	if !tuple.Src.IsValid() {
		return flow{}, false
	}
	r, to := t.route(tuple, 0, at), &t.targets[target]
	if r.from != tuple.Dst {
		return flow{}, false
	}
	return flow{agent: a, target: target, stream: stream{route: r}, known: &seam.Flow{
		Agent: t.agents[a].Name, Site: t.agents[a].Site, Tuple: tuple, Prefix: to.prefix, Peer: to.agent != none, Live: true,
	}}, true
}

// truePath is a flow's hops as a trace that missed nothing would show them, and their routers.
type truePath struct {
	hops    []seam.Hop
	routers []int32
	scratch []netip.Addr
}

func (p *truePath) addrs(f *flow) []netip.Addr {
	p.scratch = append(p.scratch[:0], f.known.Tuple.Src, f.known.Tuple.Dst)
	for i := range p.hops {
		if addr := p.hops[i].Addr; addr.IsValid() && !slices.Contains(p.scratch, addr) {
			p.scratch = append(p.scratch, addr)
		}
	}
	return p.scratch
}

// truth is valid until the next call.
func (t *tracer) truth(tuple evidence.Flow, at clock.Time) *truePath {
	p := &t.path
	p.hops, p.routers = p.hops[:0], p.routers[:0]
	for ttl := uint8(1); ttl <= maxHops; ttl++ {
		hop, reached := t.trueHop(tuple, ttl, at)
		if reached {
			break
		}
		p.hops, p.routers = append(p.hops, hop), append(p.routers, t.it.Router)
	}
	return p
}

func (t *tracer) trueHop(tuple evidence.Flow, ttl uint8, at clock.Time) (hop seam.Hop, reached bool) {
	it := &t.it
	switch t.walker.Itinerary(at, tuple, ttl, it); {
	case it.Varies:
		hop.Sprayed = true
	case !it.From.IsValid():
		hop.Unheard = true
	default:
		hop = seam.Hop{Addr: it.From, RTT: it.RTT + t.added(), Back: hopsBack(it.ReplyTTL), Fresh: true, Tunnel: t.Scenario.Routers[it.Router].LabelSwitched}
	}
	return hop, it.Arrived
}

// added is the delay that slow links add to the quickest way of the last itinerary.
func (t *tracer) added() (sum time.Duration) {
	for _, leg := range t.it.Legs {
		for i := 0; t.weather != nil && i < len(leg.Arcs); i++ {
			if slow := t.weather.arcs[leg.Arcs[i]]; slow != nil && (len(leg.Shares) == 0 || leg.Shares[i] > 0.999) {
				sum += slow.added
			}
		}
	}
	return sum
}

// firstTrace gives a flow that nobody has seen yet its path, with the usual holes.
func (t *tracer) firstTrace(f *flow, at clock.Time, fresh bool) *truePath {
	k := f.known
	truth := t.truth(k.Tuple, at)
	k.Hops, k.Reached, k.Back, k.Since, k.Traced = slices.Clone(truth.hops), true, f.route.back, at, at
	if !fresh {
		k.Usual, k.Jitter = f.route.usual(), f.route.jitter
	}
	for i := range k.Hops {
		switch hop := &k.Hops[i]; {
		case hop.Sprayed:
		case i > 0 && t.random.Float32() < t.holes[truth.routers[i]]:
			*hop = seam.Hop{}
		case !t.options.NoHoles && t.random.Float32() > measuredShare:
			*hop = seam.Hop{Addr: hop.Addr}
		}
	}
	return truth
}

func (r *route) usual() time.Duration { return max(r.rtt+r.spread/2, time.Microsecond) }

// question is a trace that an agent has yet to make.
type question struct {
	flow *flow
	// ttl is 0 for every hop.
	ttl uint8
	// It waits for from, and for the routers' leases until it is given up.
	from, until clock.Time
	// ordered is not set where the agent has seen a change by itself.
	ordered bool
}

// trace makes the traces that are due, as far as leases and budgets go.
func (s *shard) trace() {
	waiting := s.questions[:0]
	for _, q := range s.questions {
		if q.flow.retired || s.run.now >= q.from && (s.ask(q) || s.run.now >= q.until) {
			continue
		}
		waiting = append(waiting, q)
	}
	s.questions = waiting
}

// ask reports whether the question could be put.
func (s *shard) ask(q question) bool {
	f, budget := q.flow, &s.run.agents[q.flow.agent].traces
	if *budget <= 0 {
		return false
	}
	if q.ttl == 0 || int(q.ttl) > len(f.known.Hops) {
		*budget -= float32(len(f.known.Hops))
		s.retrace(f, q.ordered)
		return true
	}
	hop, reached := s.trueHop(f.known.Tuple, q.ttl, s.run.sentAt)
	if !s.lease(s.it.Router) {
		return false
	}
	*budget--
	old := f.known.Hops[q.ttl-1]
	heard := s.hears(f, q.ttl)
	switch {
	case heard && (reached || f.stale && old.Addr.IsValid() && old.Addr != hop.Addr):
		s.retrace(f, false)
		return true
	case !heard && !hop.Sprayed:
		hop = seam.Hop{Addr: old.Addr, RTT: old.RTT, Back: old.Back, Tunnel: old.Tunnel, Unheard: old.RTT == 0}
	}
	k := s.edit(f)
	for i := range k.Hops {
		k.Hops[i].Fresh = false
	}
	k.Hops[q.ttl-1], k.Traced = hop, s.run.sentAt
	s.publish(f, k)
	return true
}

// hears reports whether a hop answers one of the two tries that a trace gives it.
func (s *shard) hears(f *flow, ttl uint8) bool {
	st := stream{route: s.route(f.known.Tuple, ttl, s.run.sentAt), ttl: ttl}
	s.run.weigh(f, &st)
	lose := 1 - (1-st.lose)*s.run.passes(f, &st)
	if s.run.Noiseless {
		return lose < 0.7
	}
	return s.random.Float32() >= lose*lose
}

// retrace measures a whole path. Hops that do not answer are kept if nothing before them has changed.
func (s *shard) retrace(f *flow, ordered bool) {
	truth := s.truth(f.known.Tuple, s.run.sentAt)
	old, k := f.known.Hops, s.edit(f)
	k.Hops, k.Traced = slices.Clone(truth.hops), s.run.sentAt
	moved := len(old) != len(k.Hops)
	for i := range k.Hops {
		hop := &k.Hops[i]
		var was seam.Hop
		if i < len(old) {
			was = old[i]
		}
		same := was.Addr == hop.Addr || !was.Addr.IsValid()
		asked := s.lease(truth.routers[i]) && (ordered || s.options.NoHoles || s.random.Float32() > holesAfterMove)
		switch {
		case hop.Sprayed:
		case asked && s.hears(f, uint8(i+1)):
			moved = moved || !same
		case same || !moved && f.lose >= dead:
			*hop = was
			hop.Fresh, hop.Unheard = false, was.Unheard || asked && was.RTT == 0
		default:
			*hop, moved = seam.Hop{Unheard: asked}, true
		}
	}
	if f.lose < dead && (moved || k.Back != f.route.back) {
		k.Back, k.Usual, k.Jitter = f.route.back, 0, 0
		f.learnAt = s.run.now.Add(learnUsual)
	}
	if moved {
		k.Moved, k.Since = true, s.run.sentAt
		s.moves++
	}
	if f.stale {
		s.index(f, truth)
	}
	f.stale = false
	s.publish(f, k)
}
