package ceiling

import (
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
)

func TestCeilings(t *testing.T) {
	sc, err := scenario.Load("testdata/network.yaml")
	if err != nil {
		t.Fatal(err)
	}
	c, judge := New(NewFleet(sc, 1), 0), score.NewJudge(sc)
	for _, test := range []struct {
		link, from string
		want       score.Ceiling
	}{
		{"ab1", "a", score.Ceiling{Nameable: true, Single: true, Cause: "open", Claim: "segment ab1(a>b)"}},
		{"bq", "b", score.Ceiling{Nameable: true, Single: true, Cause: "beside a silent router", Claim: "segment bq(b>q*) qc(q*>c)"}},
		{"ae", "a", score.Ceiling{Nameable: true, Cause: "no siblings or one-way flows, but retraced", Claim: "segment ae(a>e) ae(e>a)"}},
		{"xa", "x", score.Ceiling{Nameable: true, Cause: wayBack, Claim: "return_path"}},
		{"cd", "c", score.Ceiling{Cause: "the same as a way back that no trace shows"}},
		{"af", "a", score.Ceiling{Cause: "the same as a sick end"}},
		{"xa", "a", score.Ceiling{Cause: "no flow crosses it"}},
	} {
		got := *c.Of(&scenario.Event{Kind: scenario.LinkLoss, Link: test.link, From: test.from}, judge)
		if got.Traffic = 0; got != test.want {
			t.Errorf("%s from %s: got %#v", test.link, test.from, got)
		}
	}
}
