package planner

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

const searchedPrefixes = 8

// searched returns a settled world whose agents have each found a host in every prefix.
func searched(agents int) *world {
	w := newWorld(agents, agents, 0)
	var targets []plan.Target
	for i := range searchedPrefixes {
		t := plan.Target{Prefix: netip.PrefixFrom(target(i<<8), 24), Weight: 1}
		targets = append(targets, t)
		for _, m := range w.agents {
			m.refs[t.Addr], m.refs[t.First()] = 0, evidence.Ref(i) // The first keeps fetch from adding a flow to no address.
			m.flows = append(m.flows, Flow{Ref: evidence.Ref(i), Dst: t.First(), Links: w.route(m, t.First())})
		}
	}
	w.SetTargets(targets)
	w.run(10*time.Second, nil)
	return w
}

// resume is a cut at which the planners and the centre resume.
func (w *world) resume() {
	w.now += clock.FromSeconds(cutSeconds)
	var returns []*Return
	for _, p := range w.planners {
		p.Resume()
		p.Restore(p.Clone(), nil)
		returns = append(returns, p.cut(w.now, w))
	}
	w.Resume(returns)
	terms := w.Step(w.now, returns, w.Router)
	for _, p := range w.planners {
		p.Take(terms, w)
	}
}

// wantShares fails if a flow is planned with another share of traffic during do, or if none is planned.
func (w *world) wantShares(t *testing.T, want float32, do func()) {
	t.Helper()
	planned := false
	for _, p := range w.planners {
		p.Steady = func(_ topo.FlowID, rate, share float32) float32 {
			if planned = true; share < 0.99*want || share > 1.01*want {
				t.Fatalf("a flow stands for %.5f of all traffic, want %.5f", share, want)
			}
			return rate
		}
	}
	if do(); !planned {
		t.Fatal("no flow was planned")
	}
}

func TestResumingKeepsTheSharesAndCapsOfFoundHosts(t *testing.T) {
	for _, agents := range []int{6, 3 * newcomersPerCut} {
		t.Run(fmt.Sprint(agents, " agents"), func(t *testing.T) {
			w := searched(agents)
			capped := func() {
				for addr, h := range w.hosts {
					if h.offered > DestinationCap {
						t.Fatalf("%v is sent %.0f probes a second", addr, h.offered)
					}
				}
			}
			w.wantShares(t, 1/float32(searchedPrefixes*agents), func() {
				w.run(2*time.Second, capped)
				w.resume()
				w.resume() // This one comes before anything is counted again.
				w.run(agentTimeout+5*time.Second, capped)
			})
		})
	}
}

func TestAgentsLostWhileResumingGiveUpTheirShares(t *testing.T) {
	w := searched(6)
	for _, m := range w.agents[2:] {
		m.down = true
	}
	w.resume()
	w.run(agentTimeout+5*time.Second, nil)
	w.wantShares(t, 1.0/(searchedPrefixes*2), func() { w.run(2*time.Second, nil) })
}

// A large fleet is dealt again over many cuts, and a shard keeps no share of a target that none of its agents has yet.
func TestALargeFleetProbesAsMuchAfterResuming(t *testing.T) {
	w := newWorld(32, 8*newcomersPerCut, 4000)
	for _, m := range w.agents {
		m.hello.Rate = 40
	}
	offered := func() (sum float64) {
		for addr, h := range w.hosts {
			if h.offered > DestinationCap {
				t.Fatalf("%v is sent %.0f probes a second", addr, h.offered)
			}
			sum += h.offered
		}
		return sum
	}
	w.run(12*time.Second, nil)
	before := offered()
	w.resume()
	w.run(12*time.Second, func() { offered() })
	if after := offered(); after < 0.98*before {
		t.Errorf("the fleet sent %.0f probes a second, and now sends %.0f", before, after)
	}
}
