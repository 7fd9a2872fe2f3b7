package main

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestAWatcherHearsOfEachChangeButANewFigure(t *testing.T) {
	gist := func(v verdict.Verdict) string {
		return gistOf(api.Answer{Answer: verdict.Answer{Verdicts: []verdict.Verdict{v}}}, nil)
	}
	for change, v := range map[string]verdict.Verdict{
		"provider": {ASNs: []uint32{64530}}, "severity": {Severity: verdict.Critical}, "window": {Maintenance: "m-1"},
		"sight": {ReasonCode: verdict.Drained}, "figure": {Loss: 0.2},
	} {
		if heard := gist(v) != gist(verdict.Verdict{}); heard == (change == "figure") {
			t.Errorf("a change of %s is printed: %v", change, heard)
		}
	}
}
