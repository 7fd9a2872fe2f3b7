package lab

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/engine"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const pinRate = 5

// pinner is a solver that draws some flows across a link at second 10, and keeps them pinned from second 12.
type pinner struct {
	engine.Solver
	draw   seam.Draw
	accept func(*seam.Flow) bool
	most   int
	// change, if set, may alter each cut's pins.
	change func(second float64, pins []seam.Pin) []seam.Pin
	drawn  []*seam.Flow
	flows  map[seam.Key]*seam.Flow
	counts map[seam.Key][]seam.Count
}

func (p *pinner) Step(cut *seam.Cut) (_ []verdict.Verdict, orders seam.Orders) {
	second := cut.Now.Sub(VirtualStart).Seconds()
	for _, r := range cut.Reports {
		for _, panel := range r.Panels {
			for _, d := range panel.Drawn {
				if len(p.drawn) < p.most && p.accept(d.Flow) {
					p.drawn = append(p.drawn, d.Flow)
				}
			}
		}
		for _, news := range r.Pinned {
			if p.counts[news.Key] = append(p.counts[news.Key], news.Counts...); news.Flow != nil {
				p.flows[news.Key] = news.Flow
			}
		}
	}
	if second == 10 {
		orders.Trials = []seam.Order{{Trial: 1, Draws: []seam.Draw{p.draw}}}
	}
	for _, f := range p.drawn {
		if second >= 12 {
			orders.Pins = append(orders.Pins, seam.Pin{Key: f.Key(), Rate: pinRate})
		}
	}
	if p.change != nil {
		orders.Pins = p.change(second, orders.Pins)
	}
	return nil, orders
}

func atSecond(s float64) clock.Time { return VirtualStart.Add(scenario.Seconds(s)) }

// sum adds up a flow's counts that were measured between two seconds.
func (p *pinner) sum(key seam.Key, from, to float64, past bool) (sent, lost uint32) {
	for _, c := range p.counts[key] {
		if c.Past == past && c.TTL == 0 && c.At >= atSecond(from) && c.At < atSecond(to) {
			sent, lost = sent+c.Sent, lost+c.Lost
		}
	}
	return sent, lost
}

// pinned returns a run of the diamonds in which a link is dead between two seconds, and a solver that pins flows across it.
func pinned(t *testing.T, from, until, end float64) (Virtual, *pinner) {
	const link = "in-w3"
	sc, err := scenario.Load("../../scenarios/diamonds.json")
	if err != nil {
		t.Fatal(err)
	}
	l := sc.Links[slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == link })]
	sc.DurationS, sc.Events = end, []scenario.Event{{AtS: from, UntilS: until, Kind: scenario.LinkLoss, Link: link, From: l.A, Loss: 1}}
	p := &pinner{
		draw:   seam.Draw{Count: 16, Through: []seam.Match{{Far: []netip.Addr{l.BAddr}}}},
		most:   3,
		accept: func(f *seam.Flow) bool { return !f.Peer },
		flows:  map[seam.Key]*seam.Flow{}, counts: map[seam.Key][]seam.Count{},
	}
	return Virtual{Scenario: sc, Cores: 1, Solver: func() engine.Solver { return p }}, p
}

func (p *pinner) run(t *testing.T, v Virtual) {
	if _, err := v.Run(t.Context()); err != nil || len(p.drawn) == 0 {
		t.Fatalf("%d flows were drawn: %v", len(p.drawn), err)
	}
}

func everyAgentAt(at float64) func(float64, int, *agent.Config) bool {
	return func(second float64, _ int, _ *agent.Config) bool { return second == at }
}

func sameHops(a, b *seam.Flow) bool {
	return a.Reached == b.Reached && slices.EqualFunc(a.Hops, b.Hops, func(x, y seam.Hop) bool { return x.Addr == y.Addr })
}

func TestADeadPinnedFlowOutlivesItsAgent(t *testing.T) {
	for _, keeps := range []bool{true, false} {
		t.Run(fmt.Sprint("with its file: ", keeps), func(t *testing.T) {
			t.Parallel()
			v, p := pinned(t, 15, 35, 45)
			v.Restart, v.KeepsFlows = everyAgentAt(22), func(float64, int) bool { return keeps }
			p.run(t, v)
			for _, was := range p.drawn {
				is := p.flows[was.Key()]
				if is.ID != was.ID || !is.Live || !sameHops(is, was) || is.Since != was.Since || (is.Usual-was.Usual).Abs() > time.Millisecond {
					t.Errorf("%+v has become %+v", was, is)
				}
				dead, lost := p.sum(was.Key(), 28, 34, false)
				repaired, lostSince := p.sum(was.Key(), 37, 43, false)
				if dead < 6*pinRate*0.8 || lost != dead || repaired < 6*pinRate*0.8 || lostSince > 0 {
					t.Errorf("%v lost %d of %d while it was dead, and %d of %d after", was.Tuple, lost, dead, lostSince, repaired)
				}
			}
		})
	}
}

func TestAFlowThatNobodyKnowsCanBePinnedUnlessItMayNotBeSent(t *testing.T) {
	t.Parallel()
	v, p := pinned(t, 100, 101, 50)
	var allowed []seam.Key
	var refused []evidence.Flow
	p.change = func(second float64, pins []seam.Pin) []seam.Pin {
		if len(pins) == 0 || second > 25 {
			return nil
		}
		pins = slices.Repeat(pins[:1], 6)
		for i := range pins {
			pins[i].Tuple.SrcPort = agent.FirstPort + uint16(i)
		}
		pins[1].Tuple.Proto, pins[1].Tuple.DstPort = evidence.ICMP, 77
		pins[2].Tuple.SrcPort, pins[3].Tuple.DstPort = 22, 25
		pins[4].Tuple.Src = v.Scenario.Sites[0].Gateway
		pins[5].Tuple.Dst = pins[5].Tuple.Dst.Next()
		allowed, refused = []seam.Key{pins[0].Key, pins[1].Key}, []evidence.Flow{pins[2].Tuple, pins[3].Tuple, pins[4].Tuple, pins[5].Tuple}
		return pins
	}
	v.KeepsFlows = func(float64, int) bool { return true }
	v.Restart = func(second float64, _ int, config *agent.Config) bool {
		if second == 11 {
			config.Forbidden = []netip.Prefix{netip.PrefixFrom(p.drawn[0].Tuple.Dst.Next(), 32)}
		}
		return second == 11
	}
	refs, retired := map[evidence.Flow]evidence.Ref{}, map[evidence.Ref]bool{}
	v.Tap = func(b *evidence.Batch) error {
		if len(allowed) > 0 && b.ID.Agent == allowed[0].Agent {
			for _, def := range b.Flows {
				refs[def.Flow] = def.Ref
			}
			for _, ref := range b.Retired {
				retired[ref] = true
			}
		}
		return nil
	}
	p.run(t, v)
	for _, key := range allowed {
		if sent, lost := p.sum(key, 18, 24, false); sent < 6*pinRate*0.8 || lost > 0 || !p.flows[key].Reached {
			t.Errorf("%v lost %d of %d, on %+v", key.Tuple, lost, sent, p.flows[key])
		}
	}
	if !retired[refs[allowed[1].Tuple]] {
		t.Error("a flow that only a pin needed outlasts it")
	}
	for _, tuple := range refused {
		if _, made := refs[tuple]; made {
			t.Errorf("the agent made %v", tuple)
		}
	}
}

func TestAPinsCountsCoverAnOutageOfTheCluster(t *testing.T) {
	t.Parallel()
	v, p := pinned(t, 15, 40, 70)
	v.Down = func(second float64) bool { return second >= 20 && second < 60 }
	p.run(t, v)
	for _, f := range p.drawn {
		dead, lost := p.sum(f.Key(), 33, 39, false)
		repaired, lostSince := p.sum(f.Key(), 41, 47, false)
		if dead < 6*pinRate/2 || lost != dead || repaired < 6*pinRate/2 || lostSince > 0 {
			t.Errorf("%v lost %d of %d before the repair, and %d of %d after", f.Tuple, lost, dead, lostSince, repaired)
		}
	}
}

func TestAPinBringsAFreshTraceAndItsPast(t *testing.T) {
	for name, accept := range map[string]func(*seam.Flow) bool{
		"to a target":    func(f *seam.Flow) bool { return !f.Peer },
		"to a peer":      func(f *seam.Flow) bool { return f.Peer && !f.Echo },
		"a reverse path": func(f *seam.Flow) bool { return f.Echo },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, p := pinned(t, 100, 101, 28)
			p.draw, p.accept = seam.Draw{Count: 64, Peer: name != "to a target"}, accept
			v.Restart = everyAgentAt(13)
			v.KeepsFlows = func(float64, int) bool { return true }
			p.change = func(second float64, pins []seam.Pin) []seam.Pin {
				for i := 0; second >= 24 && i < len(pins); i++ {
					pins[i].Retrace, pins[i].Past = atSecond(24), atSecond(16)
				}
				return pins
			}
			p.run(t, v)
			for _, f := range p.drawn {
				is := p.flows[f.Key()]
				if is.Traced < atSecond(24) || !is.Hops[len(is.Hops)-1].Fresh || is.ID != f.ID {
					t.Errorf("%+v has become %+v", f, is)
				}
				told, _ := p.sum(f.Key(), 17, 22, false)
				if again, _ := p.sum(f.Key(), 17, 22, true); told != again || told < 5*pinRate*0.8 {
					t.Errorf("%v had %d probes, and %d are told again", f.Tuple, told, again)
				}
			}
		})
	}
}

func TestAPinCanAimAtHopsAlone(t *testing.T) {
	t.Parallel()
	v, p := pinned(t, 15, 30, 25)
	p.change = func(_ float64, pins []seam.Pin) (aimed []seam.Pin) {
		for _, pin := range pins {
			aimed = append(aimed, seam.Pin{Key: pin.Key, TTL: 2, HopRate: pinRate}, seam.Pin{Key: pin.Key, TTL: 3, HopRate: pinRate})
		}
		return aimed
	}
	p.run(t, v)
	for _, f := range p.drawn {
		var sent, lost [4]uint32
		for _, c := range p.counts[f.Key()] {
			if c.At >= atSecond(17) && c.At < atSecond(23) {
				sent[c.TTL], lost[c.TTL] = sent[c.TTL]+c.Sent, lost[c.TTL]+c.Lost
			}
		}
		if min(sent[2], sent[3]) < 6*pinRate*0.8 || lost[2] > 0 || lost[3] != sent[3] || sent[0] == 0 {
			t.Errorf("by TTL, %v lost %v of %v", f.Tuple, lost, sent)
		}
	}
}

func (*pinner) Snapshot() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (*pinner) Restore(io.Reader) error         { return nil }

func TestRestoredShardsReportPinsAsTheOriginalsDo(t *testing.T) {
	t.Parallel()
	counts := func(restores bool) map[seam.Key][]seam.Count {
		v, p := pinned(t, 15, 100, 22)
		v.Restart, v.KeepsFlows = everyAgentAt(17), func(_ float64, i int) bool { return i > 0 }
		v.Inspect = func(now clock.Time, e *engine.Engine) {
			if restores && now > atSecond(11) && now.Sub(VirtualStart)%time.Second == 0 {
				var file bytes.Buffer
				if err := e.Snapshot().Write(&file); err != nil {
					t.Fatal(err)
				}
				if err := e.Restore(&file); err != nil {
					t.Fatal(err)
				}
			}
		}
		p.run(t, v)
		return p.counts
	}
	if plain := counts(false); len(plain) == 0 || !maps.EqualFunc(plain, counts(true), slices.Equal) {
		t.Errorf("the counts of %d pinned flows differ", len(plain))
	}
}

func TestPinsKeepToTheirShareAndToTheCaps(t *testing.T) {
	t.Parallel()
	const from, to = 18, 28
	v, p := pinned(t, 100, 101, to+1)
	p.draw, p.most = seam.Draw{Count: 200}, 600
	p.change = func(_ float64, pins []seam.Pin) []seam.Pin {
		for i := range pins {
			pins[i].Rate = 100
		}
		return pins
	}
	toTarget := map[netip.Addr]float64{}
	v.Sent = func(_ int, at clock.Time, packet []byte) {
		if at >= atSecond(from) && at < atSecond(to) && packet[8] > 40 {
			toTarget[netip.AddrFrom4([4]byte(packet[16:]))] += 1.0 / (to - from)
		}
	}
	p.run(t, v)
	byAgent, rate := map[string]float64{}, AgentRate(v.Scenario)
	for _, f := range p.drawn {
		sent, _ := p.sum(f.Key(), from, to, false)
		if byAgent[f.Agent] += float64(sent)/(to-from) - float64(f.Rate); sent == 0 {
			t.Errorf("%v is not probed", f.Tuple)
		}
	}
	for name, extra := range byAgent {
		if extra > rate/4 || extra < rate/20 {
			t.Errorf("pins add %.0f probes a second at %s, whose rate is %.0f", extra, name, rate)
		}
	}
	// Other agents have no cap.
	for _, prefix := range v.Scenario.Prefixes {
		if got := toTarget[prefix.Target]; got == 0 || got > 200 {
			t.Errorf("%v gets %.0f probes a second", prefix.Target, got)
		}
	}
}

func TestPinsStopOnceTheirTargetsAreOffTheList(t *testing.T) {
	t.Parallel()
	v, p := pinned(t, 15, 100, 40)
	v.Inspect = func(now clock.Time, e *engine.Engine) {
		if now == atSecond(20) {
			e.SetTargets(nil)
		}
	}
	p.run(t, v)
	for _, f := range p.drawn {
		if sent, _ := p.sum(f.Key(), 32, 40, false); sent > 0 || p.flows[f.Key()].Live {
			t.Errorf("%v still had %d probes", f.Tuple, sent)
		}
	}
}
