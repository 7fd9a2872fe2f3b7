package engine

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

func TestEveryHistoryHasIDsOfItsOwn(t *testing.T) {
	seen := map[string]idSeries{}
	for _, generation := range []int{0, 1, 2, 12} {
		for _, restarts := range []int{0, 1, 2, 12} {
			for _, forked := range []time.Duration{0, time.Second, 2 * time.Second, 12 * time.Second} {
				s := idSeries{Generation: generation, Restarts: restarts, Forked: clock.Time(0).Add(forked)}
				if other, taken := seen[s.suffix()]; taken {
					t.Errorf("%+v and %+v both end their ids in %q", s, other, s.suffix())
				}
				seen[s.suffix()] = s
			}
		}
	}
}
