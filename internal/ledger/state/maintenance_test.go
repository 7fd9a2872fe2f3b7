package state

import (
	"testing"

	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

// Alerts are derived from the changes, so a fault that outlasts its window must make one.
func TestTheStartAndEndOfAWindowAreChangesToItsVerdicts(t *testing.T) {
	s, v := New(), linkVerdict(verdict.Named, "100.64.0.2", 0)
	s.Version, s.Windows, v.ASNs = entryVersion, []maintenance.Window{{ID: "m", From: 10, Until: 20, ASN: 1}}, []uint32{1}
	for v.Watermark = 1; v.Watermark < 30; v.Watermark++ {
		s.Committed.Verdicts = s.follow([]verdict.Verdict{v})
	}
	if c := s.Changes; len(c) != 3 || c[1].Maintenance != "m" || c[1].Watermark != 10 || c[2].Maintenance != "" || c[2].Watermark != 20 {
		t.Errorf("the changes are %+v", c)
	}
}
