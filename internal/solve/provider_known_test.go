//go:build long

package solve_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

func TestKnownADeadProviderHasNoNameAndStartsTooSmall(t *testing.T) {
	t.Parallel()
	net := deadProvider(t)
	untilS := net.Events[0].AtS + 40
	result, err := lab.Virtual{Scenario: net, Cores: 1, Until: &untilS}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	judge, lines := score.NewJudge(net), result.History.Lines
	first := slices.IndexFunc(lines, func(l verdict.Line) bool { return l.AtS > net.Events[0].AtS && len(l.News) > 0 })
	if first < 0 {
		t.Fatal("there is no verdict")
	}
	var small, unnamed error
	if part := lines[first].News[0].Impact.TrafficShare / judge.Storm(new(judge.Score(lines)), nil, nil).Hurt.Share(); part < 0.5 {
		small = fmt.Errorf("it starts at %.2f of the true share", part)
	}
	if !slices.ContainsFunc(lines[len(lines)-1].Verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Named }) {
		unnamed = fmt.Errorf("it has no name at %.0f s", untilS)
	}
	knownbug.MayShow(t, `it starts at \S+ of the true share|it has no name at \d+ s`, errors.Join(small, unnamed))
}
