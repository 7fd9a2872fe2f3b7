package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

// firewallWorld is line, with targets whose way back is so many hops shorter than the way out.
func firewallWorld(t *testing.T, seed uint64, answers scenario.Answers, shorter int) *world {
	sc, _, _, _ := line(seed)
	for n := range sc.Prefixes {
		sc.Prefixes[n].Answers = answers
	}
	w := newWorld(t, sc)
	w.shortenWaysBack(shorter)
	return w
}

func (w *world) shortenWaysBack(shorter int) { w.changeWaysBack(shorter, 0) }

// changeWaysBack shortens the targets' ways back by some hops, and then lengthens the routers' too.
func (w *world) changeWaysBack(shorter, longer int) {
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		if b[12] == 10 {
			b[8] += uint8(shorter)
		}
		if b[12] == 10 || longer != 0 {
			b[8] -= uint8(longer)
			b[10], b[11] = 0, 0
			sum := 0
			for i := 0; i < 20; i += 2 {
				sum += int(b[i])<<8 | int(b[i+1])
			}
			sum = ^(sum % 0xffff)
			b[10], b[11] = byte(sum>>8), byte(sum)
		}
		deliver(at, b)
	}
}

// rejectIn has a router reject by every way in, and returns its addresses.
func (w *world) rejectIn(a *testAgent, router string, r rejecter) (addrs []netip.Addr) {
	for _, l := range w.sc.Links {
		if r.addr = l.BAddr; l.B == router {
			w.rejectAt(a, r)
			addrs = append(addrs, r.addr)
		}
	}
	return addrs
}

const pingless = scenario.TCP | scenario.UDP

func TestAFirewallMakesLossWhateverTheWayBack(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, router := range []string{"j1", "b1.0", "j2", "b2.0", "j3"} {
		for shorter := -1; shorter <= 4; shorter++ {
			if router == "j3" && shorter != 0 && shorter != -1 {
				continue // Its answers would be no nearer than the targets', by either way.
			}
			for _, answers := range []scenario.Answers{0, pingless} {
				seed++
				w := firewallWorld(t, seed, answers, shorter)
				a := w.start(0)
				addrs := w.rejectIn(a, router, rejecter{from: 20, until: 60, mute: answers == pingless && router != "b1.0"})
				w.runUntil(80)
				var answered, lost, falselyLost int
				for _, p := range a.records {
					crosses := slices.ContainsFunc(w.truePath(a.defs[p.Flow], w.now), func(hop netip.Addr) bool { return slices.Contains(addrs, hop) })
					switch {
					case p.TTL != 0:
					case !crosses || p.Time < second(20) || p.Time > second(66):
						falselyLost += int(p.Sent) - len(p.RTTs)
					case p.Time > second(35) && p.Time < second(59):
						answered, lost = answered+len(p.RTTs), lost+int(p.Sent)-len(p.RTTs)
					}
				}
				if answered > 0 || lost == 0 || falselyLost > 0 {
					t.Errorf("at %s, back %d shorter, answers %v: %d answered, %d lost, %d lost elsewhere", router, shorter, answers, answered, lost, falselyLost)
				}
			}
		}
	}
}

func TestOneClosedPortIsGoneRoundAtEveryHop(t *testing.T) {
	t.Parallel()
	for seed, router := range []string{"j1", "j2", "b2.0", "j3"} {
		for _, from := range []float64{0, 20} {
			for _, answers := range []scenario.Answers{0, pingless} {
				w := firewallWorld(t, uint64(seed), answers, 0)
				a := w.start(0)
				w.rejectIn(a, router, rejecter{from: from, port: methods[resetMethod].port})
				w.runUntil(45)
				sent, lost := a.tally(0, 45)
				closed := slices.ContainsFunc(a.flows.list, func(f *flow) bool { return f.usesMethod(resetMethod) })
				if sent == 0 || lost > 0 || closed || len(a.flows.list) < 16 {
					t.Errorf("at %s from %v s, answers %v: lost %d of %d, on %d flows; the port is kept: %v", router, from, answers, lost, sent, len(a.flows.list), closed)
				}
			}
		}
	}
}

func TestAHostIsWatchedWhateverItsWayBack(t *testing.T) {
	t.Parallel()
	for shorter := -2; shorter <= 3; shorter++ {
		for _, from := range []float64{0, 20} {
			w := firewallWorld(t, uint64(shorter+2), pingless, shorter)
			a, reroute := w.start(0), w.tamper
			w.tamper = nil
			w.runUntil(from)
			w.tamper = reroute
			w.runUntil(45)
			_, lost := a.tally(0, 45)
			if sent, _ := a.tally(35, 45); sent < 400 || lost > 0 || len(a.Caveats()) > 0 {
				t.Errorf("back %d shorter from %v s: %d lost, %d sent at the end, %q", shorter, from, lost, sent, a.Caveats())
			}
		}
	}
}

func TestASurveyDrawsNoLinkPastABranchThatRejects(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		sc, _, branch, _ := line(seed)
		sc.Prefixes = sc.Prefixes[:1]
		w := newWorld(t, sc)
		s := NewSurvey(w.config(0), w.now)
		w.rejectAt(w.add(s.Core), rejecter{addr: branch})
		w.runUntil(40)
		m := s.Map()
		for _, l := range m.Links {
			if l.Near == branch {
				t.Errorf("seed %d: %+v, with the notes %q", seed, l, m.Notes)
			}
		}
	}
}
