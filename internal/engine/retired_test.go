package engine_test

import (
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestAVerdictGoesSoonAfterSitesThatAreRetiredAsTheyStop(t *testing.T) {
	t.Parallel()
	const stop = 50
	sc := lasting(t)
	sc.DurationS, sc.Events[0].UntilS = stop+120, 0
	var then, last []verdict.Verdict
	_, err := lab.Virtual{
		Scenario: sc, Cores: 1, Paused: func(s float64) bool { return s > stop },
		Inspect: func(now clock.Time, e *engine.Engine) {
			if now.Sub(lab.VirtualStart).Seconds() > stop {
				e.RetireSites()
			}
		},
		Answered: func(a verdict.Answer) {
			if last = a.Verdicts; a.Watermark.Sub(lab.VirtualStart).Seconds() > stop+60 {
				return
			}
			if len(then) > 0 && (len(last) != 1 || last[0].ID != then[0].ID || last[0].State == verdict.Cleared) {
				t.Errorf("%+v became %+v", then, last)
			}
			then = last
		},
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if len(then) != 1 || then[0].State == verdict.Cleared || len(last) > 0 {
		t.Errorf("a minute after the sites stopped, the verdicts were %+v, and after two %+v", then, last)
	}
}
