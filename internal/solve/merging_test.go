package solve

import "testing"

func TestOnlyAnAgentThatIsProvedSickDismissesAVerdict(t *testing.T) {
	for _, proved := range []bool{false, true} {
		sick := &trial{Live: true, Suspect: place{Kind: agent}, Finding: finding{Kind: atEnd, Quiet: true, Final: proved}}
		if got := sick.dismisses(new(problem)); got != proved {
			t.Errorf("with proved %v, dismisses is %v", proved, got)
		}
	}
}
