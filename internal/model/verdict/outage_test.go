package verdict

import (
	"slices"
	"testing"
)

func TestSuspectedHostsCountTowardsAnOutage(t *testing.T) {
	host := Place{Scope: ScopeDestination}
	for _, c := range []struct {
		reason   string
		loss     float64
		prefixes int
		want     Severity
	}{
		{LoneTarget, 0.5, 1, Critical},
		{MayBeEnds, 1, 1, Critical},
		{MayBeLimit, 0.99, 1, Critical},
		{MayBeLimit, 0.5, 1, Info},
		{Unprobed, 1, 1, Info},
		{MayBeEcho, 1, 1, Info},
		{MayBeEnds, 1, 10, Info},
	} {
		suspected := Verdict{State: Undetermined, Reason: c.reason, Loss: c.loss, Candidates: []Place{host}, Severity: Info, Impact: &Impact{0.03, 5, c.prefixes}}
		all := append(slices.Repeat([]Verdict{suspected}, 11), Verdict{State: Named, Place: host, Severity: Info, Impact: &Impact{0.02, 5, 1}})
		if GradeOutages(all); all[11].Severity != c.want || all[0].Severity != Info {
			t.Errorf("%v: the named host is %s, and a suspected one %s", c, all[11].Severity, all[0].Severity)
		}
	}
}
