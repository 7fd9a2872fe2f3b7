package solve

import (
	"testing"

	"hopscope/internal/model/clock"
)

// The first counts are a policer's, which another trial's probes had filled.
func TestBurstsShowAFaultOnlyAtALoadThatWasBorne(t *testing.T) {
	at := func(load, sent, lost float64) dose { return dose{count: count{sent, lost}, load: load} }
	clean := at(280, 80, 0)
	for name, c := range map[string]struct {
		doses []dose
		want  bool
	}{
		"in pushes":          {[]dose{at(157, 77, 4), at(214, 76, 52), at(122, 24, 0), at(146, 43, 0), at(224, 81, 1), at(282, 68, 42)}, true},
		"at the steady load": {[]dose{at(64, 30, 20), at(214, 76, 0), at(282, 68, 42)}, false},
		"after a clean push": {[]dose{at(214, 76, 52), clean, clean, clean, clean, at(282, 68, 42)}, false},
		"an outage":          {[]dose{at(214, 76, 76), at(122, 24, 0), at(282, 68, 42)}, false},
	} {
		if got := (&response{doses: c.doses, borne: 64}).burstsOnlyAtNewLoads(); got != c.want {
			t.Errorf("bursts %s pass for a policer's: %v", name, got)
		}
	}
}

func TestLossThatBeganUnderATrialsOwnProbesWaitsForALull(t *testing.T) {
	for name, c := range map[string]struct {
		first float64
		swing swing
		want  bool
	}{
		"older than the trial": {20, swing{}, false},
		"in the first push":    {0, swing{Turns: []clock.Time{slotTime(4)}}, true},
		"in the first lull":    {0, swing{Turns: []clock.Time{slotTime(4), slotTime(8)}, Lull: 100}, true},
		"after it":             {0, swing{Turns: []clock.Time{slotTime(4), slotTime(8), slotTime(12)}}, false},
	} {
		v := lossView(nil)
		v.Swing, v.p, v.began = c.swing, 0.1, 2
		v.course = []moment{{at: 1, all: count{200, c.first}}, {at: 2, all: count{200, 20}}, {at: 3, all: count{200, 20}}}
		if got := v.awaitsLull(); got != c.want {
			t.Errorf("loss %s waits: %v", name, got)
		}
	}
}
