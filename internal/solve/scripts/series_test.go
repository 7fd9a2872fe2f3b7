//go:build long

package scripts

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// inSeries slows two links of one branch by 30 ms, one after the other. It reports which lack an open verdict at the end, and the newest one's delay.
func inSeries(t *testing.T, links ...string) (missing []string, newestMs float64) {
	t.Helper()
	var events []object
	for i, link := range links {
		from, to, _ := strings.Cut(link, ">")
		events = append(events, object{"kind": "link_delay", "link": from + "-" + to, "from": from, "added_ms": 30, "at_s": 30 + 40*i})
	}
	sc := network(t, "in-a1 a1-b1 b1-out in-a2 a2-b2 b2-out in-a3 a3-b3 b3-out"+edges, events...)
	sc.DurationS, sc.ProbesPerAgentPerS = 140, 400
	result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	judge, shown := score.NewJudge(sc), ""
	for _, v := range result.History.Lines[len(result.History.Lines)-1].Verdicts {
		for _, p := range slices.Concat(v.Candidates, []verdict.Place{v.Place}) {
			if v.Open() {
				shown, newestMs = shown+judge.Names(&p), v.AddedDelayMs
			}
		}
	}
	return slices.DeleteFunc(links, func(link string) bool { return strings.Contains(shown, link) }), newestMs
}

func TestASecondDelayLeavesTheFirstItsVerdict(t *testing.T) {
	t.Parallel()
	if missing, ms := inSeries(t, "b1>out", "in>a1"); len(missing) > 0 || math.Abs(ms-30) > 3 {
		t.Errorf("no verdict has %v, and the second has %v ms", missing, ms)
	}
}

func TestKnownADelayAfterANamedOneHasNoVerdict(t *testing.T) {
	t.Parallel()
	var hidden error
	switch missing, _ := inSeries(t, "in>a1", "b1>out"); {
	case slices.Contains(missing, "in>a1"):
		t.Fatal("the first delay lost its verdict")
	case len(missing) > 0:
		hidden = fmt.Errorf("no verdict has %v", missing)
	}
	knownbug.Shows(t, `no verdict has \[b1>out]`, hidden)
}
