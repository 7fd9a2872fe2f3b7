package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

func TestAFirstMapsCorrectionsAreNoReroute(t *testing.T) {
	for at, want := range map[int]bool{10: false, 30: true} {
		s := New(Defaults())
		for second := 1; second <= 70; second++ {
			s.Now = clock.Time(time.Duration(second) * time.Second)
			s.noteMoves(&seam.Cut{Reports: []seam.Report{{Moves: 13 * int(oneIf(second == at))}}})
		}
		if s.stirredBefore(s.Now) != want {
			t.Errorf("moves at %d s: stirred is not %v", at, want)
		}
	}
}
