//go:build long

package accuracy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
)

// TestOverlappingFaults replays runs with about three faults at a time on six
// agents, one for each way in which an innocent place was once named there.
func TestOverlappingFaults(t *testing.T) {
	t.Parallel()
	for cause, seed := range map[string]uint64{
		"a gap fitted to another onset":         13,
		"two faults into one router":            32,
		"replies lost on the way home":          83,
		"the echo of the next link":             106,
		"hop replies clean at a rate too high":  140,
		"a funnel before the place":             212,
		"the other side of a silent router":     231,
		"two faults in turn":                    239,
		"a fault on the link's other side":      1013,
		"a funnel past a gap":                   4071,
		"a next link that the replies take too": 7035,
		"an echo with a few one-way flows":      7001,
		"the echo of a lone fault":              12041,
		"a repair hidden by the next fault":     12098,
		"old evidence and a new fault":          8161,
		"a slight case beside a named fault":    8150,
		"the echo on a link to one area":        8156,
	} {
		t.Run(fmt.Sprint(seed, " ", cause), func(t *testing.T) {
			t.Parallel()
			net, err := gen.Classic.New("internet", "tiny", seed)
			if err != nil {
				t.Fatal(err)
			}
			if err := (gen.Schedule{Faults: 12, GapS: 15, HoldS: 45}).Stage(net, gen.Options{WarmS: 10}); err != nil {
				t.Fatal(err)
			}
			run, err := lab.Virtual{Scenario: net.Scenario, Cores: 1}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			report := score.NewJudge(net.Scenario).Score(run.History.Lines)
			wrong := errors.New(strings.Join(report.Problems(), "\n"))
			s, known := report.Summary(), 0
			if seed == 106 {
				// A right name can outlast its repair by a minute, beside later faults. No other false blame is expected.
				known = outlasting(report)
			}
			if s.FalseBlame > known || s.Right == 0 {
				t.Error(wrong)
			} else if known > 0 {
				knownbug.Shows(t, `FALSE BLAME`, wrongClaims(report.Problems()))
			}
		})
	}
}

// outlasting counts the false claims whose verdict named a true fault, and still did a minute after its repair.
func outlasting(report score.Report) (n int) {
	for _, c := range report.Claims {
		kept := func(f score.Fault) bool { return f.ClearS >= 60 && slices.Contains(f.IDs, c.Verdict.ID) }
		if c.Outcome == score.FalseBlame && slices.ContainsFunc(report.Faults, kept) {
			n++
		}
	}
	return n
}
