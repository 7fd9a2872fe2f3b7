package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// Each trace is a flow, a transit network and a second.
func TestRouteChangesAreListedOnceThoughTheirTracesComeLate(t *testing.T) {
	for name, traces := range map[string]string{
		"in order":                 "0 2 0, 0 3 50, 0 2 95, 0 2 140",
		"in a backlog":             "0 2 0, 0 2 140, 0 3 50, 0 2 95",
		"the return comes first":   "0 2 0, 0 2 95, 0 3 50",
		"an older file":            "0 2 140, 0 2 0, 0 3 50, 0 2 95",
		"newest first":             "0 2 95, 0 3 50, 0 2 0",
		"two flows":                "0 2 0, 1 2 0, 0 2 140, 1 2 140, 0 3 50, 1 3 51, 0 2 95, 1 2 96",
		"two backlogs":             "0 2 0, 1 2 0, 0 2 140, 1 2 140, 0 3 50, 0 2 95, 1 3 49, 1 2 94",
		"only one is overtaken":    "0 2 0, 1 2 0, 1 2 140, 0 3 50, 1 3 51, 0 2 95, 1 2 96",
		"one never saw the detour": "0 2 0, 1 2 0, 1 2 140, 0 3 50, 0 2 95",
	} {
		s := newSumming(t)
		start := s.now
		s.wait(150)
		for trace := range strings.SplitSeq(traces, ",") {
			var ref, transit, second int
			if _, err := fmt.Sscan(trace, &ref, &transit, &second); err != nil {
				t.Fatal(err)
			}
			b := s.trace(ref, fmt.Sprintf("1.1 %d.1 9.1", transit))
			b.Traces[0].Time = start.Add(time.Duration(second) * time.Second)
			s.send("a", b)
			s.wait(1)
			s.restore()
		}
		s.wait(60)
		var got []string
		for key := range s.cells {
			if change := key.RouteChange(); change.Site == "ams" && change.Prefix.Contains(summedTarget) {
				got = append(got, fmt.Sprint(change.Before, change.After, change.Time.Sub(start).Seconds()))
			}
		}
		if slices.Sort(got); fmt.Sprint(got) != "[[1 2 9] [1 3 9] 50 [1 3 9] [1 2 9] 95]" {
			t.Errorf("%s: %v", name, got)
		}
	}
}
