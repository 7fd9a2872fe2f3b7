package bench

import (
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/shadow"
)

func TestTheGateHearsAPlainFaultsNameAndLetsItOut(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("../ceiling/testdata/network.yaml")
	if err != nil {
		t.Fatal(err)
	}
	sc.DurationS, sc.Events = 70, []scenario.Event{{AtS: 25, Kind: scenario.LinkLoss, Link: "ab1", From: "a", Loss: 0.1}}
	cfg, looks := Config{Size: "tiny", Gate: true}, new(diary)
	history, err := cfg.closedLoop(t.Context(), sc, nil, looks)
	if err != nil {
		t.Fatal(err)
	}
	judge := score.NewJudge(sc)
	claims, rulings := judge.Score(history).Claims, looks.shadow.Rulings(judge, lab.VirtualStart)
	if len(rulings) == 0 || len(rulings) != len(claims) {
		t.Fatalf("%d claims have the rulings %+v", len(claims), rulings)
	}
	if first := rulings[0]; first.Occasion != shadow.Names || first.AtS != claims[0].AtS || first.Outcome != score.Right {
		t.Errorf("the name at %v s has the ruling %+v", claims[0].AtS, first)
	}
	if slices.ContainsFunc(rulings, func(r shadow.Ruling) bool { return !r.Passed || r.WaitS <= 0 }) {
		t.Errorf("the rulings are %+v", rulings)
	}
}

func TestTheGatesMistakesAreCountedAndListed(t *testing.T) {
	r := &Result{Rulings: []shadow.Ruling{
		{ID: "v-1", Outcome: score.Right, Passed: true, WaitS: 2},
		{ID: "v-2", Outcome: score.Vague},
		{ID: "v-3", Outcome: score.FalseBlame, Passed: true, WaitS: 9},
		{ID: "v-4", Outcome: score.FalseBlame},
		{ID: "v-5", Outcome: score.FalseBlame},
	}}
	if row, want := gateRow(r.Rulings), []any{3, 2, 2, 1, 2.0, 2.0}; !slices.Equal(row, want) {
		t.Errorf("the row is %v, want %v", row, want)
	}
	lines := r.Problems()
	if len(lines) != 2 || !strings.HasPrefix(lines[0], "GATE HOLDS TRUE v-2") || !strings.HasPrefix(lines[1], "GATE PASSES FALSE v-3") {
		t.Errorf("the problems are %q", lines)
	}
}
