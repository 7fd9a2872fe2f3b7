//go:build long

package scripts

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab/even"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/verdict"
)

// TestEvidenceAgreesWithItself reads every verdict of some unlike faults, at every cut.
func TestEvidenceAgreesWithItself(t *testing.T) {
	someFlows := loss("a2-out", "a2", 0.5)
	someFlows["flow_share"] = 0.5
	for name, event := range map[string]object{
		"mild loss": loss("a2-out", "a2", 0.03), "a black hole": loss("in-a3", "in", 1), "some flows": someFlows,
		"the way back": loss("a2-out", "out", 0.1), "delay": delay("a2-out", "a2", 20),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, read := engine.New(engine.Config{}), 0
			for now, batch := range even.Record(network(t, diamond, event), even.Options{LinkRate: 200}) {
				e.Add(batch, 0)
				for _, v := range e.Cut(now).Verdicts {
					if read++; flaw(&v) != "" {
						t.Fatalf(pooled.Broken+": %s: %+v, %+v", flaw(&v), v, v.Evidence)
					}
				}
			}
			if read == 0 {
				t.Error("there was no verdict to read")
			}
		})
	}
}

func flaw(v *verdict.Verdict) string {
	e := v.Evidence
	switch size := v.Loss + v.AddedDelayMs; {
	case size <= 0 || size < e.Low || size > e.High:
		return "its size lies outside its interval"
	case e.Crossing.Sent == 0 || e.Crossing.Bad > e.Crossing.Sent:
		return "its counts are impossible"
	case repeats(v.Candidates) || repeats(e.Rivals):
		return "it lists something twice"
	case slices.ContainsFunc(e.Rivals, func(r verdict.Rival) bool { return strings.Contains(r.Why, " 0 of 0 ") }):
		return "a rival lost on no probes"
	}
	return ""
}

func repeats[T any](list []T) bool {
	for i := range list {
		if slices.ContainsFunc(list[:i], func(x T) bool { return reflect.DeepEqual(x, list[i]) }) {
			return true
		}
	}
	return false
}
