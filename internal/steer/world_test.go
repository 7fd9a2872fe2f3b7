package steer

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// The rates are those of one agent with two egresses, for its lighter prefixes.
const trafficRate, egressRate = 10, 2

// world is a site with the egresses a, b and c. Its traffic takes the router's own choice, a, unless it is moved.
type world struct {
	t          testing.TB
	dice       *rand.Rand
	controller *Controller
	second     int
	prefixes   []*truth
	faults     []api.Fault
	astray     []string
	// refused stops readings, and age makes them old.
	refused bool
	// untraced hides which way traffic takes.
	untraced bool
	age      float64
	// paused egresses send nothing.
	paused bool
	// silent names one that does so alone.
	silent string
	// rateByA, if set, replaces egressRate for a.
	rateByA int
	// lingering keeps traffic's counts through a move, as for flows that have yet to be traced again.
	lingering bool
	// routes are the controller's, and ownChoice is the router's.
	routes    map[netip.Prefix]string
	ownChoice string
	// dropsTraffic has what an egress loses beyond what its own probes do.
	dropsTraffic map[string]float64
	decisions    []Decision
}

// truth is one prefix. Its maps are by egress, and "" in past stands for traffic.
type truth struct {
	row     api.PrefixWays
	loss    map[string]float64
	rttMs   map[string]float32
	crosses map[string][]string
	// absent egresses do not probe it, and those with noRoute fall through.
	absent, noRoute []string
	// An unseen one has no row.
	unseen  bool
	movedAt int
	past    map[string][]count
}

var egresses = []string{"a", "b", "c"}

func onlyToB() Config {
	return Config{NextHops: map[string][]netip.Addr{"b": {netip.MustParseAddr("192.0.2.2")}}, MaxPrefixes: 1000, MaxShare: 1}
}

func toEach() Config {
	config := onlyToB()
	config.NextHops["a"] = []netip.Addr{netip.MustParseAddr("192.0.2.1")}
	config.NextHops["c"] = []netip.Addr{netip.MustParseAddr("192.0.2.3")}
	return config
}

// newWorld has 24 prefixes, so many behind each last router, and has run for half a minute.
func newWorld(t testing.TB, seed uint64, config Config, perRouter int) *world {
	const prefixes = 24
	w := &world{t: t, dice: rand.New(rand.NewPCG(seed, 0)), controller: New(config), routes: map[netip.Prefix]string{}, ownChoice: "a", dropsTraffic: map[string]float64{}}
	for i := range prefixes {
		w.prefixes = append(w.prefixes, &truth{
			row: api.PrefixWays{
				Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, byte(i)}), 24), Share: 1.0 / prefixes, InUse: "a",
				LastRouter: netip.AddrFrom4([4]byte{100, 64, 0, byte(i / perRouter)}),
			},
			loss: map[string]float64{}, rttMs: map[string]float32{"a": 10, "b": 20, "c": 30}, crosses: map[string][]string{}, past: map[string][]count{},
		})
	}
	w.run(30)
	return w
}

func (w *world) lose(egress string, loss float64, prefixes ...*truth) {
	if prefixes == nil {
		prefixes = w.prefixes
	}
	for _, p := range prefixes {
		p.loss[egress] = loss
	}
}

// name opens a verdict on the way by a.
func (w *world) name(fault api.Fault) {
	w.faults = append(w.faults, fault)
	for _, p := range w.prefixes {
		p.crosses["a"] = []string{fault.ID}
	}
}

func (w *world) clear() {
	w.faults = nil
	for _, p := range w.prefixes {
		clear(p.crosses)
	}
}

func (w *world) probe(p *truth, way, egress string, rate int) api.Way {
	measured := api.Way{RTTMs: p.rttMs[egress], Crosses: p.crosses[egress]}
	// A second's results are read a second later.
	for age, c := range p.past[way] {
		if window := slices.IndexFunc(api.WindowEnds[:], func(end int) bool { return age < end }); window >= 0 {
			measured.Sent[window] += float32(c.sent)
			measured.Lost[window] += float32(c.lost)
		}
	}
	c := count{sent: float64(rate)}
	loss := p.loss[egress]
	if way == "" {
		loss = w.trafficLoss(p, egress)
	}
	for range rate {
		if w.dice.Float64() < loss {
			c.lost++
		}
	}
	p.past[way] = slices.Insert(p.past[way][:min(len(p.past[way]), 30)], 0, c)
	return measured
}

func (w *world) trafficLoss(p *truth, egress string) float64 {
	return 1 - (1-p.loss[egress])*(1-w.dropsTraffic[egress])
}

func (w *world) step() {
	w.second++
	rate := egressRate
	if w.paused {
		rate = 0
	}
	ways := &api.SiteWays{AgeS: w.age, Egresses: egresses, Astray: w.astray, Faults: w.faults}
	for _, p := range w.prefixes {
		row := p.row
		row.Traffic, row.By = w.probe(p, "", row.InUse, trafficRate), map[string]api.Way{}
		if w.untraced {
			row.InUse, row.Traffic.Crosses = "", nil
		}
		for _, egress := range egresses {
			switch {
			case slices.Contains(p.noRoute, egress):
				row.By[egress] = api.Way{NoRoute: true}
			case egress == w.silent:
				row.By[egress] = w.probe(p, egress, egress, 0)
			case egress == "a" && w.rateByA > 0:
				row.By[egress] = w.probe(p, egress, egress, w.rateByA)
			case !slices.Contains(p.absent, egress) && !slices.Contains(w.astray, egress):
				row.By[egress] = w.probe(p, egress, egress, rate)
			}
		}
		for _, other := range w.prefixes {
			if within(other.row.Prefix, row.Prefix) {
				row.Inside++
				row.InsideShare += other.row.Share
			}
		}
		if !p.unseen {
			ways.Prefixes = append(ways.Prefixes, row)
		}
	}
	slices.SortStableFunc(ways.Prefixes, func(a, b api.PrefixWays) int { return cmp.Compare(b.Share, a.Share) })
	if w.refused {
		ways = nil
	}
	for _, d := range w.controller.Step(clock.Time(1e18).Add(time.Duration(w.second)*time.Second), ways) {
		w.obey(d)
	}
	w.route()
}

func (w *world) obey(d Decision) {
	w.decisions = append(w.decisions, d)
	announced, has := w.routes[d.Prefix]
	switch {
	case d.Action == Leave:
	case d.Action == Move && announced != d.To && (!has || announced == d.From), d.Action == Hold && !has:
		w.routes[d.Prefix] = d.To
	case d.Action == Withdraw && announced == d.To:
		delete(w.routes, d.Prefix)
	default:
		w.t.Fatalf("the route is by %q, and the decision is %+v", announced, d)
	}
}

// route sends each prefix's traffic by its longest match.
func (w *world) route() {
	for _, p := range w.prefixes {
		egress, bits := w.ownChoice, 0
		for prefix, by := range w.routes {
			if prefix.Bits() > bits && (prefix == p.row.Prefix || within(p.row.Prefix, prefix)) {
				egress, bits = by, prefix.Bits()
			}
		}
		switch {
		case egress != p.row.InUse:
			p.row.MovedFrom, p.row.InUse, p.movedAt = p.row.InUse, egress, w.second
			if !w.lingering {
				p.past[""] = nil // A flow's counts start again on a new path.
			}
		case w.second-p.movedAt > 120:
			p.row.MovedFrom = ""
		}
	}
}

func (w *world) run(seconds int) {
	for range seconds {
		w.step()
	}
}

func (w *world) on(egress string) (n int) {
	for _, p := range w.prefixes {
		if p.row.InUse == egress {
			n++
		}
	}
	return n
}

func (w *world) count(action Action) int {
	return len(slices.DeleteFunc(slices.Clone(w.decisions), func(d Decision) bool { return d.Action != action }))
}

// reaches requires that so many prefixes take an egress within some seconds, and returns how many it took.
func (w *world) reaches(egress string, want, seconds int) (took int) {
	w.t.Helper()
	for ; w.on(egress) != want; took++ {
		if took == seconds {
			w.t.Fatalf("after %d s, %d prefixes take %s, and not %d; the last decisions: %+v", took, w.on(egress), egress, want, w.decisions[max(0, len(w.decisions)-3):])
		}
		w.step()
	}
	return took
}

func (w *world) stays(egress string, want, seconds int) {
	w.t.Helper()
	for range seconds {
		w.step()
		w.reaches(egress, want, 0)
	}
}

func (w *world) until(seconds int, what string, done func() bool) {
	w.t.Helper()
	for took := 0; !done(); took++ {
		if took == seconds {
			w.t.Fatalf("%d s passed without %s; the last decisions: %+v", took, what, w.decisions[max(0, len(w.decisions)-3):])
		}
		w.step()
	}
}
