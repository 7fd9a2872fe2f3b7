package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// The gauges are quiet, and the vigil's flows are neither plainly late nor well.
func TestADelayThatMayBeUsualIsNotHeldOpenByFlowsThatProveNothing(t *testing.T) {
	quiet := clock.FromSeconds(1.8e9)
	for name, c := range map[string]struct {
		usual  bool
		doubt  verdict.ReasonCode
		heard  time.Duration
		listed bool
	}{
		"they have proved nothing for long":    {true, unproven, time.Minute, false},
		"the gauges may yet ring again":        {true, unproven, 10 * time.Second, true},
		"they may yet give an answer":          {true, "", time.Minute, true},
		"nothing says that the delay is usual": {false, unproven, time.Minute, true},
	} {
		s := New(Defaults())
		s.Now = quiet.Add(time.Minute)
		in := &incident{ID: 1, Blinked: quiet, Verdict: verdict.Verdict{State: verdict.Undetermined, Symptom: verdict.Delay}}
		g := &vigil{Incident: in.ID, Harm: harm{Symptom: delay, Usual: c.usual}, Doubt: c.doubt, Trial: &trial{Opened: quiet, Heard: quiet.Add(c.heard)}}
		s.Vigils = []*vigil{g}
		if listed := s.keepVigil(in, nil); listed != c.listed {
			t.Errorf("%s: listed is %t", name, listed)
		}
	}
}
