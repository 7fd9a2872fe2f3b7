//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
)

func TestALostVerdictTakesOnNoOtherFault(t *testing.T) {
	t.Parallel()
	sc := ending{links: "s0-p0 s1-p1 s2-p0 s3-p1 s4-p0 s5-p1 p0-a p1-a a-m0 m0-z a-m1 m1-z a-m2 m2-z a-m3 m3-z " + lastHops, events: []object{lossy(40, 0, "z-e0", 0.1, 0), lossy(80, 0, "z-e1", 0.1, 0)}, to: 260}.scenario(t)
	var rest []plan.Target
	for _, p := range sc.Prefixes {
		if p.Router != "e0" {
			rest = append(rest, plan.Target{Prefix: p.Prefix, Addr: p.Target, Weight: 1})
		}
	}
	second := sc.Links[slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == "z-e1" })].BAddr
	run := lab.Virtual{Scenario: sc, Cores: 1}
	run.Inspect = func(now clock.Time, e *engine.Engine) {
		if rest != nil && now.Sub(lab.VirtualStart).Seconds() >= 110 {
			e.SetTargets(rest)
			rest = nil
		}
	}
	var pages int
	run.Answered = func(a verdict.Answer) {
		n := 0
		for _, v := range a.Verdicts {
			if v.Open() && slices.ContainsFunc(v.Concerned(), func(p verdict.Place) bool {
				return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Far == second })
			}) {
				n++
			}
		}
		pages = max(pages, n)
	}
	told := narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); pages != 1 {
		t.Errorf("%d verdicts at once are about the second fault:%s", pages, told)
	}
}
