package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/model/timing"
	"hopscope/internal/tier"
)

func TestANodeTimesEveryStageOfACut(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(post(testBatch("a", 1, 0)), nil)
	c.settle()
	var reading timing.Reading
	seen := map[string]bool{}
	eventually(t, "every stage of every shard", func() bool {
		from := reading.Next
		reading = timing.Reading{}
		c.do(get(fmt.Sprint(timing.Path, "?from=", from)), &reading)
		for _, e := range reading.Events {
			seen[string(e.Stage)+e.Shard] = true
			if e.Stage == timing.Done && (e.Turn.Work <= 0 || e.Total.Work < e.Turn.Work) {
				t.Fatalf("%+v", e)
			}
		}
		return len(seen) == 1+2*tier.Count
	})
	if !reading.Leads || reading.Batches == 0 || reading.Results == 0 {
		t.Errorf("%+v", reading)
	}
	var metrics []byte
	c.do(get("/metrics"), &metrics)
	for _, want := range []string{`hopscope_cut_to_done_seconds_count{shard="sites-07"}`, `hopscope_shard_work_seconds_total{shard="solver"}`} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("no %s", want)
		}
	}
	if strings.Contains(string(metrics), "hopscope_cut_to_ruling_seconds_count 0") {
		t.Error("no ruling was timed")
	}
}

func TestEventsAreBoundedAndTheirLossIsTold(t *testing.T) {
	trip := newTrip(prometheus.NewRegistry())
	const all = 3*keptEvents + 5
	for range all {
		trip.keep(timing.Event{})
	}
	for from, want := range map[uint64][2]int{all: {0, 0}, all - 2: {2, 0}, 7: {keptEvents + 5, 2*keptEvents - 7}, all + 1: {keptEvents + 5, 2 * keptEvents}} {
		if r := trip.read(from); r.Next != all || len(r.Events) != want[0] || int(r.Missed) != want[1] {
			t.Errorf("from %d: %d events, %d missed, next %d", from, len(r.Events), r.Missed, r.Next)
		}
	}
}
