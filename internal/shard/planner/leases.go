package planner

import (
	"cmp"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

const (
	// hopRate is what an agent may ask of a router that has shown no limit.
	hopRate = 50
	// fleetSilentRate is what all agents together may ask of a hop that none of them can name.
	fleetSilentRate = 16
	strainedPerSite = 24
	// firstStep is the most that an agent is first leased of a router that it has not been asking.
	firstStep = 0.5
	// An agent that stops asking a router keeps a shrinking lease until its want is leastWant.
	leastWant = 0.002
)

// lease is an agent's claim on a bucket. The Held of all claims never adds up
// to more than the bucket's full cap, whatever order plans arrive in.
type lease struct {
	// Of is the address's bucket, and On the one that it draws on.
	Of, On bucketID
	// Want is its weight against the other claims, or 0 once it is withdrawn.
	Want, Rate float32
	// Held also covers the last turn's Rate, which the agent may still be using.
	Held   float32
	Router bool
	// Egress is set on an egress's claim on a target.
	Egress bool
}

// asked counts an agent's probes to a limited router since its last turn.
type asked struct {
	Of    bucketID
	Count uint32
}

func (p *Planner) observeAsk(a *agent, id bucketID, ask *evidence.Ask) {
	if id == noBucket || ask.Asked == 0 || ask.Asked > evidence.MaxSent {
		return
	}
	b := &p.Buckets.All[id]
	if b.Hop, b.Used = true, p.Age; b.Asks.Asked == 0 {
		p.Buckets.Asked = append(p.Buckets.Asked, id)
	}
	if b.Asks.add(ask.Asked, ask.Answered); !p.Buckets.All[b.Router].Rule.Called {
		return
	}
	a.noteAsked(id, ask.Asked)
	if strained := p.Strained[a.Hello.Site]; ask.Answered < ask.Asked && !slices.Contains(strained, id) {
		p.Strained[a.Hello.Site] = append([]bucketID{id}, strained[:min(len(strained), strainedPerSite-1)]...)
	}
}

func (a *agent) noteAsked(id bucketID, count uint32) {
	i, found := slices.BinarySearchFunc(a.Asked, id, func(x asked, id bucketID) int { return cmp.Compare(x.Of, id) })
	if !found {
		a.Asked = slices.Insert(a.Asked, i, asked{Of: id})
	}
	a.Asked[i].Count += count
}

func (bs *buckets) release(leases []lease) {
	for _, l := range leases {
		b := &bs.All[l.On]
		b.Held -= float64(l.Held)
		if l.Want > 0 {
			b.Wanted -= float64(l.Want)
		}
		if l.Want > 0 && !l.Router {
			b.Holders--
		}
		if l.Want > 0 && l.Egress {
			b.Egresses--
		}
	}
}

// claim adds a want to its bucket, and returns the rate that it may have.
func (bs *buckets) claim(l *lease, fleet int) float32 {
	b := &bs.All[l.On]
	l.Want = plan.Round(l.Want) // Sums of such numbers are exact.
	b.Wanted += float64(l.Want)
	if !l.Router {
		b.Holders++
	}
	if l.Egress {
		b.Egresses++
	}
	steady, full := b.caps(!l.Router, fleet)
	fair := steady * float64(l.Want) / max(b.Wanted, float64(l.Want))
	if l.Egress {
		// A busy target is shared in proportion to wants, and an egress wants little. Together they may take half of the room for trials.
		fair = max(fair, min(float64(l.Want), egressWatchRate, (full-steady)/2/float64(b.Egresses)))
	}
	// While a cap is falling the others still hold too much. Their next turns mend that.
	free := max(full-b.Held, float64(l.Held))
	return float32(min(fair, free))
}

// settle fixes a lease's rate. Before it, Held is the last turn's rate.
func (bs *buckets) settle(l *lease, rate float32) {
	l.Rate = plan.Round(rate)
	// A router's burst covers the moment for which an old lease and its successor overlap.
	if l.Held = max(l.Held, l.Rate); l.Router {
		l.Held = l.Rate
	}
	bs.All[l.On].Held += float64(l.Held)
}

// leaseRouters appends the agent's shares of the limited routers that it asks.
func (p *Planner) leaseRouters(a *agent, leases []lease) []lease {
	last := &p.scratch.last
	seconds := float32(max((p.Age - a.Planned).Seconds(), 1))
	renew := func(id bucketID, used float32) {
		old, _ := last.Get(id)
		on := p.Buckets.All[id].Router
		b := &p.Buckets.All[on]
		l := lease{Of: id, On: on, Router: true, Held: old.Rate, Want: routerWant(old, used, seconds)}
		if b.Rule.Allowed == 0 || l.Want < leastWant {
			return
		}
		rate := p.Buckets.claim(&l, p.Fleet)
		if !old.Router && b.Rule.Ease > 0 {
			// The others have yet to claim, so take only a part in proportion to use.
			rate = min(rate, steadyOfLimit*b.Rule.Ease*used)
		}
		// An address that strays from its group for a turn has the whole limit to itself, so leases grow by steps.
		p.Buckets.settle(&l, min(rate, hopRate, max(firstStep, 2*used, 2*old.Rate)))
		leases = append(leases, l)
		last.Delete(id)
	}
	for _, id := range p.Strained[a.Hello.Site] {
		if p.Buckets.All[id].Hop {
			a.noteAsked(id, 0)
		}
	}
	// An agent asks a hop as soon as it is told of it, and so do the others of its site.
	for i := range a.Notes {
		if id, ok := p.Buckets.find(a.Notes[i].Addr); ok && a.Notes[i].Kind == plan.Fill && p.Buckets.All[p.Buckets.All[id].Router].Rule.Called {
			a.noteAsked(id, 0)
		}
	}
	for _, ask := range a.Asked {
		// A router that is also a target has a lease already.
		if _, target := p.scratch.byTo.Get(ask.Of - noBucket); !target {
			renew(ask.Of, float32(ask.Count)/seconds)
		}
	}
	for _, old := range a.Leases {
		if _, left := last.Get(old.Of); left && old.Router {
			renew(old.Of, 0)
		}
	}
	a.Asked = a.Asked[:0]
	return leases
}

// routerWant rises with each probe that an agent sends, and falls with each that its lease would have
// allowed. So the leases of those that use over half of theirs grow, at the expense of the rest.
func routerWant(old lease, used, seconds float32) float32 {
	if !old.Router || old.Rate == 0 {
		return 1
	}
	const step, mostWant = 0.4, 32
	allowed := old.Rate * seconds
	surplus := (min(used*seconds, allowed+1) - allowed/2) / max(allowed, 1)
	return min(old.Want*(1+step*surplus), mostWant)
}
