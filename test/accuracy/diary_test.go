//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// A diary holds the verdicts at each whole second of a run. It lets a known bug's test ask what led up to the wrong answer.
type diary struct {
	seconds [][]verdict.Verdict
	story   fmt.Stringer
}

// keep plays the day, with the restarts and pauses of run.
func (e ending) keep(t *testing.T, run lab.Virtual) (d diary) {
	t.Helper()
	run.Scenario, run.Cores = e.scenario(t), 1
	run.Answered = func(a verdict.Answer) {
		for float64(len(d.seconds)) <= a.Watermark.Sub(lab.VirtualStart).Seconds() {
			d.seconds = append(d.seconds, slices.Clone(a.Verdicts))
		}
	}
	d.story = narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); float64(len(d.seconds)) <= e.to {
		t.Fatalf("no answer at %.0f s", e.to)
	}
	return d
}

// find returns the id of a verdict that is so at a second, or "".
func (d diary) find(second int, is func(verdict.Verdict) bool) string {
	if i := slices.IndexFunc(d.seconds[second], is); i >= 0 {
		return d.seconds[second][i].ID
	}
	return ""
}

// ever reports whether a verdict is so at some second from one on.
func (d diary) ever(from int, is func(verdict.Verdict) bool) bool {
	return slices.ContainsFunc(d.seconds[from:], func(vs []verdict.Verdict) bool { return slices.ContainsFunc(vs, is) })
}

// always reports whether one is so at every second from one on.
func (d diary) always(from int, is func(verdict.Verdict) bool) bool {
	return !slices.ContainsFunc(d.seconds[from:], func(vs []verdict.Verdict) bool { return !slices.ContainsFunc(vs, is) })
}

func (d diary) wrongIf(wrong bool, what string) error {
	if !wrong {
		return nil
	}
	return fmt.Errorf("%s:%s", what, d.story)
}

func stillOpen(id string) func(verdict.Verdict) bool {
	return func(v verdict.Verdict) bool { return v.ID == id && v.Open() }
}

func naming(far string) func(verdict.Verdict) bool {
	return func(v verdict.Verdict) bool { return v.State == verdict.Named && lists(v, far) }
}

// onSomeDay plays days until one goes wrong. A change to the solver may hide a frequent bug by luck on one, but hardly on all.
func onSomeDay(first, days uint64, play func(later uint64) error) error {
	for later := first; later < first+days; later++ {
		if wrong := play(later); wrong != nil {
			return fmt.Errorf("on day %d %w", later, wrong)
		}
	}
	return nil
}
