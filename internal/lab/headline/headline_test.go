package headline

import (
	"strings"
	"testing"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
)

func TestSkewKeepsEveryAgent(t *testing.T) {
	network, err := gen.Realistic.New("internet", "medium", 1)
	if err != nil {
		t.Fatal(err)
	}
	Skew(network.Scenario)
	sites := network.Sites
	first, second, last := len(sites[0].Agents), len(sites[1].Agents), len(sites[len(sites)-1].Agents)
	if err := network.Validate(); err != nil || len(network.Agents()) != 240 || first < 45 || first < second*9/5 || last < 1 || last > 2 {
		t.Errorf("%d agents, with %d, %d and at last %d at a site: %v", len(network.Agents()), first, second, last, err)
	}
}

func TestPeakIsWhenMostFaultsAreOpen(t *testing.T) {
	fault := func(at, until float64) scenario.Event {
		return scenario.Event{Kind: scenario.LinkLoss, AtS: at, UntilS: until}
	}
	sc := &scenario.Scenario{DurationS: 99, Events: []scenario.Event{fault(10, 20), fault(20, 40), fault(25, 30), fault(35, 50)}}
	if got := Peak(sc); got != 15*time.Second {
		t.Errorf("the peak comes %v after the first event", got)
	}
}

func TestOpenLinksAreApartAndOnlyOverloadSpoils(t *testing.T) {
	network, err := gen.Realistic.New("internet", "tiny", 1)
	if err != nil {
		t.Fatal(err)
	}
	network.Routers = []scenario.Router{{ID: "a"}, {ID: "b"}, {ID: "c", Silent: true}}
	network.Links = []scenario.Link{{ID: "ab", A: "a", B: "b"}, {ID: "bc", A: "b", B: "c"}}
	report := score.Report{Faults: []score.Fault{{Event: scenario.Event{Link: "ab"}, Found: true, TimeS: 16}, {Event: scenario.Event{Link: "bc"}}}}
	for name, spoil := range map[string]func(*lab.FleetStats){
		"":            func(s *lab.FleetStats) { s.Tunnel.Late, s.LateInCalm = 2, 2 },
		"late":        func(s *lab.FleetStats) { s.Tunnel.Late = 1 },
		"undelivered": func(s *lab.FleetStats) { s.Undelivered = 1 },
		"idled":       func(s *lab.FleetStats) { s.Idled = 6 * 3 * time.Second },
	} {
		var out strings.Builder
		result := &lab.Result{Warm: lab.Warm{Seconds: 100}}
		spoil(&result.Fleet)
		WriteScore(&out, network.Scenario, report)
		if err := WriteCosts(&out, network.Scenario, result); (err != nil) != (name != "") {
			t.Errorf("%q: %v", name, err)
		}
		if text := strings.Join(strings.Fields(out.String()), " "); !strings.Contains(text, "open links 1 1 0 0 16.0 16.0 16.0 other links 1 0 0 0 miss") {
			t.Error(out.String())
		}
	}
}
