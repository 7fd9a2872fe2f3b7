package score

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// ScoreUntil is Score for commands, which an interrupt must end. The judge is then of no more use.
func (j *Judge) ScoreUntil(ctx context.Context, history []verdict.Line) (Report, error) {
	done := make(chan Report, 1)
	go func() { done <- j.Score(history) }()
	select {
	case report := <-done:
		return report, ctx.Err()
	case <-ctx.Done():
		return Report{}, fmt.Errorf("score: %w", ctx.Err())
	}
}

// Prepare surveys every routing of the scenario now, on all cores. Score would do
// them one by one, which at Kestrel size takes ten seconds for each reroute.
func (j *Judge) Prepare() {
	times := []float64{j.routedSince(0)}
	for _, e := range j.view.Scenario.Events {
		times = append(times, j.routedSince(e.AtS), j.routedSince(e.UntilS))
	}
	slices.Sort(times)
	times = slices.Compact(times)
	surveys := make([]*survey.Survey, len(times))
	parallel.Each(runtime.GOMAXPROCS(0), len(times), func(_, i int) { surveys[i] = j.view.Fork().Survey(times[i]) })
	for i, since := range times {
		j.surveys[since] = surveys[i]
	}
}
