package solve_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// lastVerdicts plays a script for so many seconds.
func lastVerdicts(t *testing.T, text string, seconds float64) (*scenario.Scenario, []verdict.Verdict) {
	sc := parse(t, text).network.scenario(t, 1, seconds)
	result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return sc, result.History.Lines[len(result.History.Lines)-1].Verdicts
}

func repeated(n int, lines string) (text string) {
	for i := range n {
		text += strings.ReplaceAll(lines, "#", fmt.Sprint(i)) + "\n"
	}
	return text
}

func deadProvider(t *testing.T) *scenario.Scenario {
	net, err := gen.Realistic.New("internet", "tiny", 94013)
	if err != nil {
		t.Fatal(err)
	}
	class, err := gen.ClassNamed("dead-provider")
	if err != nil {
		t.Fatal(err)
	}
	if err := class.Stage(net, gen.Options{WarmS: 40}); err != nil {
		t.Fatal(err)
	}
	return net.Scenario
}

func TestADeadProviderIsSizedByAllThatItCutsOff(t *testing.T) {
	t.Parallel()
	net := deadProvider(t)
	untilS := net.Events[0].AtS + 20
	result, err := lab.Virtual{Scenario: net, Cores: 1, Until: &untilS}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	judge, lines := score.NewJudge(net), result.History.Lines
	truth, shown := judge.Storm(new(judge.Score(lines)), nil, nil), verdict.Impact{}
	for _, v := range lines[len(lines)-1].Verdicts {
		shown.TrafficShare, shown.Sites = shown.TrafficShare+v.Impact.TrafficShare, max(shown.Sites, v.Impact.Sites)
	}
	t.Logf("%+v shown, where %.2f of traffic and %v sites are hurt", shown, truth.Hurt.Share(), truth.Sites.Whole)
	if part := shown.TrafficShare / truth.Hurt.Share(); part < 0.7 || part > 1.3 || shown.Sites < int(truth.Sites.Whole) {
		t.Error("the impact is wrong")
	}
}

func TestEachOfManyFaultsWithNoNameIsACandidate(t *testing.T) {
	t.Parallel()
	// No link has a sibling, so nothing shows a direction.
	sc, verdicts := lastVerdicts(t, "targets 3\npath s0,s1,s2 in\n"+repeated(24, "path in a# b# d#\nfrom 30 link_loss link=a#-b# from=a# loss=0.05"), 60)
	judge := score.NewJudge(sc)
	for _, e := range sc.Events {
		lists := func(v verdict.Verdict) bool {
			return v.Open() && slices.ContainsFunc(v.Whereabouts(), func(p verdict.Place) bool { return len(p.Links) > 0 && judge.Covers(&p, &e) == score.Right })
		}
		if !slices.ContainsFunc(verdicts, lists) {
			t.Errorf("no verdict lists %s", e.Link)
		}
	}
}
