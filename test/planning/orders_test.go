//go:build long

package planning

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// stream is the probes of one flow at one TTL, or one order to trace it.
type stream struct {
	flow    seam.FlowID
	ttl     uint8
	retrace bool
}

// service is how one stream was served.
type service struct {
	kind string
	// first is the cut at which it was ordered, and counted that at which the solver got its first result.
	first, counted clock.Time
	// ended is when its last order did.
	ended clock.Time
	// asked and sent are probes, or for a retrace the hops that can answer and those that did.
	asked, sent, lost float64
}

// clerk stands between the shards and the solver, and follows each order to the results that it brings.
type clerk struct {
	engine.Solver
	*auditor
	from, to clock.Time
	flows    map[seam.FlowID]*seam.Flow
	streams  map[stream]*service
	standing map[seam.TrialID]map[stream]float32
	// answered marks the hops that answered each flow's last trace.
	answered map[evidence.Flow]uint64
}

func (c *clerk) tap(b *evidence.Batch) error {
	err := c.auditor.tap(b)
	refs := c.paths.Refs(c.paths.FindAgent(b.ID.Agent), b.ID.Incarnation)
	for _, trace := range b.Traces {
		f := &c.paths.Flows[refs.Get(trace.Flow)]
		c.answered[f.Tuple.Flow()] = f.Path.Fresh
	}
	return err
}

func (c *clerk) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	for _, r := range cut.Reports {
		for _, h := range r.Harm {
			c.flows[h.Flow.ID] = h.Flow
		}
		for _, p := range r.Pinned {
			if p.Flow != nil {
				c.flows[p.Flow.ID] = p.Flow
			}
		}
		seen := map[seam.Count]bool{} // Several trials may follow one flow.
		for i := range r.Panels {
			c.read(cut.Now, &r.Panels[i], seen)
		}
	}
	verdicts, orders := c.Solver.Step(cut)
	standing, rates := map[seam.TrialID]map[stream]float32{}, map[stream]float32{}
	for _, o := range orders.Trials {
		if standing[o.Trial] = c.standing[o.Trial]; standing[o.Trial] == nil {
			standing[o.Trial] = map[stream]float32{}
		}
		for _, p := range o.Probes {
			standing[o.Trial][stream{p.Flow, p.TTL, false}] = p.Rate
		}
		for s, rate := range standing[o.Trial] {
			rates[s] = max(rates[s], rate)
		}
		for _, trace := range o.Traces {
			if s := (stream{trace.Flow, trace.TTL, true}); trace.TTL == 0 && c.streams[s] == nil {
				c.ask(cut.Now, s, 1)
			}
		}
	}
	for s, rate := range rates {
		c.ask(cut.Now, s, float64(rate)*state.CutInterval.Seconds())
	}
	c.standing = standing
	return verdicts, orders
}

func (c *clerk) ask(now clock.Time, s stream, probes float64) {
	if now < c.from || now >= c.to || probes == 0 {
		return
	}
	if c.streams[s] == nil {
		c.streams[s] = &service{kind: c.kindOf(s), first: now}
	}
	c.streams[s].ended, c.streams[s].asked = now.Add(state.CutInterval), c.streams[s].asked+probes
}

func (c *clerk) read(now clock.Time, p *seam.Panel, seen map[seam.Count]bool) {
	for _, d := range p.Drawn {
		c.flows[d.Flow.ID] = d.Flow
	}
	for _, f := range p.Changed {
		if s := c.streams[stream{f.ID, 0, true}]; s != nil && s.counted == 0 && f.Traced > s.first {
			s.counted, s.asked = now, 0
			for i, h := range c.truth(f.Tuple, 0) {
				if !h.sprayed && !c.routes.Scenario.Routers[h.router].Silent {
					s.asked, s.sent = s.asked+1, s.sent+float64(c.answered[f.Tuple]>>i&1)
				}
			}
		}
	}
	for _, n := range p.Counts {
		// An order is in force until the plan that ends it has arrived.
		if s := c.streams[stream{n.Flow, n.TTL, false}]; s != nil && !seen[n] && n.At > s.first && n.At.Sub(s.ended) < state.CutInterval {
			seen[n], s.sent, s.lost, s.counted = true, s.sent+float64(n.Sent), s.lost+float64(n.Lost), cmp.Or(s.counted, now)
		}
	}
}

func (c *clerk) kindOf(s stream) string {
	switch {
	case s.retrace:
		return "retrace"
	case s.ttl == 0:
		return "end to end"
	}
	if hops := c.truth(c.flows[s.flow].Tuple, 0); int(s.ttl) <= len(hops) && c.routes.Scenario.Routers[hops[s.ttl-1].router].ICMPRate > 0 {
		return fmt.Sprintf("hop, limit %4.0f", c.routes.Scenario.Routers[hops[s.ttl-1].router].ICMPRate)
	}
	return "hop, no limit"
}

// summary is the service of one kind of stream.
type summary struct {
	delays            []float64
	streams           int
	asked, sent, lost float64
}

func summaries(clerks []*clerk) map[string]*summary {
	var streams []*service
	for _, c := range clerks {
		streams = slices.AppendSeq(streams, maps.Values(c.streams))
	}
	kinds := map[string]*summary{}
	for _, s := range streams {
		if kinds[s.kind] == nil {
			kinds[s.kind] = new(summary)
		}
		k := kinds[s.kind]
		k.streams, k.asked, k.sent, k.lost = k.streams+1, k.asked+s.asked, k.sent+min(s.sent, s.asked), k.lost+s.lost*min(1, s.asked/max(s.sent, 1))
		if s.counted != 0 {
			k.delays = append(k.delays, s.counted.Sub(s.first).Seconds())
		}
	}
	return kinds
}

func (k *summary) String() string {
	text := fmt.Sprintf("%5d asked for, %5.1f%% of the probes came, %4.1f%% of them lost", k.streams, 100*k.sent/k.asked, 100*k.lost/max(k.sent, 1))
	if slices.Sort(k.delays); k.delays != nil {
		text += fmt.Sprintf("; first counted after %.2f s at p50, %.2f s at p90, never for %.0f%%",
			k.delays[len(k.delays)/2], k.delays[len(k.delays)*9/10], 100-100*share(len(k.delays), k.streams))
	}
	return text
}

func serveOrders(t *testing.T, faults int, seed uint64) *clerk {
	const faultAt = 60
	sc := generate(t, "small")
	sc.Seed += seed
	sc.DurationS, sc.Events = faultAt+25, lossyLinks(sc, faults, faultAt)
	c := &clerk{
		Solver: solve.New(solve.Defaults()), auditor: newAuditor(sc), flows: map[seam.FlowID]*seam.Flow{}, streams: map[stream]*service{},
		answered: map[evidence.Flow]uint64{},
		from:     lab.VirtualStart.Add(faultAt * time.Second), to: lab.VirtualStart.Add((faultAt + 22) * time.Second),
	}
	wire := newWire(sc, mappingTTL)
	if _, err := (lab.Virtual{Scenario: sc, Tap: c.tap, Sent: wire.count, Solver: func() engine.Solver { return c }}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	wire.checkCaps(t, sc)
	return c
}

// In a storm the share that is served moves by three points from seed to seed, so ten are pooled.
func TestOrdersAreServed(t *testing.T) {
	t.Parallel()
	for faults, seeds := range map[int]int{3: 1, 60: 10} {
		t.Run(fmt.Sprint(faults), func(t *testing.T) {
			t.Parallel()
			clerks := make([]*clerk, seeds)
			t.Run("seed", func(t *testing.T) {
				for n := range clerks {
					t.Run(fmt.Sprint(n), func(t *testing.T) {
						t.Parallel()
						clerks[n] = serveOrders(t, faults, uint64(n))
					})
				}
			})
			if t.Failed() {
				return
			}
			checkService(t, clerks, faults)
		})
	}
}

func checkService(t *testing.T, clerks []*clerk, faults int) {
	var text strings.Builder
	kinds := summaries(clerks)
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		fmt.Fprintf(&text, "\n%-16s %v", kind, kinds[kind])
	}
	t.Log(text.String())
	// The solver often asks for more than a target's cap or an agent's rate allows.
	for _, kind := range []string{"end to end", "hop, limit 1000", "retrace"} {
		told := true
		for _, c := range clerks {
			if k := summaries([]*clerk{c})[kind]; k == nil || len(k.delays) < 50 {
				told = false
			} else if k.medianDelay() > 2.5 {
				t.Errorf("%s: want the first probe within 2.5 s", kind)
			}
		}
		if !told && faults > 3 {
			t.Errorf("%s: too few were served to tell", kind)
		} else if told && kinds[kind].sent < kinds[kind].asked/4 {
			t.Errorf("%s: want a quarter of the probes", kind)
		}
	}
}

func (k *summary) medianDelay() float64 {
	slices.Sort(k.delays)
	return k.delays[len(k.delays)/2]
}

// lossyLinks has some transit links with 0.01% of traffic or more lose 3%.
func lossyLinks(sc *scenario.Scenario, n int, atS float64) (events []scenario.Event) {
	use := survey.NewMap(sc).Survey(0)
	busy, _ := transitLinks(use)
	for _, i := range rand.New(rand.NewPCG(sc.Seed, 1)).Perm(len(busy))[:min(n, len(busy))] {
		near, _ := use.Ends(busy[i])
		events = append(events, scenario.Event{AtS: atS, Kind: scenario.LinkLoss, Link: sc.Links[busy[i].Index()].ID, From: sc.Routers[near].ID, Loss: 0.03})
	}
	return events
}
