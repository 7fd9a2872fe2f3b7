package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

var totalsRuns = flag.Uint64("totals-runs", 2, "the seeds on which an uplink's totals are checked")

// A gateway that answers once a second leaves a hole in most new flows' first traces. The agents lose their files, so all flows are new.
func TestAnUplinkBehindASlowGatewayLacksNoMoreThanIsUnplaced(t *testing.T) {
	t.Parallel()
	for seed := range *totalsRuns {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := faulty(t, 45)
			sc.Seed, sc.Sites = sc.Seed+seed, sc.Sites[:1]
			gateway := &sc.Routers[sc.RouterIndex()[sc.Sites[0].Router]]
			gateway.AskerRate, gateway.AskerBurst = 1, 1
			var e *engine.Engine
			var end clock.Time
			var sent, answered, counted uint64
			_, err := lab.Virtual{
				Scenario: sc, Cores: 1,
				Down:    func(second float64) bool { return second > 20 && second < 35 },
				Restart: func(second float64, _ int, _ *agent.Config) bool { return second == 25 },
				Inspect: func(now clock.Time, at *engine.Engine) { e, end = at, now },
				Tap: func(b *evidence.Batch) error {
					for _, p := range b.Probes {
						if p.TTL == 0 {
							sent, answered = sent+uint64(p.Sent), answered+uint64(len(p.RTTs))
						}
					}
					return nil
				},
			}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			for _, l := range e.Survey().Links {
				if l.Near == sc.Sites[0].Gateway {
					counted += l.Sent
				}
			}
			// A flow that was never answered counts nowhere.
			if unplaced := e.Unplaced(end); counted == 0 || counted+unplaced < answered || counted+unplaced > sent {
				t.Errorf("of %d probes, %d were answered, the uplink has %d, and %d are unplaced", sent, answered, counted, unplaced)
			}
		})
	}
}

// across returns the probes on the link between two routers of a sketch.
func across(e *engine.Engine, near, far byte) (sent, lost uint64) {
	for _, l := range e.Survey().Links {
		if l.Near == routerAt(near) && l.Far == routerAt(far) {
			sent, lost = sent+l.Sent, lost+l.Lost
		}
	}
	return sent, lost
}

// A trace that fills a hole may show a new way, so the links there get none of the earlier probes or losses.
func TestProbesAcrossAHoleAreUnplaced(t *testing.T) {
	whole := []byte{1, 10, 11, 12}
	for _, holes := range [][]byte{{0, 10, 11, 12}, {1, 0, 11, 12}, {0, 0, 11, 12}, {0, 10, 0, 12}} {
		for name, c := range map[string]struct {
			next           []byte
			sent, unplaced uint64
		}{"stays": {holes, 10, 10}, "is filled": {whole, 10, 10}, "is left": {[]byte{2, 20, 21, 22}, 10, 10}} {
			var s, later sketch
			s.flows(1, 1, "", 1, 1, holes...)
			s.flows(1, 1, "", 1, 1, whole...)
			later.flows(1, 1, "", 1, 0, c.next...)
			e, b := s.engine(), later.batches["agent1"]
			b.ID.Seq, b.Hello, b.Flows, b.Probes, b.Traces[0].Time = 2, nil, nil, nil, sketchTime.Add(5*time.Second)
			e.Add(b, 0)
			e.Cut(sketchTime.Add(6 * time.Second))
			sent, lost := across(e, 1, 10)
			if unplaced := e.Unplaced(sketchTime.Add(7 * time.Second)); sent != c.sent || lost != c.sent/10 || unplaced != c.unplaced {
				t.Errorf("%v %s: the uplink has %d sent and %d lost, and %d are unplaced", holes, name, sent, lost, unplaced)
			}
		}
	}
}

func TestProbesAcrossASilentRouterAreNotUnplaced(t *testing.T) {
	var s sketch
	s.flows(2, 1, "", 1, 1, 0, 10, 0, 12)
	s.flows(2, 1, "", 2, 1, 0, 20, 0, 12)
	if unplaced := s.engine().Unplaced(sketchTime.Add(2 * time.Second)); unplaced != 0 {
		t.Errorf("%d are unplaced", unplaced)
	}
}

func TestKnownProbesAcrossAHoleThatOnlyOtherSitesFillAreNotUnplaced(t *testing.T) {
	var s sketch
	s.flows(1, 1, "", 1, 0, 1, 10, 11, 12)
	s.flows(1, 2, "", 1, 0, 2, 10, 0, 12)
	e := s.engine()
	var wrong error
	if sent, _ := across(e, 10, 11); sent == 0 {
		t.Fatal("the link is not listed")
	} else if sent+e.Unplaced(sketchTime.Add(2*time.Second)) < 20 {
		wrong = errors.New("the link lacks more than is unplaced")
	}
	knownbug.Shows(t, `the link lacks more than is unplaced`, wrong)
}

func TestKnownALinksTotalsLackTheProbesOfFlowsWithAHoleThere(t *testing.T) {
	var s sketch
	s.flows(1, 1, "", 1, 0, 1, 10, 11, 12)
	s.flows(1, 1, "", 2, 0, 1, 10, 0, 12)
	var wrong error
	if sent, _ := across(s.engine(), 11, 12); sent == 10 {
		wrong = errors.New("the link has half of its probes")
	} else if sent != 20 {
		t.Fatalf("it has %d probes", sent)
	}
	knownbug.Shows(t, `the link has half of its probes`, wrong)
}
