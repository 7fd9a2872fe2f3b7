package engine_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
)

// A sketch is a map made of written traces. Routers and prefixes go by number, and router 0 is a hole.
type sketch struct {
	batches map[string]*evidence.Batch
	targets []plan.Target
}

var sketchTime = clock.FromSeconds(1.8e9)

func routerAt(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }

func prefixAt(n byte) netip.Prefix { return netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, n}), 24) }

// flows adds so many from a site's agent or egress, of which each has lost some of 10 probes.
func (s *sketch) flows(count int, site byte, egress string, prefix byte, lost int, routers ...byte) {
	name, dst := evidence.Vantage(fmt.Sprint("agent", site), egress), prefixAt(prefix).Addr().Next()
	if s.batches == nil {
		s.batches = map[string]*evidence.Batch{}
	}
	if s.batches[name] == nil {
		s.batches[name] = &evidence.Batch{ID: evidence.BatchID{Agent: name, Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: fmt.Sprint("s", site), Rate: 1000}}
	}
	if target := (plan.Target{Prefix: prefixAt(prefix), Weight: 1}); !slices.Contains(s.targets, target) {
		s.targets = append(s.targets, target)
	}
	for b := s.batches[name]; count > 0; count-- {
		ref := evidence.Ref(len(b.Flows))
		trace := evidence.Trace{Flow: ref, Time: sketchTime, Reached: true}
		for i, n := range routers {
			if n != 0 {
				trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(i + 1), Addr: routerAt(n), RTT: time.Millisecond})
			}
		}
		trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(len(routers) + 1), Addr: dst, RTT: time.Millisecond})
		flow := evidence.Flow{Src: netip.AddrFrom4([4]byte{198, 18, site, 1}), Dst: dst, Proto: evidence.TCP, SrcPort: 40000 + uint16(ref), DstPort: 443}
		b.Flows, b.Traces = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: flow}), append(b.Traces, trace)
		b.Probes = append(b.Probes, evidence.Probes{Flow: ref, Time: sketchTime, Sent: 10, RTTs: slices.Repeat([]time.Duration{time.Millisecond}, 10-lost)})
	}
}

func (s *sketch) engine() *engine.Engine {
	e := engine.New(engine.Config{})
	e.SetTargets(s.targets)
	for _, b := range s.batches {
		e.Add(b, 0)
	}
	e.Cut(sketchTime.Add(time.Second))
	return e
}

func lossAlong(routers ...byte) *verdict.Verdict {
	v := &verdict.Verdict{State: verdict.Named, Symptom: verdict.Loss, Loss: 0.1, Since: sketchTime.Add(-time.Second), Place: verdict.Place{Scope: verdict.ScopeLink}}
	for i, far := range routers[1:] {
		v.Links = append(v.Links, verdict.Link{Near: routerAt(routers[i]), Far: routerAt(far)})
	}
	if len(v.Links) > 1 {
		v.Scope = verdict.ScopeSegment
	}
	return v
}

func TestASegmentListsNoTrafficOnALinkThatIsPlainlyWell(t *testing.T) {
	for _, c := range []struct {
		flows, lost int
		want        []string
	}{{40, 0, []string{"s1"}}, {40, 1, []string{"s1", "s2"}}, {4, 0, []string{"s1", "s2"}}} {
		var s sketch
		s.flows(40, 1, "", 1, 1, 1, 10, 11, 12, 13)
		s.flows(c.flows, 2, "", 1, c.lost, 2, 20, 21, 12, 13)
		e := s.engine()
		if got := e.Affected(e.Hurting(lossAlong(10, 11, 12))).Summary().Sites; !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestALinkThatWasPlainlyWellStaysUnlistedOnceTheHurtTrafficHasLeft(t *testing.T) {
	survey := func(s *sketch, g affected.Guesses, old *affected.Record) (affected.Guesses, *affected.Record) {
		e, v := s.engine(), lossAlong(10, 11, 12)
		hurting := e.Hurting(v, g.Links(old, v)...)
		var outdone *affected.Set
		if wider := g.Outdone(hurting, sketchTime); wider != nil {
			outdone = e.Affected(wider)
		}
		for _, u := range g.Updates(old, v, e.Affected(hurting), outdone, sketchTime) {
			old = u.Apply(old)
		}
		return g.After(hurting, sketchTime), old
	}
	for _, c := range []struct {
		lost int
		want []string
	}{{0, []string{"s1"}}, {1, []string{"s1", "s2"}}} {
		var before, after sketch
		before.flows(40, 1, "", 1, 1, 1, 10, 11, 12, 13)
		before.flows(40, 2, "", 1, 0, 2, 20, 21, 12, 13)
		after.flows(40, 1, "", 1, 0, 1, 30, 31, 32, 13)
		after.flows(40, 2, "", 1, c.lost, 2, 20, 21, 12, 13)
		guesses, record := survey(&before, nil, nil)
		if _, record = survey(&after, guesses, record); !slices.Equal(record.Sites, c.want) {
			t.Errorf("%+v: got %v", c, record.Sites)
		}
	}
}

func TestAnEgressThatGoesRoundAFaultToManyPrefixesNeedsFewFlowsToEach(t *testing.T) {
	for _, c := range []struct {
		prefixes       byte
		crosses, clear bool
	}{{50, false, true}, {10, false, false}, {50, true, false}} {
		var s sketch
		for n := range c.prefixes {
			s.flows(2, 1, "", n, 1, 1, 9, 10, 11, 100+n)
			s.flows(2, 1, "b", n, 0, 1, 20, 21, 100+n)
		}
		if c.crosses {
			s.flows(1, 1, "b", 7, 1, 1, 20, 22, 23, 10, 11, 107)
		}
		advice := s.engine().Alternatives(lossAlong(10, 11), []affected.Row{{Site: "s1", Egress: "a", Prefix: prefixAt(0)}})
		if ways := advice[0].Alternatives; len(ways) != 1 || ways[0].Clear() != c.clear {
			t.Errorf("%+v: got %+v", c, ways)
		}
	}
}

func TestAHoleThatASitesOtherTracesFillIsNotTheSilentRouter(t *testing.T) {
	var s sketch
	s.flows(2, 1, "", 1, 1, 1, 10, 0, 11, 21)
	s.flows(2, 1, "", 2, 1, 1, 10, 0, 12, 22)
	s.flows(2, 2, "", 3, 1, 2, 10, 0, 13, 23)
	s.flows(2, 3, "", 4, 0, 3, 10, 0, 14, 24)
	s.flows(2, 3, "", 4, 0, 3, 10, 30, 14, 24)
	v := lossAlong(10, 11, 12)
	v.Links = []verdict.Link{{Near: routerAt(10), Far: routerAt(11), HiddenHops: 1}, {Near: routerAt(10), Far: routerAt(12), HiddenHops: 1}}
	if sites := s.engine().Affected(v).Summary().Sites; !slices.Equal(sites, []string{"s1", "s2"}) {
		t.Errorf("got %v", sites)
	}
}

func TestASprayedTraceGivesAPrefixNoOtherLastRouter(t *testing.T) {
	var s sketch
	s.flows(2, 1, "", 1, 1, 1, 9, 10, 11, 12, 13)
	s.flows(8, 1, "b", 2, 0, 1, 20, 21, 12)
	// The probe that would have met router 13 took a shorter branch, and reached the host.
	s.flows(1, 2, "", 1, 0, 2, 30, 31, 32, 12)
	s.batches["agent2"].Traces[0].Hops[2].Flags = evidence.PerPacket
	rows := []affected.Row{{Site: "s1", Egress: "a", Prefix: prefixAt(1)}, {Site: "s1", Egress: "a", Prefix: prefixAt(2)}}
	for _, r := range s.engine().Alternatives(lossAlong(10, 11), rows) {
		if len(r.Alternatives) != 1 || r.Alternatives[0].Clear() != (r.Prefix == prefixAt(2)) {
			t.Errorf("got %+v", r)
		}
	}
}
