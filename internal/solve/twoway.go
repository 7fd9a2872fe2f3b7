package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
)

// A fault on a way back can pass for one on the way out, in the siblings too where routers hash a flow and its reply alike.
// But it seldom hurts every flow across a link, and the replies of every router past it, and spares those of the router before.

// beyondReach is how many routers past a claim are asked to bear it out.
const beyondReach = 3

// proved is asked of the evidence that hashing cannot fool.
const proved = 4.5

// luck is the part of a bearing that may be owed to how the trial was picked.
func (v *view) luck(b bearing) float64 {
	// In a recording, the alarm picked the suspect on some of these very probes.
	luck := v.Bracket * oneIf(!v.Live)
	if b.controls > -v.Witness && max(b.oneWay+b.borrowed, b.twins) < v.Witness {
		// The flows beside it are not seen to be well. One bad way back has many such echoes, and one of them will look like a way out.
		luck += v.Witness
	}
	return luck
}

// orient decides whether a claim holds in one direction, in one of the two, or not yet.
func (v *view) orient(best *rival, c *claim, b bearing) (twoWay, ok bool) {
	if b.blocker != nil && b.without < v.Outward {
		v.Open = including(v.Open, b.blocker.drawable())
	}
	if v.passesForEven(c) {
		return true, false
	}
	out, unblocked := b.outward(), b.without >= min(v.Outward-v.Bracket, b.outward()-0.5) && !v.siblingsObject(b)
	out -= v.luck(b)
	if b.controls >= v.Hurt && b.second()+b.twins/2 < v.Bracket {
		return true, false // Something hurts the siblings too. A way back that takes more of one than of the other would do all of it.
	}
	// Harm that is older than its alarm has had other trials, and each was another chance for luck.
	old := v.Live && v.Symptom == loss && v.calmOf(v.panel).versus(v.over(v.p/2), v.base) >= v.Hurt
	shown, needed := unblocked && out >= v.Outward, proved+v.Bracket*oneIf(old && v.uses(ruleOldHarm))
	if shown && b.second() >= needed || unblocked && (v.keepsDirection(c, b) || v.inheritsDirection(c, b)) {
		return false, true
	}
	// A recording may never hold that second witness, without which the fault may be on the same link's way back.
	if shown && !v.Live && b.second() > -v.Bracket {
		return b.second() < v.Witness-1, true
	}
	v.Last = max(v.Last, beyondReach)
	even, everywhere := evenness(c.ends), v.everywhere(c.ends)
	// The evidence for one direction is usually a second or two behind. An outage may not last so long.
	if shown && (v.waited(v.Patience) || v.p > 0.9) && b.second()+everywhere*oneIf(b.siblings >= v.Witness) >= needed {
		return true, true
	}
	// Rationed routers would take minutes to bear siblings out. Where replies retrace the claim, its branch back is its own.
	if shown && v.rationed() > 1 && !v.peeled && even >= v.Margin && everywhere > -v.Bracket/2 && v.comeOneWay(best.sufferers()) && retracesAll(c) {
		return true, true
	}
	if even >= v.Margin && unblocked && v.unasked(b) {
		return true, true
	}
	// Controls take time to be probed, but a recording has theirs already.
	settled := v.waited(v.Patience/2) || !v.Live && v.age() >= v.Patience
	return true, settled && b.outward() > -v.Bracket && b.controls < v.Witness && even > 0 && v.gain >= 2*v.Hurt && everywhere >= 0 && v.onlyWayBack(best, c.ends)
}

// siblingsObject reports whether one-way counts may come from another fault on a few flows, since siblings suffer as much as the flows across the claim.
// A busy link's siblings may cross it too, in their holes. So they yield to ample counts that no one rival explains, once hop replies bracket the claim.
func (v *view) siblingsObject(b bearing) bool {
	ample := b.oneWay >= 2*v.Hurt && b.without >= v.Hurt && v.bracketed()
	return b.controls >= v.Witness && b.siblings < v.Bracket && !ample
}

// passesForEven reports whether a claim is taken to hurt all its flows, though many probes have not shown that.
// It would leave out the parallel links that a claim on some of its flows lists.
func (v *view) passesForEven(c *claim) bool {
	if !isEven(v.cell) {
		return false
	}
	// Spared flows are probed no more, and their counts age out.
	if v.Uneven > v.Aimed && v.age() > v.Window {
		return evenness(c.ends) < v.Margin
	}
	ample := v.Live && v.waited(2*v.Patience) && len(c.ends) >= v.Controls && counted(witnessesOf(c.ends)).K >= 2*float64(len(c.ends))
	return ample && evenness(c.ends) < v.Witness
}

// retracesAll reports whether each router of a claim, and the next, is seen to answer by way of the one before it.
func retracesAll(c *claim) bool {
	for past := 1; past <= c.along.to-c.along.from+1; past++ {
		var y way
		for _, b := range c.ends {
			if b.from+past > len(b.Flow.Hops) {
				continue
			}
			if retraces, known := b.retraces(b.from + past); retraces {
				y.retraced++
			} else if known {
				y.strayed++
			}
		}
		if !y.retraces() {
			return false
		}
	}
	return true
}

// comeOneWay reports whether the flows that suffer all reach a rival by the same addresses, but for those that their site alone decides.
// A router where ways meet has a choice of ways back, and its address or its next link may then stand for one of those.
func (v *view) comeOneWay(on []crossing) bool {
	type position struct {
		site string
		ttl  int
	}
	firsts, forked := map[position]netip.Addr{}, map[position]bool{}
	for _, w := range slices.Concat(v.panel, v.others) {
		for ttl := 1; ttl < len(w.path); ttl++ {
			if at, n := (position{w.Flow.Site, ttl}), w.path[ttl]; !n.hole() {
				firsts[at] = cmp.Or(firsts[at], n.addr)
				forked[at] = forked[at] || firsts[at] != n.addr
			}
		}
	}
	ways := map[int]netip.Addr{}
	for _, c := range on {
		for ttl := 1; c.sure && ttl < c.ttl; ttl++ {
			if n := c.path[ttl]; !n.hole() && forked[position{c.Flow.Site, ttl}] {
				if ways[c.ttl-ttl] = cmp.Or(ways[c.ttl-ttl], n.addr); ways[c.ttl-ttl] != n.addr {
					return false
				}
			}
		}
	}
	return true
}

// unasked reports whether siblings alone must do, since the agents send no hop probes. Senders other than ours need not obey orders.
func (v *view) unasked(b bearing) bool {
	return len(v.heard) == 0 && v.waited(v.Patience) && b.siblings >= 2*v.Outward && b.controls <= -v.Margin
}

// evenness is the evidence that all flows across a claim suffer, against some of them.
func evenness(ends []bounds) float64 {
	var sum gains
	for _, b := range ends {
		sum.add(&b.gain)
	}
	return sum.evenness()
}

// everywhere is the evidence that the replies of all routers past a claim suffer on their way to every site, against three in five.
func (v *view) everywhere(ends []bounds) (evidence float64) {
	type sum struct {
		count
		exposed, most float64
	}
	v.listen()
	var sums []sum
	index := map[[2]int]int{}
	for _, b := range ends {
		for _, h := range b.hops {
			if h.ttl < b.to {
				continue
			}
			i, known := index[[2]int{h.hearing, h.way}]
			if !known {
				i, index[[2]int{h.hearing, h.way}], sums = len(sums), len(sums), append(sums, sum{most: -v.heard[h.hearing].otherCause})
			}
			suffers := b.suffers[v.cell]
			sums[i].add(h.count, suffers)
			sums[i].exposed += h.N * suffers * suffers
		}
	}
	for _, s := range sums {
		// One that loses far more than the flows do is short of replies.
		if s.N > 0 && (s.K < 4 || s.rate() < v.over(3*v.p)) {
			e := s.versus(v.over(v.least*s.exposed/s.N), v.base)
			evidence += min(s.most, either(e+math.Log(0.97), math.Log(0.03))-either(e+math.Log(0.6), math.Log(0.4)))
		}
	}
	return evidence
}

// onlyWayBack reports whether the fault must be on the claim in one direction or the other, where nothing shows the way out.
// That takes replies which have no other way: those that travel two hops go from the gateway's neighbour to the gateway.
// Further out, hop counts and round trips cannot tell the claim from another way back of its length.
func (v *view) onlyWayBack(best *rival, ends []bounds) bool {
	if !isUplink(ends) {
		return false
	}
	sites, areas := v.around(best)
	return v.near <= -v.Witness && v.far >= v.Witness && sites <= 0 && areas <= 1
}

// isUplink reports whether a claim is one link out of a gateway, and its far router's replies travel two hops.
func isUplink(ends []bounds) bool {
	known, direct := 0, 0
	for _, b := range ends {
		if b.stretch != (stretch{1, 2}) {
			return false
		}
		if hops, ok := b.wayBack(b.to); ok {
			known, direct = known+1, direct+int(oneIf(hops == b.to))
		}
	}
	return 5*direct >= 4*max(1, known)
}

// around calls for, and weighs, the flows that share a site or a last router with the panel and avoid the suspect.
// A bad way back hurts a block of sites and areas, and many innocent links lie wholly inside such a block.
func (v *view) around(best *rival) (sites, areas float64) {
	ends := map[place]bool{}
	for i, w := range spread(v.panel, len(v.panel)) {
		for _, p := range w.ends() {
			if ends[p] = true; i < 4 {
				v.Open = including(v.Open, p)
			}
		}
	}
	for _, w := range v.others {
		if may, _ := v.crosses(best, w); may {
			continue
		}
		if p := w.ends(); !w.oneWay && ends[p[0]] {
			sites += w.gain[v.cell]
		} else if !w.oneWay && ends[p[1]] {
			areas += w.gain[v.cell]
		}
	}
	return sites, areas
}

func witnessesOf(ends []bounds) []*witness {
	flows := make([]*witness, len(ends))
	for i, b := range ends {
		flows[i] = b.witness
	}
	return flows
}

func crossings(ends []bounds) []crossing {
	on := make([]crossing, len(ends))
	for i, b := range ends {
		on[i] = crossing{witness: b.witness, within: b.stretch}
	}
	return on
}
