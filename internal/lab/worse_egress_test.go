package lab

import (
	"net/netip"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestNoMoveIsAdvisedToAWayThatLosesMore(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "{at_s: 40, kind: link_loss, link: s0-a, from: s0, loss: 0.05}, {at_s: 60, kind: link_loss, link: b-b2, from: b, loss: 0.5}")
	sc.DurationS = 90
	var first verdict.Verdict
	var advice []affected.Advice
	_, err := Virtual{Scenario: sc, Answered: func(a verdict.Answer) {
		if first.State != verdict.Named && len(a.Verdicts) > 0 {
			first = a.Verdicts[0]
		}
	}, Inspect: func(now clock.Time, e *engine.Engine) {
		if now == VirtualStart.Add(scenario.Seconds(sc.DurationS)) {
			rows, _ := e.Affected(&first).Table().Page("s0", netip.MustParsePrefix("198.19.0.0/16"), 0, 100)
			advice = e.Alternatives(&first, rows)
		}
	}}.Run(t.Context())
	if err != nil || len(advice) == 0 {
		t.Fatal(advice, err)
	}
	for _, r := range advice {
		if !r.Alternatives[0].Clear() || r.Best() != nil {
			t.Errorf("%v: the best of %+v is %+v", r.Prefix, r.Alternatives, r.Best())
		}
	}
}
