package agent

import (
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent/branches"
	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// loadHabit returns a network of scenarios/routers without its fault.
func loadHabit(t testing.TB, name string) *scenario.Scenario {
	sc, err := scenario.Load("../../scenarios/routers/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	sc.Events = nil
	return sc
}

func TestAListenerLosesNothingAndIsLeftClosed(t *testing.T) {
	w, a := watch(t, loadHabit(t, "listeners"), 20)
	// Four SYNs in each round trip, on one flow.
	w.order(a, plan.Order{Flow: a.refs()[0], Rate: 40})
	w.runUntil(29)
	requireClean(t, w, a)
	if sent, _ := a.hopTally(a.refs()[0], 0, 21); sent < 280 {
		t.Errorf("%d ordered probes in 8 s", sent)
	}
	a.Pause(true)
	w.runUntil(29.5)
	if open := w.net.HalfOpen(w.now); open > 0 {
		t.Errorf("%d connections are half open", open)
	}
}

// Only orders have an agent question a backlog, so without them a reset shows that it ran into its own connection.
func TestWithoutOrdersEverySYNOpensAConnection(t *testing.T) {
	w := newWorld(t, loadHabit(t, "listeners"))
	answers := map[uint8]int{}
	w.tamper = func(at clock.Time, raw []byte, deliver emu.Deliver) {
		var p packet.Packet
		if p.Parse(raw) == nil && p.Kind == packet.Segment {
			answers[p.TCPFlags]++
		}
		deliver(at, raw)
	}
	a := w.start(0)
	w.runUntil(39)
	requireClean(t, w, a)
	if len(answers) != 1 || answers[packet.SYN|packet.ACK] < 1000 {
		t.Errorf("the answers, by their TCP flags, were %v", answers)
	}
}

func TestAFirewallsResetIsNotTheTargets(t *testing.T) {
	w, a := watch(t, loadHabit(t, "firewall-resets"), 20)
	requireClean(t, w, a)
	for ref, trace := range a.paths {
		if f := a.defs[ref]; f.DstPort == 33434 || len(trace.Hops) != len(w.truePath(f, w.now)) {
			t.Fatalf("%+v ends after %d hops", f, len(trace.Hops))
		}
	}
	if said := a.Caveats(); len(said) != 1 || !strings.Contains(said[0], "and 15 more: a firewall answers tcp port 33434") {
		t.Errorf("it says %q", said)
	}
}

func TestARefusalByTheTargetIsItsAnswer(t *testing.T) {
	w, a := watch(t, loadHabit(t, "prohibited"), 30)
	requireClean(t, w, a)
	if sent, _ := a.tally(20, 29); sent < 16*9 || slices.ContainsFunc(a.targets.list, func(x *target) bool { return !x.alive }) {
		t.Errorf("%d results in 9 s, or a target is taken for dead", sent)
	}
}

func TestTargetsThatLimitEachAskerShowNoLoss(t *testing.T) {
	w, a := watch(t, loadHabit(t, "asker-limits-udp"), 90)
	requireClean(t, w, a)
	if sent, _ := a.tally(30, 89); sent < 16*59*2/3 {
		t.Errorf("%d results in 59 s, from 16 targets that answer once a second", sent)
	}
}

func TestSurveysOfRoutersAndHostsAsTheyCome(t *testing.T) {
	for _, c := range []struct {
		habit, note string
		mostProbes  uint64
	}{
		{"listeners", "", 1200},
		{"firewall-resets", "a firewall answers", 1000},
		{"prohibited", "", 1100},
		{"asker-limits", "", 900},
		{"asker-limits-udp", "", 1200},
		{"ping-only", "mapped with probes that only routers answer", 3000},
	} {
		sc := loadHabit(t, c.habit)
		m := newWorld(t, sc).survey().Map()
		if missed, _ := compare(t, m, trueLinks(sc, 4000)); missed > 0 || m.ProbesSent > c.mostProbes {
			t.Errorf("%s: %d links missed, with %d probes", c.habit, missed, m.ProbesSent)
		}
		unreached := slices.ContainsFunc(m.Targets, func(x branches.Target) bool { return x.Status != branches.Reached })
		if notes := strings.Join(m.Notes, "\n"); unreached || !strings.Contains(notes, c.note) || c.note == "" && notes != "" {
			t.Errorf("%s: targets %+v, notes %q", c.habit, m.Targets, notes)
		}
	}
}

func TestASurveySaysWhenOnlyPingGetsThrough(t *testing.T) {
	w := newWorld(t, loadHabit(t, "ping-only"))
	s := NewSurvey(w.config(0), w.now)
	a := w.add(s.Core)
	send := a.send
	a.send = func(at clock.Time, b []byte) bool { return evidence.Proto(b[9]) != evidence.ICMP || send(at, b) }
	w.runUntil(60)
	if notes := s.Map().Notes; len(notes) != 1 || !strings.Contains(notes[0], "branches may be missing") {
		t.Errorf("notes: %q", notes)
	}
}
