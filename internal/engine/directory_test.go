package engine_test

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
)

func TestATraceFromBeforeTrafficLeftALinkGivesNoRows(t *testing.T) {
	var before, after sketch
	before.flows(2, 1, "", 1, 0, 1, 10, 11, 12)
	before.flows(1, 2, "", 2, 0, 2, 10, 11, 13)
	// The first site has moved, and only one of its flows goes on.
	after.flows(1, 1, "", 1, 0, 1, 20, 21, 12)
	after.flows(1, 2, "", 2, 1, 2, 10, 11, 13)
	e, v := before.engine(), lossAlong(10, 11)
	for minute := range time.Duration(3) {
		now := sketchTime.Add((1 + minute) * time.Minute)
		for _, b := range after.batches {
			b.ID.Seq++
			b.Traces[0].Time, b.Probes[0].Time = now, now
			e.Add(&evidence.Batch{ID: b.ID, Traces: b.Traces, Probes: b.Probes}, 0)
		}
		e.Cut(now.Add(time.Second))
		v.Since = now
	}
	if sites := e.Affected(v).Summary().Sites; !slices.Equal(sites, []string{"s2"}) {
		t.Errorf("got %v", sites)
	}
}

func TestASurveyWithADirectoryAsksForNoHosts(t *testing.T) {
	var s sketch
	s.flows(1, 1, "", 1, 1, 1, 10, 11, 12)
	s.flows(1, 2, "", 2, 0, 2, 20, 21, 12)
	s.flows(1, 2, "", 3, 0, 2, 20, 21, 13)
	e, v := s.engine(), lossAlong(10, 11)
	directory := e.Directory(v.Since)
	first, age := e.Lookup, 500*time.Microsecond
	if !directory.Serves(first, age) {
		t.Error("it does not last")
	}
	// This host is newer than the directory.
	s.flows(1, 1, "", 4, 1, 1, 10, 11, 13)
	e = s.engine()
	look := engine.Lookup{Atlas: e.Atlas, Ask: func(q *shard.Question) []*shard.Finding {
		if q.Topic == shard.AboutBehind {
			t.Error("it asks where flows end")
		}
		return e.Ask(q)
	}}
	if got := look.AffectedAmong(v, directory).Summary(); got.Prefixes != 4 || got.Measured != 2 || !slices.Equal(got.Sites, []string{"s1"}) {
		t.Errorf("got %+v", got)
	}
	if directory.Serves(look, 0) || directory.Serves(first, age) {
		t.Error("it serves another list of targets, or lasts as long though it lacked a host")
	}
}
