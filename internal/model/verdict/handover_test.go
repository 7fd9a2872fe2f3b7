package verdict

import (
	"slices"
	"testing"
)

func TestAnotherHostPagesForAnOutageWhenTheFirstStops(t *testing.T) {
	for how, stop := range map[string]func(*Verdict){
		"unconfirmed":    func(v *Verdict) { v.State, v.Place, v.Unconfirmed = Undetermined, Place{}, true },
		"in maintenance": func(v *Verdict) { v.Maintenance = "m-1" },
		"closed":         func(v *Verdict) { v.Close(ClosedByHand, Closing{}) },
	} {
		all := slices.Repeat([]Verdict{{State: Named, Place: Place{Scope: ScopeDestination}, Severity: Info, Impact: &Impact{TrafficShare: 0.01, Sites: 5, Prefixes: 1}}}, 16)
		GradeOutages(all)
		stop(&all[0])
		if GradeOutages(all); all[1].Severity != Critical || all[2].Severity != Info {
			t.Errorf("once the first is %s, the next two are %s and %s", how, all[1].Severity, all[2].Severity)
		}
	}
}
