package agent

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/branches"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// stall pauses the machine, which loses whatever arrives meanwhile.
func (w *world) stall(a *testAgent, d time.Duration) { w.now, a.inbox = w.now.Add(d), nil }

func (a *testAgent) requireAccounted(t *testing.T) {
	t.Helper()
	var reported uint64
	for _, p := range a.records {
		reported += uint64(p.Sent)
	}
	n := a.Account()
	if n.Reported != reported || n.Sent != n.Reported+n.Tracing+n.Auxiliary+n.Stalled+n.Overrun+n.Unplaced+n.Waiting {
		t.Errorf("%d probes were reported, and the account is %+v", reported, n)
	}
}

// Whenever stalls and drops come, the share of probes reported lost is the share that the network lost.
func TestProbesAreLeftOutWhateverTheirFate(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 1))
		loss := []float64{0, 0.3, 0.6, 1}[seed%4]
		sc := small(seed, scenario.Event{AtS: 20, Kind: scenario.LinkLoss, Link: "j0-b0.1", From: "j0", Loss: loss})
		sc.Links[2].DelayMs = 60 * rng.Float64()
		w, a := watch(t, sc, 15)
		for w.now < second(120) {
			w.runUntil(w.now.Sub(epoch).Seconds() + 0.5 + 3*rng.Float64())
			if rng.IntN(2) == 0 {
				w.stall(a, 600*time.Millisecond)
			} else {
				a.inbox = nil
				a.Discard()
			}
		}
		var sent, lost float64
		for _, p := range a.records {
			crosses := w.truePath(a.defs[p.Flow], w.now)[1] == sc.Links[2].BAddr
			if missing := int(p.Sent) - len(p.RTTs); p.TTL == 0 && crosses && p.Time > second(21) {
				sent, lost = sent+float64(p.Sent), lost+float64(missing)
			} else if p.TTL == 0 && !crosses && missing > 0 {
				t.Fatalf("seed %d: a healthy flow lost %+v", seed, p)
			}
		}
		if sent < 500 || math.Abs(lost/sent-loss) > 3*math.Sqrt(loss*(1-loss)/sent) {
			t.Errorf("seed %d: lost %v of %v, where the link lost %v", seed, lost, sent, loss)
		}
		if a.requireAccounted(t); a.Impaired() != 0 {
			t.Errorf("seed %d: it says %q with %+v", seed, a.Impaired(), a.Account())
		}
	}
}

func TestAnAgentThatCannotMeasureSaysWhy(t *testing.T) {
	var unrouted bool
	for want, trouble := range map[evidence.Impairment]func(*world, *testAgent){
		evidence.Stalled:     func(w *world, a *testAgent) { w.stall(a, time.Second) },
		evidence.Overrun:     func(_ *world, a *testAgent) { a.Discard() },
		evidence.CannotSend:  func(_ *world, a *testAgent) { a.broken = true },
		evidence.NoIPv4Route: func(_ *world, a *testAgent) { a.broken, unrouted = true, true },
	} {
		w := newWorld(t, small(1))
		cfg := w.config(0)
		cfg.Source = func(netip.Addr) (src netip.Addr) {
			if !unrouted {
				src = cfg.Addrs[0]
			}
			return src
		}
		a := w.add(NewCore(cfg, w.now))
		w.runUntil(10)
		w.stall(a, 20*time.Second)
		for w.now < second(45) {
			if w.tick(); a.Impaired() != 0 {
				t.Fatalf("after one pause it says %q", a.Impaired())
			}
		}
		for w.now < second(60) {
			trouble(w, a)
			w.runUntil(w.now.Sub(epoch).Seconds() + 0.2)
		}
		if got := a.Flush(w.now).Impaired; got != want {
			t.Errorf("it says %q, want %q", got, want)
		}
		a.broken, unrouted = false, false
		if w.runUntil(75); a.Impaired() != 0 {
			t.Errorf("it still says %q", a.Impaired())
		}
	}
}

func TestAnIPVersionIsMissedOnlyIfItHasWorked(t *testing.T) {
	for from, want := range map[float64]evidence.Impairment{0: 0, 20: evidence.CannotSend} {
		sc := small(1)
		target := netip.MustParseAddr("2001:db8:d::1")
		sc.Prefixes = append(sc.Prefixes, scenario.NewPrefix(netip.PrefixFrom(target, 48).Masked(), "j2", target))
		w := newWorld(t, sc)
		a := w.start(0)
		send := a.send
		a.send = func(at clock.Time, b []byte) bool { return (b[0]>>4 == 6 || at < second(from)) && send(at, b) }
		if w.runUntil(40); a.Impaired() != want {
			t.Errorf("with IPv4 refused from second %v it says %q", from, a.Impaired())
		}
	}
}

func TestASurveyDoesNotCallATargetSilentThatItCouldNotProbe(t *testing.T) {
	w := newWorld(t, small(1))
	s := NewSurvey(w.config(0), w.now)
	w.add(s.Core).broken = true
	w.runUntil(30)
	if m := s.Map(); m.Targets[0].Status != branches.NotSent || len(m.Notes) != 1 {
		t.Errorf("%+v", m)
	}
}

func TestAProbeThatIsHeldUpInItsHostShowsNoDelay(t *testing.T) {
	const heldUp = 300 * time.Millisecond
	w := newWorld(t, small(1))
	var held time.Duration
	cfg := w.config(0)
	cfg.Clock = func() clock.Time { return w.now.Add(held) }
	a := w.add(NewCore(cfg, w.now))
	send, sends := a.send, 0
	a.send = func(_ clock.Time, b []byte) bool {
		if sends++; w.now > second(10) && sends%50 == 0 {
			held += heldUp
		}
		return send(cfg.Clock(), b)
	}
	for w.now < second(40) {
		w.tick()
		w.now, held = w.now.Add(held), 0
	}
	requireClean(t, w, a)
	for _, p := range a.records {
		if len(p.RTTs) > 0 && slices.Max(p.RTTs) >= heldUp {
			t.Fatalf("%+v", p)
		}
	}
}
