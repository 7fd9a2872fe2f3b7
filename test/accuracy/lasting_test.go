//go:build long

package accuracy

import (
	"math"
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

// The loss begins while agents still map the network, so its first test for a limit is a long one. About half of such days name it in time.
func TestHeavyLossThatHalvesKeepsItsName(t *testing.T) {
	t.Parallel()
	const halves, tries = 80, 12
	e := ending{links: plain, events: []object{lossy(25, halves, "m1-n1", 0.6, 0), lossy(halves, 0, "m1-n1", 0.3, 0)}, to: 125}
	for try := range uint64(tries) {
		var before, unnamed bool
		loss, until := 0.0, e.to
		run := lab.Virtual{Scenario: e.scenario(t), Cores: 1, Until: &until, Answered: func(a verdict.Answer) {
			switch named := someNamed(a.Verdicts); {
			case a.Watermark.Sub(lab.VirtualStart).Seconds() < halves:
				before = named
			case !before:
				until = halves
			case named:
				loss = a.Verdicts[0].Loss
			default:
				unnamed = true
			}
		}}
		run.Scenario.Seed += try
		told := narrate(&run)
		_, err := run.Run(t.Context())
		if check(t, err); !before {
			continue
		}
		if unnamed || math.Abs(loss-0.3) > 0.05 {
			t.Errorf("want a name throughout, and 30%% loss at the end, where it has %.2f:%s", loss, told)
		}
		return
	}
	t.Errorf("none of %d days named the loss before it halved", tries)
}

func TestHeavyLossThatFallsToATenthKeepsItsNameAndShowsWhatIsLeft(t *testing.T) {
	t.Parallel()
	const falls = 80
	for _, loss := range []float64{1, 0.5} {
		events := []object{lossy(40, falls, "m1-n1", loss, 0), lossy(falls, 0, "m1-n1", loss/10, 0)}
		check(t, ending{links: plain, events: events, from: falls + 20, to: falls + 35, want: func(vs []verdict.Verdict) bool {
			return len(vs) == 1 && someNamed(vs) && vs[0].Loss < loss/4
		}}.run(t))
	}
}
