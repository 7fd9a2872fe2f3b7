package solve

import (
	"math"
	"net/netip"
	"slices"
)

// A router's replies suffer from a fault before it, but also from its own limits, and from whatever lies on their way back.
// So replies that come back can prove any amount, and replies that do not only as much as those other causes are rare.

const (
	// limitTrouble is the chance that a router is short of replies at the pace that it is asked, and steadyTrouble that it loses as many at any.
	limitTrouble, steadyTrouble = 0.03, 0.002
	// blip scales the chance that it loses a handful, as when traces have just emptied its bucket.
	blip, blipLosses = 0.4, 15
	// The chance that the way back to one site loses as the fault does: if it retraces the way out, and if it is unknown.
	retracedWay, unknownWay = 0.001, 0.04
	// unseenWay is the chance that all its replies go on along the path though they seem not to: by a silent router, or one with a shorter way back.
	unseenWay = 0.05
	// stopped is the chance that its replies suffered for a while from a fault that is over.
	stopped = 0.03
	// unknownFault is the chance that they leave by a link with a fault that nothing else shows.
	unknownFault = 0.002
)

// A hearing holds one router's replies, by the sites that asked.
type hearing struct {
	router           netip.Addr
	ways             []way
	all, eased, late count
	arms             []*arm
	// byAddr counts them by the address that answers.
	byAddr map[netip.Addr]count
	// last is set if targets lie right behind it.
	last bool
	// through counts the replies of routers further on that come back by way of it.
	through count
	// further counts the flows on which its replies are late and those are timed too. They are bad if those are later still.
	further count
	// p is the fault's rate as it fits them best, within its error.
	p float64
	// trouble is the chance that it loses replies by itself. OtherCause is the log of the chance that
	// anything else hurts them just as the fault would, and excused their likelihood by that.
	trouble, otherCause, excused float64
	// innocent is their likelihood if no fault lies before the router, and known what others have come to.
	innocent float64
	known    []heard
}

type heard struct{ key, evidence float64 }

// A way is a router's replies to one site, which take one way back.
type way struct {
	site string
	all  count
	// These count the flows on which the replies are seen to come back by the router before, and by another way.
	retraced, strayed int
	meeting
}

// A meeting is how a way's probes meet the fault that is being tried.
type meeting struct {
	// past counts those that cross it, and exposed sums their chances to suffer from it.
	past    count
	exposed float64
	// onward counts those whose replies seem to go on through it, and unseen those that only may.
	onward, unseen float64
	// taken and takenExposed are past and exposed for the onward ones.
	taken        count
	takenExposed float64
}

func (y *way) retraces() bool { return y.retraced > 4*y.strayed }

// alike is the chance that the way back loses as the fault does: by another cause, and by going on through it.
func (y *way) alike() (other, onward float64) {
	own := unknownWay
	if y.past.N > 0 {
		own = twice
	} else if y.retraces() {
		own = retracedWay
	}
	share := y.onward / max(1, y.all.N-y.unseen)
	return own, max(own, min(0.98, 4*share*share))
}

// listen sorts the hop replies of all members.
func (v *view) listen() {
	if v.heard != nil {
		return
	}
	v.heard = []hearing{}
	asked := v.asked()
	v.borrowWaysBack(asked)
	index := map[netip.Addr]int{}
	for _, w := range asked {
		for i := range w.hops {
			at, known := index[w.hops[i].router]
			if !known {
				at, index[w.hops[i].router], v.heard = len(v.heard), len(v.heard), append(v.heard, hearing{router: w.hops[i].router, byAddr: map[netip.Addr]count{}})
			}
			w.hops[i].hearing = at
			v.heard[at].file(w, &w.hops[i], v.Symptom)
		}
	}
	for _, w := range asked {
		for i := range w.hops {
			h := &w.hops[i]
			h.reach, h.mayReach = w.reach(h.ttl, v.Symptom, v.heard[h.hearing].ways[h.way].retraces())
		}
	}
	for i := range v.heard {
		h := &v.heard[i]
		v.excuse(h)
		h.innocent = v.chanceOf(h)
	}
}

// asked returns the flows whose hop replies are heard.
// A control that suffers may cross the fault unseen, and then its replies would speak for whatever place could excuse them.
func (v *view) asked() []*witness {
	return keep(slices.Concat(v.panel, v.others), func(w *witness) bool { return len(w.hops) > 0 && (w.crosses || w.gain[v.cell%len(rates)] <= 0) })
}

// file adds one flow's replies.
func (h *hearing) file(w *witness, hop *hopCount, s symptom) {
	if hop.way = slices.IndexFunc(h.ways, func(y way) bool { return y.site == w.Flow.Site }); hop.way < 0 {
		hop.way, h.ways = len(h.ways), append(h.ways, way{site: w.Flow.Site})
	}
	y := &h.ways[hop.way]
	y.all.add(hop.count, 1)
	h.all.add(hop.count, 1)
	at := h.byAddr[w.path[hop.ttl].addr]
	at.add(hop.count, 1)
	h.byAddr[w.path[hop.ttl].addr] = at
	h.eased.add(hop.eased, 1)
	h.late.add(hop.late, 1)
	h.arms, h.last = append(h.arms, hop.arm), h.last || hop.ttl == len(w.Flow.Hops)
	if retraces, known := w.retraces(hop.ttl); retraces {
		y.retraced++
	} else if known {
		y.strayed++
	}
	for ttl, _ := w.after(hop.ttl); w.crosses; ttl, _ = w.after(ttl) {
		if retraces, _ := w.retraces(ttl); !retraces {
			break
		}
		if ttl > len(w.Flow.Hops) {
			// No router lies past the last, so only its targets can tell.
			h.through.add(w.count, oneIf(hop.ttl == len(w.Flow.Hops) && !w.oneWay))
			break
		}
		h.through.add(w.hopAt(ttl), 1)
		if s == delay && hop.K > 0 && w.hopAt(ttl).K > 0 {
			h.further.add(count{1, oneIf(2*w.arm(uint8(ttl)).Late > 3*hop.arm.Late)}, 1)
		}
	}
}

// occam is the share of all rates that fit so many bad probes.
func occam(bad, rate float64) float64 { return min(0.5, 0.6/math.Sqrt(1+bad*(1-rate))) }

// chanceOf returns the log-likelihood of a router's replies, of which those past the fault suffer from it.
func (v *view) chanceOf(h *hearing) float64 {
	var past, rest count
	apart, onward, exposed, unseen := 0.0, 0.0, 0.0, 0.0
	for _, y := range h.ways {
		others := count{y.all.N - y.past.N, y.all.K - y.past.K}
		at := v.atRates(h, y.past, others, y.exposed)
		well, hurt, odd := at(0), at(max(v.p, h.p)), v.atAnyRate(h, at, y.all, y.exposed)
		mixed := func(alike float64) float64 { return either(either(math.Log(1-alike)+well, math.Log(alike)+hurt), odd) }
		other, goesOn := y.alike()
		apart += mixed(other)
		if y.taken.add(y.past, 1); y.taken.N > y.past.N {
			hurt = max(hurt, v.atRates(h, y.taken, count{y.all.N - y.taken.N, y.all.K - y.taken.K}, y.exposed+y.takenExposed)(0))
		}
		onward += mixed(goesOn)
		past.add(y.past, 1)
		rest.add(others, 1)
		exposed, unseen = exposed+y.exposed, unseen+y.unseen
	}
	// Replies that seem to go on through the fault may do so or not, and neither tells against it.
	apart = max(apart, onward)
	at := v.atRates(h, past, rest, exposed)
	if rest.add(past, 1); 2*unseen > rest.N {
		apart = either(apart, math.Log(unseenWay)+at(max(v.p, h.p)))
	}
	return either(either(apart, h.excused), v.atAnyRate(h, at, rest, exposed))
}

// atRates returns the log-likelihood of probes past the fault and not, where something else adds a rate to both.
func (v *view) atRates(h *hearing, past, rest count, exposed float64) func(added float64) float64 {
	p := h.p * exposed / max(past.N, 1e-9)
	return func(added float64) float64 {
		return past.chance(v.over(1-(1-p)*(1-added))) + rest.chance(v.over(added))
	}
}

// atAnyRate averages a likelihood over the rates that trouble of its own may add, of which only those near the best one count.
func (v *view) atAnyRate(h *hearing, at func(float64) float64, all count, exposed float64) float64 {
	expected := v.over(h.p * exposed / all.N)
	added := max(1/(all.N+20), (all.rate()-expected)/(1-expected))
	bad := 1 + added*all.N
	trouble := h.trouble + blip*math.Pow(bad, -1.5)*math.Exp(-bad/blipLosses)
	return at(added) + math.Log(trouble*occam(bad-1, all.rate()))
}

// An exposure is the chance that some hop probes suffer from a fault. Those that stop short of it may yet have replies that go on through it.
type exposure func(c crossing, h *hopCount) (chance float64, short bool)

// testify passes on what each router's replies say for a fault.
func (v *view) testify(on []crossing, share exposure, each func(router int, evidence float64)) {
	v.listen()
	keys := make([]float64, len(v.heard))
	for _, c := range on {
		for i := range c.hops {
			h := &c.hops[i]
			y := &v.heard[h.hearing].ways[h.way]
			switch exposure, short := share(c, h); {
			case short && v.goesOn(h.ttl, h.reach, c):
				y.onward, keys[h.hearing] = y.onward+h.N, keys[h.hearing]+(1e8+exposure)*h.N
				y.taken.add(h.count, oneIf(exposure > 0.1))
				y.takenExposed += exposure * h.N * oneIf(exposure > 0.1)
			case short && h.mayReach >= c.ttl:
				y.unseen, keys[h.hearing] = y.unseen+h.N, keys[h.hearing]+1e5*h.N
			case !short && exposure > 0.1:
				y.past.add(h.count, 1)
				y.exposed, keys[h.hearing] = y.exposed+exposure*h.N, keys[h.hearing]+(exposure+100)*h.N
			}
		}
	}
	for i, key := range keys {
		if key == 0 {
			continue
		}
		// Most rivals lie on the same side of a router for the same flows.
		h := &v.heard[i]
		at := slices.IndexFunc(h.known, func(k heard) bool { return math.Abs(k.key-key) < 0.5 })
		if at < 0 {
			at, h.known = len(h.known), append(h.known, heard{key, v.chanceOf(h) - h.innocent})
			if most := v.over(4 * v.p); h.all.rate() > most && h.all.versus(h.all.rate(), most) > v.Margin {
				h.known[at].evidence = 0 // So much more is lost than the fault can do that no fit means anything.
			}
		}
		for j := range h.ways {
			h.ways[j].meeting = meeting{}
		}
		each(i, h.known[at].evidence)
	}
}

// goesOn reports whether the replies from a TTL, which seem to go along the path as far as reach, may meet a later place.
// That they go on is measured, but how far is a guess, so their loss must not favour one later place over another.
func (v *view) goesOn(ttl, reach int, later crossing) bool {
	return reach >= later.ttl || reach > ttl && v.uses(ruleOnward)
}

// hear returns the evidence of the routers whose replies speak for a rival, and of those that clear it.
func (v *view) hear(r *rival) (pro, contra float64) {
	share := func(c crossing, h *hopCount) (float64, bool) {
		p := &r.parts[c.part]
		if p.in < 0.3 {
			return 0, false
		}
		// Rivals that take in the same flows must get the same word from the routers past them both.
		if !isEven(p.cell) && !isEven(v.cell) {
			return c.suffers[v.cell], h.ttl < c.ttl
		}
		return c.suffers[p.cell], h.ttl < c.ttl
	}
	v.testify(r.on, share, func(router int, evidence float64) {
		if evidence > -v.heard[router].otherCause {
			evidence = min(evidence, v.mostProved(router, r.on, share))
		}
		// Among many routers some will look well by chance, and must not add up to a clearing.
		if evidence < -v.Sure {
			contra -= evidence
		} else {
			pro += max(0, evidence) + min(0, evidence)*v.uneased()
		}
	})
	return pro, contra
}

// mostProved is the most that a router's lost replies prove: as much as other causes are rare, and as its replies to other flows come back.
// Those from another address do not count, since it may be wrongly joined.
func (v *view) mostProved(router int, on []crossing, share exposure) float64 {
	h := &v.heard[router]
	var addrs []netip.Addr
	var rest count
	for _, c := range on {
		for i := range c.hops {
			hop := &c.hops[i]
			if hop.hearing != router {
				continue
			}
			if exposure, short := share(c, hop); exposure > 0.1 && (!short || v.goesOn(hop.ttl, hop.reach, c)) {
				addrs = including(addrs, c.path[hop.ttl].addr)
				rest.add(hop.count, -1)
			}
		}
	}
	for _, addr := range addrs {
		rest.add(h.byAddr[addr], 1)
	}
	return max(0, rest.versus(v.base, v.over(h.p))) - h.otherCause
}

// repliesOf is the evidence that the wanted hop replies suffer as their flows do.
func (v *view) repliesOf(on []crossing, wanted func(c crossing, ttl int) bool) (sum float64) {
	v.testify(on, v.only(wanted), func(_ int, evidence float64) { sum += evidence })
	return sum
}

func (v *view) only(wanted func(c crossing, ttl int) bool) exposure {
	return func(c crossing, h *hopCount) (float64, bool) {
		return oneIf(wanted(c, h.ttl)) * c.suffers[v.cell], false
	}
}
