//go:build long

package accuracy

import (
	"fmt"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/score"
)

// The routers after the link may first be asked as an outage ends, and then answer.
func TestTheLinksAfterAFlappingOneAreNotNamed(t *testing.T) {
	t.Parallel()
	var outages []object
	for _, at := range []float64{30.13, 45.2, 60.27} {
		outages = append(outages, lossy(at, at+3, "a-m1", 1, 0))
	}
	for later := range uint64(12) {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			t.Parallel()
			sc := ending{links: plain, events: outages, to: 70, later: later}.scenario(t)
			result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
			check(t, err)
			report := score.NewJudge(sc).Score(result.History.Lines)
			check(t, wrongClaims(report.Problems()))
		})
	}
}
