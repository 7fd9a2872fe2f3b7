package gate_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/gate"
)

const (
	frozen = clock.Time(time.Hour)
	cut    = 250 * time.Millisecond
	term   = 20 * time.Second
	// flowsPerPath take each path, to a target each.
	flowsPerPath = 24
	usualRTT     = 10 * time.Millisecond
	slowBy       = 30 * time.Millisecond
)

// A network stands in for a shard and its agents. Each letter of a path is a router, and those in upper case show in no trace.
type network struct {
	paths []string
	// fault is a link, by its two routers. It drops 3%, or delays.
	fault string
	slows bool
	// mute routers answer traces, but have no replies left for probes. Rationed ones answer only when asked alone.
	mute, rationed string
	// stale is set if no trace comes back, sprayed if holes follow a per-packet balancer, and young if paths are newer than the fault.
	stale, sprayed, young bool
	// sick is set if the first flow's target answers nothing.
	sick bool

	flows  []*seam.Flow
	rates  map[seam.Probe]float32
	probed []seam.Probe
	dice   *rand.Rand
}

func addr(router byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, router}) }

func link(stretch string) verdict.Link {
	return verdict.Link{Near: addr(stretch[0]), Far: addr(stretch[len(stretch)-1]), HiddenHops: len(stretch) - 2}
}

func (n *network) pathOf(id seam.FlowID) string { return n.paths[id/flowsPerPath] }

func (n *network) start(seed uint64) {
	n.dice, n.rates = rand.New(rand.NewPCG(seed, 0)), map[seam.Probe]float32{}
	for id := range seam.FlowID(len(n.paths) * flowsPerPath) {
		f := &seam.Flow{ID: id, Agent: "ams-1", Reached: true, Usual: usualRTT}
		f.Tuple.Src = netip.AddrFrom4([4]byte{198, 18, 0, byte(id % 8)})
		if n.young {
			f.Since = frozen - 1
		}
		for _, router := range []byte(n.pathOf(id)) {
			hop := seam.Hop{Addr: addr(router), RTT: usualRTT}
			if router < 'a' {
				hop = seam.Hop{Unheard: true, Sprayed: n.sprayed}
			}
			f.Hops = append(f.Hops, hop)
		}
		n.flows = append(n.flows, f)
	}
}

func (n *network) setRate(id seam.FlowID, ttl uint8, rate float32) {
	key := seam.Probe{Flow: id, TTL: ttl}
	if n.rates[key] == 0 {
		n.probed = append(n.probed, key)
	}
	n.rates[key] = max(n.rates[key], rate)
}

// obey takes an order, and returns the news of the next cut.
func (n *network) obey(now clock.Time, order *seam.Order) (news seam.Panel) {
	for _, d := range order.Draws {
		fit := slices.DeleteFunc(slices.Clone(n.flows), func(f *seam.Flow) bool { return !f.Crosses(d.Through) || f.Crosses(d.Avoid) })
		n.dice.Shuffle(len(fit), func(i, j int) { fit[i], fit[j] = fit[j], fit[i] })
		for _, f := range fit[:min(len(fit), d.Count)] {
			news.Drawn = append(news.Drawn, seam.Drawn{Flow: f, Tag: d.Tag})
			n.setRate(f.ID, 0, d.Rate)
		}
	}
	for _, p := range order.Probes {
		n.setRate(p.Flow, p.TTL, p.Rate)
	}
	for _, trace := range order.Traces {
		if !n.stale {
			news.Changed = append(news.Changed, n.trace(now, trace))
		}
	}
	for _, p := range n.probed {
		news.Counts = append(news.Counts, n.probe(now, p))
	}
	return news
}

func (n *network) trace(now clock.Time, trace seam.Trace) *seam.Flow {
	f := *n.flows[trace.Flow]
	f.Traced, f.Hops = now, slices.Clone(f.Hops)
	if i := int(trace.TTL) - 1; i >= 0 && strings.Contains(n.rationed, n.pathOf(f.ID)[i:i+1]) {
		f.Hops[i] = seam.Hop{Addr: addr(n.pathOf(f.ID)[i])}
	}
	n.flows[f.ID] = &f
	return &f
}

func (n *network) probe(now clock.Time, p seam.Probe) seam.Count {
	path, loss := n.pathOf(p.Flow), 0.002
	c := seam.Count{Flow: p.Flow, TTL: p.TTL, At: now, Sent: uint32(float64(n.rates[p])*cut.Seconds() + n.dice.Float64()), RTT: usualRTT}
	if p.TTL > 0 {
		path = path[:p.TTL]
	}
	switch crosses := n.fault != "" && strings.Contains(path, n.fault); {
	case p.TTL > 0 && strings.Contains(n.mute, path[len(path)-1:]):
		c.Sent, c.RTT = 0, 0
	case n.sick && p == seam.Probe{}:
		loss = 1
	case crosses && n.slows:
		c.RTT += slowBy
	case crosses:
		loss += 0.03
	}
	for range c.Sent {
		if n.dice.Float64() < loss {
			c.Lost++
		}
	}
	return c
}

func (n *network) claim(stretches ...string) gate.Claim {
	c := gate.Claim{Loss: 0.03, Since: frozen.Add(-10 * time.Second)}
	if n.slows {
		c.Loss, c.Delay = 0, slowBy
	}
	for _, s := range stretches {
		c.Links = append(c.Links, link(s))
	}
	return c
}

// passes reports whether a claim would be let out within the term.
func (n network) passes(seed uint64, stretches []string) bool {
	n.start(seed)
	test := gate.New(1, n.claim(stretches...), frozen, 1)
	for now := frozen.Add(cut); now.Sub(frozen) <= term; now = now.Add(cut) {
		order := test.Order()
		test.Hear(now, []seam.Panel{n.obey(now, &order)})
		if test.Weigh(nil).Passes() {
			return true
		}
	}
	return false
}

func TestWhichClaimsPass(t *testing.T) {
	series, forks := []string{"abcde"}, []string{"abcde", "abxde", "yzcde"}
	for name, c := range map[string]struct {
		network
		claim  string
		passes bool
	}{
		"the faulty link, told by routers' replies":    {network{paths: series, fault: "bc"}, "bc", true},
		"the link before it":                           {network{paths: series, fault: "bc"}, "ab", false},
		"the link after it":                            {network{paths: series, fault: "bc"}, "cd", false},
		"the faulty link, told by other flows":         {network{paths: forks, fault: "bc", mute: "abcde"}, "bc", true},
		"a link that only some of its flows go on to":  {network{paths: forks, fault: "bc", mute: "abcde"}, "cd", false},
		"a link that nothing tells from the next":      {network{paths: series, fault: "bc", mute: "c"}, "bc", false},
		"the segment of both":                          {network{paths: series, fault: "bc", mute: "c"}, "bc cd", true},
		"a segment with a well link beside the fault":  {network{paths: forks, fault: "bc"}, "bc bx", true},
		"a well way into the faulty link's address":    {network{paths: forks, fault: "bc"}, "zc", false},
		"a link with one sick target behind it":        {network{paths: series, sick: true}, "bc", false},
		"a faulty link with a sick target behind it":   {network{paths: series, fault: "bc", sick: true}, "bc", true},
		"a link that no flow takes":                    {network{paths: series, fault: "bc"}, "qr", false},
		"flows that were not traced again":             {network{paths: series, fault: "bc", stale: true}, "bc", false},
		"a step over a silent router":                  {network{paths: []string{"abCde"}, fault: "bC"}, "bCd", true},
		"a step over a router that answers when asked": {network{paths: []string{"abCde"}, fault: "bC", rationed: "C"}, "bCd", false},
		"a step over a per-packet balancer":            {network{paths: []string{"abCde"}, fault: "bC", sprayed: true}, "bCd", false},
		"the slow link":                                {network{paths: series, fault: "bc", slows: true}, "bc", true},
		"the link after the slow one":                  {network{paths: series, fault: "bc", slows: true}, "cd", false},
		"a slow link on paths that were never quick":   {network{paths: series, fault: "bc", slows: true, young: true}, "bc", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A lead of 2 nats lets a neighbour through by luck up to 1 time in 7.
			const seeds, mostLucky = 20, 2
			wrong := 0
			for seed := range uint64(seeds) {
				if c.network.passes(seed, strings.Fields(c.claim)) != c.passes {
					wrong++
				}
			}
			if wrong > mostLucky {
				t.Errorf("it should pass: %v, but went the other way on %d seeds of %d", c.passes, wrong, seeds)
			}
		})
	}
}

func TestOnlyLaterProbesOnAFlowsPresentPathCount(t *testing.T) {
	n := network{paths: []string{"abc"}}
	n.start(0)
	traced := *n.flows[0]
	traced.Traced = frozen + 1
	moved := traced
	moved.Since = frozen + 2
	lossy := seam.Count{At: frozen + 1, Sent: 1000, Lost: 30}
	early, unsure := lossy, lossy
	early.At, unsure.Unsure = frozen, true
	for name, c := range map[string]struct {
		count   seam.Count
		changed []*seam.Flow
		counts  bool
	}{
		"later probes":                {lossy, nil, true},
		"those that chose the claim":  {early, nil, false},
		"those of an agent with gaps": {unsure, nil, false},
		"those on an earlier path":    {lossy, []*seam.Flow{&moved}, false},
	} {
		test := gate.New(1, n.claim("ab"), frozen, 1)
		test.Hear(frozen.Add(cut), []seam.Panel{{Drawn: []seam.Drawn{{Flow: &traced}}, Counts: []seam.Count{c.count}}, {Changed: c.changed}})
		if harm := test.Weigh(nil).Harm; harm > 0 != c.counts {
			t.Errorf("%s give %.1f nats", name, harm)
		}
	}
}
