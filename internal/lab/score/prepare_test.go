package score_test

import (
	"reflect"
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

func TestPreparingChangesNoScore(t *testing.T) {
	network, err := gen.Realistic.New("internet", "tiny", 1)
	if err != nil {
		t.Fatal(err)
	}
	for i, link := range network.Links[:2] {
		at := 10 * float64(i+1)
		network.Events = append(network.Events,
			scenario.Event{Kind: scenario.LinkCost, AtS: at, UntilS: at + 15, Link: link.ID, CostAB: 900, CostBA: 900},
			scenario.Event{Kind: scenario.LinkLoss, AtS: at + 1, Link: network.Links[i+2].ID, Loss: 0.03})
	}
	history, prepared := []verdict.Line{{AtS: 200}}, score.NewJudge(network.Scenario)
	prepared.Prepare()
	if got, want := prepared.Score(history), score.NewJudge(network.Scenario).Score(history); !reflect.DeepEqual(got, want) || len(want.Faults) != 2 {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
