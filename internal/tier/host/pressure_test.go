package host

import (
	"testing"
	"time"

	"hopscope/internal/tier"
)

func TestOnlyASolverThatIsFarBehindHoldsAgentsBack(t *testing.T) {
	for behind, want := range map[time.Duration]float64{10 * time.Second: 0, 30 * time.Second: 0.5, time.Minute: 1} {
		h := &Host{book: new(tier.Book)}
		h.backlog.cuts = []mark{{seen: time.Now().Add(-behind)}}
		for _, id := range tier.Askable() {
			h.backlog.next[id] = 1
		}
		if h.weigh(); h.Pressure() < want || h.Pressure() > want+lightPressure {
			t.Errorf("%v behind, the pressure is %.2f", behind, h.Pressure())
		}
	}
}

func TestANodesOwnPauseIsNoOverload(t *testing.T) {
	for waited, want := range map[time.Duration]float64{0: 0, loadingWait: 1} {
		h, paused := &Host{book: new(tier.Book)}, time.Now().Add(-time.Minute)
		h.backlog.cuts, h.backlog.weighed = []mark{{seen: paused.Add(-waited)}}, paused
		if h.weigh(); h.Pressure() < want || h.Pressure() > want+0.5 {
			t.Errorf("the pressure is %.2f, and was %.0f before the pause", h.Pressure(), want)
		}
	}
}

func TestAShardThatIsBehindHoldsBackOnlyItsOwnAgents(t *testing.T) {
	h := &Host{book: new(tier.Book)}
	h.book.Router.Route("ams-1", 1, "ams")
	h.book.Router.Route("fra-1", 1, "fra")
	late, _ := h.book.PlanOf("ams-1", 1)
	h.backlog.cuts = []mark{{seen: time.Now().Add(-loadingWait / 2)}}
	for _, id := range tier.All() {
		h.backlog.next[id] = 1
	}
	h.backlog.next[late] = 0
	h.weigh()
	for agent, want := range map[string]float64{"ams-1": 0.5, "fra-1": 0, "unknown": 0.5} {
		if _, got := h.PressureOn(agent, 1); got < want || got > want+lightPressure {
			t.Errorf("the pressure on %s is %.2f", agent, got)
		}
	}
}

func TestAFleetsEvidenceBetweenSlowCutsIsNoFlood(t *testing.T) {
	for waiting, want := range map[uint64]float64{fullBytes / 2: 0, fullBytes: 1} {
		h := &Host{book: &tier.Book{Nodes: map[string]tier.Presence{"a": {Ready: 1}}}}
		h.book.Shards[0].Hosts = []tier.Host{{Addr: "a"}}
		h.backlog.given[0] = waiting
		h.weigh()
		if h.Pressure() != want {
			t.Errorf("with %d bytes waiting, the pressure is %.2f", waiting, h.Pressure())
		}
	}
}
