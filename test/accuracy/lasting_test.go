//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

func TestADelayIsNamedAgainAfterItsFlowsWereShelved(t *testing.T) {
	t.Parallel()
	const away, back, repair = 70, 1070, 1120
	e := ending{links: plain, events: []object{delayed("m1-n1", 40)}, to: repair + 30}
	e.events[0]["until_s"] = repair
	var lasting, last []verdict.Verdict
	run := lab.Virtual{Scenario: e.scenario(t), Cores: 1, Paused: func(s float64) bool { return away < s && s < back }, Answered: func(a verdict.Answer) {
		if last = slices.Clone(a.Verdicts); a.Watermark.Sub(lab.VirtualStart).Seconds() < repair {
			lasting = last
		}
	}}
	told := narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); len(lasting) != 1 || lasting[0].ID != "v-1" || !someNamed(lasting) || len(last) != 1 || someOpen(last) {
		t.Errorf("want one verdict, named until the repair and then cleared:%s", told)
	}
}
