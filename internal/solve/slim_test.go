package solve

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

func TestATrialOfAHostThatWasAlwaysLossyKeepsFewMembers(t *testing.T) {
	params, host := Defaults(), netip.MustParseAddr("192.0.2.1")
	for quiet, want := range map[bool]int{true: 2 * params.Controls, false: 300} {
		tr := &trial{Live: true, Suspect: place{Kind: target, Far: host}, Finding: finding{Kind: atEnd, Quiet: quiet, Final: true, At: 1}, members: map[seam.FlowID]*member{}}
		for i := range 300 {
			f := &seam.Flow{ID: seam.FlowID(i + 1), Live: true}
			f.Tuple.Dst = host
			if m := tr.join(f); i >= 300-params.Controls {
				m.arm(0).Rate = 1
			}
		}
		tr.slim(&court{Params: &params, now: clock.Time(5 * time.Minute)})
		if len(tr.Members) != want || len(tr.members) != want || tr.members[300] == nil {
			t.Errorf("with quiet %v, %d members are left", quiet, len(tr.Members))
		}
	}
}
