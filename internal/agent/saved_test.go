package agent

import (
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent/flowfile"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// restart stops an agent, and starts it again with its flows once so many seconds have passed.
func (w *world) restart(a *testAgent, away float64, change func(*Config)) *testAgent {
	saved, cfg := a.Save(), w.config(0)
	w.agents, w.now = nil, w.now.Add(scenario.Seconds(away))
	if cfg.Incarnation++; change != nil {
		change(&cfg)
	}
	next := w.add(NewCore(cfg, w.now))
	next.Restore(saved)
	return next
}

func (w *world) runFor(seconds float64) { w.runUntil(w.now.Sub(epoch).Seconds() + seconds) }

func (a *testAgent) tuples() map[evidence.Flow]bool {
	tuples := map[evidence.Flow]bool{}
	for _, f := range a.flows.list {
		tuples[f.key] = true
	}
	return tuples
}

func (a *testAgent) lacks(tuples map[evidence.Flow]bool) (n int) {
	has := a.tuples()
	for tuple := range tuples {
		if !has[tuple] {
			n++
		}
	}
	return n
}

func TestARestartKeepsEveryFlowAndProbesAtOnce(t *testing.T) {
	w, a := watch(t, distant(1), 60)
	before := a.tuples()
	a = w.restart(a, 1, nil)
	w.runFor(5)
	measured := slices.ContainsFunc(a.traces, func(trace evidence.Trace) bool { return trace.Results() > 0 })
	if sent, lost := a.tally(61, 64); a.lacks(before) > 0 || len(a.paths) != len(before) || measured || w.wrongPaths(a) > 0 || sent == 0 || lost > 0 {
		t.Errorf("it has %d flows for %d, lacks %d, and lost %d of %d; traced: %v", len(a.paths), len(before), a.lacks(before), lost, sent, measured)
	}
}

func TestFlowsFromLongAgoAreTracedBeforeTheyAreProbed(t *testing.T) {
	w, a := watch(t, distant(2, scenario.Event{AtS: 100, Kind: scenario.LinkCost, Link: "j1-b1.0", CostAB: 50, CostBA: 50}), 60)
	before := a.tuples()
	a = w.restart(a, 2*trustedFor.Seconds(), nil)
	w.runFor(30)
	traced := map[evidence.Ref]clock.Time{}
	for _, trace := range slices.Backward(a.traces) {
		if trace.Results() > 0 {
			traced[trace.Flow] = trace.Time
		}
	}
	early := slices.ContainsFunc(a.records, func(p evidence.Probes) bool { return traced[p.Flow] == 0 || p.Time < traced[p.Flow] })
	if a.lacks(before) > 0 || w.wrongPaths(a) > 0 || early || len(a.records) == 0 {
		t.Errorf("it lacks %d flows, and has %d wrong paths; probed on an old path: %v", a.lacks(before), w.wrongPaths(a), early)
	}
}

func TestNoSavedFlowGoesWhereANewOneMayNot(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"forbidden":             func(c *Config) { c.Forbidden = []netip.Prefix{c.Targets[0].Prefix} },
		"on the cluster's list": func(c *Config) { c.Recalled = []netip.Prefix{c.Targets[0].Prefix} },
		"no longer a target":    func(c *Config) { c.Targets = c.Targets[1:] },
	} {
		w, a := watch(t, distant(3), 20)
		gone := w.config(0).Targets[0].Prefix
		a = w.restart(a, 1, change)
		a.onSend = func(_ clock.Time, packet []byte) {
			if gone.Contains(netip.AddrFrom4([4]byte(packet[16:]))) {
				t.Fatalf("it probes a prefix that is %s", name)
			}
		}
		if w.runFor(5); len(a.records) == 0 {
			t.Errorf("with a prefix that is %s, it probes nothing", name)
		}
	}
}

func TestFlowsOfAnotherAgentOrAddressOrDayAreLeftOut(t *testing.T) {
	w, a := watch(t, distant(4), 20)
	for name, change := range map[string]func(*Config){
		"name":    func(c *Config) { c.Name += "x" },
		"site":    func(c *Config) { c.Site += "x" },
		"address": func(c *Config) { c.Addrs = []netip.Addr{c.Addrs[0].Next()} },
		"day":     func(*Config) { w.now = w.now.Add(2 * usableFor) },
	} {
		now := w.now
		if n := len(w.restart(a, 1, change).flows.list); n > 0 {
			t.Errorf("under another %s it takes %d flows", name, n)
		}
		w.now = now
	}
}

func TestAPinnedFlowOutlastsItsTargetAndARestart(t *testing.T) {
	sc := distant(5, scenario.Event{AtS: 20, Kind: scenario.LinkLoss, Link: "j0-b0.0", From: "j0", Loss: 1})
	w := newWorld(t, sc)
	cfg := w.config(0)
	targets, unassigned := cfg.Targets, func(c *Config) { c.Targets = nil }
	unassigned(&cfg)
	a := w.add(NewCore(cfg, w.now))
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Targets: targets}})
	w.runUntil(25)
	pinned := map[evidence.Flow]bool{a.defs[0]: true}
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2}, Focus: &plan.Focus{Version: 1, Pins: []plan.Pin{{Flow: a.defs[0], Listed: true}}}})
	w.runUntil(60)
	a = w.restart(a, 1, unassigned)
	w.runUntil(100)
	if sent, lost := a.tally(70, 90); len(a.flows.list) != 1 || a.lacks(pinned) > 0 || sent == 0 || lost != sent {
		t.Fatalf("it holds %v, and lost %d of %d", a.tuples(), lost, sent)
	}
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 3, Forbidden: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}})
	a.onSend = func(clock.Time, []byte) { t.Fatal("it probes a pinned flow that is forbidden") }
	w.runUntil(110)
}

func TestThePinnedFlowThatIsBeingTracedStopsOnceItIsForbidden(t *testing.T) {
	w := newWorld(t, distant(7))
	cfg := w.config(0)
	pin := evidence.Flow{Src: cfg.Addrs[0], Dst: cfg.Targets[0].First(), SrcPort: FirstPort, DstPort: 443, Proto: evidence.TCP}
	cfg.Targets = nil
	a := w.add(NewCore(cfg, w.now))
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 1, Pins: []plan.Pin{{Flow: pin, Listed: true}}}})
	w.timeUntil(func() bool { return a.Sent() > 0 })
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Forbidden: []netip.Prefix{netip.PrefixFrom(pin.Dst, 32)}}})
	sent := a.Sent()
	if w.runFor(5); a.Sent() > sent || len(a.defs) > 0 {
		t.Errorf("it sent %d more probes, and holds %v", a.Sent()-sent, a.defs)
	}
}

func TestAPinOffTheClustersListHoldsOnlyForTheAgentsOwnTargets(t *testing.T) {
	w := newWorld(t, distant(8))
	cfg := w.config(0)
	var pins []plan.Pin
	for _, target := range cfg.Targets[:2] {
		pins = append(pins, plan.Pin{Listed: true, Flow: evidence.Flow{Src: cfg.Addrs[0], Dst: target.First(), SrcPort: FirstPort, DstPort: 7, Proto: evidence.ICMP}})
	}
	cfg.Targets = cfg.Targets[:1]
	a := w.add(NewCore(cfg, w.now))
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 1, Pins: slices.Clone(pins)}})
	w.runFor(5)
	before := a.tuples()
	pins[0].Listed, pins[1].Listed = false, false
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 2, Pins: pins, Orders: []plan.Order{{Flow: a.orders.pinned[pins[1].Flow].ref, Rate: 5}}}})
	if w.runFor(3); !before[pins[1].Flow] || !a.tuples()[pins[0].Flow] || a.tuples()[pins[1].Flow] {
		t.Errorf("it holds %v", a.tuples())
	}
}

type swallower struct{ Uplink }

func (swallower) Submit(*evidence.Batch) error { return nil }

func TestADamagedFileIsReportedAndReplaced(t *testing.T) {
	w, a := watch(t, distant(6), 20)
	dir, log := t.TempDir(), new(strings.Builder)
	if err := os.WriteFile(filepath.Join(dir, flowfile.Name), []byte("HSFL\x01 and then nonsense"), 0o600); err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.NewTextHandler(log, nil))
	KeepFlows(a.Core, swallower{}, dir, logger).Close()
	next := NewCore(w.config(0), w.now)
	KeepFlows(next, swallower{}, dir, logger).Close()
	if !strings.Contains(log.String(), "checksum") || len(next.flows.list) != len(a.flows.list) {
		t.Errorf("it has %d flows of %d, and said %s", len(next.flows.list), len(a.flows.list), log)
	}
}
