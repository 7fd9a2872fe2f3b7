package tier

import (
	"testing"
	"time"
)

func TestCutsComeNoFasterThanTheSolverRules(t *testing.T) {
	for work := 10 * time.Millisecond; work < 7*time.Second; work += work / 4 {
		var b Book
		b.Shards[Solver].Usual = work
		if pace := b.Pace(); pace <= work || pace > max(250*time.Millisecond, work*3/2) {
			t.Errorf("cuts that take %v come every %v", work, pace)
		}
	}
}
