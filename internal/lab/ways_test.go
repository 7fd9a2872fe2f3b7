package lab

import (
	"math"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// The trials of a fault, and the traces of a move, ask for more than an egress's whole rate.
func TestAnEgressProbesEachPrefixThroughAnIncident(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "{at_s: 40, kind: link_loss, link: s0-a, from: s0, loss: 0.1}, {at_s: 55, until_s: 65, kind: link_cost, link: s0-a, cost_ab: 50}")
	sc.DurationS = 80
	var answer verdict.Answer
	var ways api.SiteWays
	var movedAway bool
	fewest := float32(math.MaxFloat32)
	_, err := Virtual{Scenario: sc, Answered: func(a verdict.Answer) { answer = a }, Inspect: func(now clock.Time, e *engine.Engine) {
		if now.Sub(VirtualStart).Seconds() < 40 {
			return
		}
		ways = e.Ways("s0", answer.Verdicts)
		for _, row := range ways.Prefixes {
			if row.MovedFrom != "" && row.MovedAt.Sub(VirtualStart).Seconds() < 55 {
				t.Fatalf("before any move: %+v", row)
			}
			movedAway = movedAway || row.MovedFrom == "s0-a" && row.InUse == "s0-b"
		}
		for _, row := range ways.Prefixes {
			fewest = min(fewest, row.By["s0-b"].Sent[0]+row.By["s0-b"].Sent[1])
		}
	}}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if fewest < 1 {
		t.Errorf("some prefix got only %v probes in 8 s", fewest)
	}
	if !movedAway || len(ways.Prefixes) != 16 || len(ways.Faults) == 0 || !ways.Faults[0].Named {
		t.Fatalf("got %+v", ways)
	}
	var lostByA, lostByB float32
	for _, row := range ways.Prefixes {
		a, b := row.By["s0-a"], row.By["s0-b"]
		if row.Share != 1.0/16 || !row.LastRouter.IsValid() || row.InUse == "" || !slices.Contains(a.Crosses, ways.Faults[0].ID) || b.Crosses != nil || b.RTTMs == 0 {
			t.Errorf("got %+v", row)
		}
		lostByA += a.Lost[2]
		lostByB += b.Lost[2]
	}
	if lostByA == 0 || lostByB > 0 {
		t.Errorf("a has lost %v, and b %v", lostByA, lostByB)
	}
}
