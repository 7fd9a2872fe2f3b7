//go:build long

package oncall_test

import (
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
	"hopscope/internal/serve/alert"
)

func TestAStormPagesAndShowsEveryHurtSiteAndPrefixIn30Seconds(t *testing.T) {
	t.Parallel()
	net, d := must(gen.Realistic.New("internet", "small", 8)), newDesk(lab.VirtualStart)
	if err := must(gen.ClassNamed("storm")).Stage(net, gen.Options{WarmS: 45, Decoys: 3}); err != nil {
		t.Fatal(err)
	}
	untilS := net.Events[0].AtS + score.ShownByS
	run := must(lab.Virtual{Scenario: net.Scenario, Answered: d.hear, Until: &untilS}.Run(t.Context()))
	judge := score.NewJudge(net.Scenario)
	storm := judge.Storm(new(judge.Score(run.History.Lines)), d.Record().Verdicts, nil)
	if storm.Prefixes.Whole < 300 || storm.Prefixes.Share() < 1 || storm.Sites.Share() < 1 {
		t.Errorf("the sites shown are %v, and the prefixes %v", storm.Sites, storm.Prefixes)
	}
	if !slices.ContainsFunc(d.pages, func(p page) bool { return p.Name == alert.Storm }) {
		t.Errorf("no page tells of a storm: %v", d)
	}
}
