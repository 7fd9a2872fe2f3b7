//go:build long

package accuracy

import (
	"fmt"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// The agents come back with new flows, at three points of the minute between two calls for witnesses.
func TestALossIsNamedAgainSoonAfterItsAgentsReturn(t *testing.T) {
	t.Parallel()
	const away, within = 70, 20
	for _, back := range []float64{400, 420, 440} {
		t.Run(fmt.Sprint(back), func(t *testing.T) {
			t.Parallel()
			var last []verdict.Verdict
			named, refuted := false, false
			run := lab.Virtual{
				Scenario: ending{links: plain, events: []object{lossy(40, 0, "m1-n1", 0.2, 0)}, to: back + within}.scenario(t), Cores: 1,
				Paused:  func(s float64) bool { return away < s && s < back },
				Restart: func(s float64, _ int, _ *agent.Config) bool { return s == back },
				Answered: func(a verdict.Answer) {
					if last = a.Verdicts; a.Watermark.Sub(lab.VirtualStart).Seconds() < away {
						named = someNamed(last)
					}
					refuted = refuted || len(last) > 0 && last[0].ReasonCode == verdict.Refuted
				},
			}
			told := narrate(&run)
			_, err := run.Run(t.Context())
			if check(t, err); !named || refuted || len(last) != 1 || last[0].ID != "v-1" || !someNamed(last) {
				t.Errorf("want one verdict, never refuted, and named again within %d s:%s", within, told)
			}
		})
	}
}
