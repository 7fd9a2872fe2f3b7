package tier

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/klauspost/compress/s2"

	"hopscope/internal/engine"
	"hopscope/internal/lab/gen"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// otherRelease has the shards count, and the solver judge, otherwise than they will after upgrade.
func otherRelease(t *testing.T) *sim {
	s, params := newSim(t, 2, 1), solve.Defaults()
	params.Alarm, params.Panel, params.PanelRate = 4, 40, 400
	s.skew, s.shop.Engine.Solver = -700*time.Millisecond, func() engine.Solver { return solve.New(params) }
	return s
}

// stash returns a snapshot of each shard, as the release before this one would have written it.
func (s *sim) stash() (snapshots [Count][]byte) {
	for _, id := range All() {
		var at position
		var aged bytes.Buffer
		r, w := bufio.NewReader(s2.NewReader(bytes.NewReader(s.snapshot(id)))), s2.NewWriter(&aged)
		must(0, gob.NewDecoder(r).Decode(&at))
		at.Version--
		must(0, gob.NewEncoder(w).Encode(&at))
		must(r.WriteTo(w))
		must(0, w.Close())
		snapshots[id] = aged.Bytes()
	}
	return snapshots
}

// upgrade makes the log an earlier release's, and starts each node again from its own stash.
func (s *sim) upgrade(stashes ...[Count][]byte) {
	log := s.log
	s.mayStray = true
	s.Saved, s.log, s.flying, s.skew, s.lastSeen, s.shop = Empty(), nil, nil, 0, 0, &Shop{Engine: engine.Config{Shards: 2}}
	for i, n := range s.nodes {
		*n = simNode{addr: n.addr}
		for _, id := range All() {
			n.copies[id] = must(RestoreCopy(id, s.shop, stashes[i][id]))
		}
	}
	for _, entry := range log {
		s.commit(slices.Concat([]byte{entry[0] - 1}, entry[1:]))
	}
}

func (s *sim) claims() map[string]string {
	claims := map[string]string{}
	for _, v := range s.State.Latest().Verdicts {
		if v.State == verdict.Named {
			claims[v.ID] = v.Claim()
		}
	}
	return claims
}

func (s *sim) linkTotals() map[verdict.Link][2]uint64 {
	totals := map[verdict.Link][2]uint64{}
	for _, l := range s.survey().Links {
		totals[l.Link] = [2]uint64{l.Sent, l.Lost}
	}
	return totals
}

func (s *sim) flyUntil(fly func(), what string, reached func() bool) {
	for end := s.now.Add(time.Minute); !reached(); fly() {
		if s.now > end {
			s.Fatalf("never saw %s: %+v", what, s.claims())
		}
	}
}

func TestAReleaseThatComputesOtherwiseGoesOnFromTheLast(t *testing.T) {
	t.Parallel()
	s := otherRelease(t)
	fly := s.fleet(gen.Schedule{Faults: 2, GapS: 4, HoldS: 90}, 12, 20)
	// The stashes know of the first fault, and only the log of the second.
	s.flyUntil(fly, "one name", func() bool { return len(s.claims()) > 0 })
	older := s.stash()
	fly()
	newer, known := s.stash(), len(s.claims())
	s.flyUntil(fly, "another", func() bool { return len(s.claims()) > known })
	s.runFor(time.Second)
	claims, totals := s.claims(), s.linkTotals()

	s.upgrade(older, newer)
	s.runFor(2 * time.Second)
	if diff := cmp.Diff(fmt.Sprint(totals), fmt.Sprint(s.linkTotals())); diff != "" || s.healed != Count {
		t.Errorf("%d copies were loaded from their twins, and the links' totals differ: %s", s.healed, diff)
	}
	s.save()
	saved, from := s.checkpoint, s.saved
	since := s.now.Add(5 * time.Second)
	s.flyUntil(fly, "both faults measured again", func() bool {
		if !slices.Equal(slices.Sorted(maps.Keys(s.claims())), slices.Sorted(maps.Keys(claims))) {
			t.Fatalf("%v became %v", claims, s.claims())
		}
		return !slices.ContainsFunc(s.State.Latest().Verdicts, func(v verdict.Verdict) bool { return v.Measured < since })
	})

	var report api.Audit
	audit := NewAudit(NewReplay(t.Context(), Empty(), ReadAll, s.shop), &report)
	for i, entry := range s.log {
		if audit.Apply(uint64(i+1), entry); uint64(i+1) == from {
			audit.Adopt(NewReplay(t.Context(), must(ReadCheckpoint(bytes.NewReader(saved), ReadAll)), audit.Unchecked(), s.shop))
		}
	}
	if audit.Finish(s.State.Summary()); len(report.Problems) > 0 || report.Reproduced < 20 || report.Recounted != s.State.Acknowledged().Results {
		t.Errorf("the audit found %+v", report)
	}
}

func TestACopyThatIsAstrayLeadsOnceItsTwinIsLost(t *testing.T) {
	t.Parallel()
	s := otherRelease(t)
	fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 60})
	s.flyUntil(fly, "links", func() bool { return s.now.Sub(epoch) > 3*time.Second })
	first := s.stash()
	fly()
	s.upgrade(first, s.stash())
	// The second node sleeps while the first leads, and then the first is lost.
	s.nodes[1].woken = s.now.Add(time.Hour)
	s.flyUntil(fly, "time pass", func() bool { return s.now.Sub(epoch) > 5*time.Second })
	s.runFor(time.Second)
	totals, generation := s.linkTotals(), s.Book.Generation
	s.nodes, s.nodes[1].woken = s.nodes[1:], 0
	s.runFor(2 * time.Second)
	if s.Book.Generation != generation+1 || s.now.Sub(s.State.Latest().Time) > time.Second || !maps.Equal(totals, s.linkTotals()) || len(totals) == 0 {
		t.Errorf("in generation %d the watermark is %v old, and %v became %v", s.Book.Generation, s.now.Sub(s.State.Latest().Time), totals, s.linkTotals())
	}
}

func TestACheckpointNeedsNoLog(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 1)
	fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 60})
	s.flyUntil(fly, "links", func() bool { return s.now.Sub(epoch) > 2*time.Second })
	s.meanwhile = fly
	s.save()
	s.runFor(time.Second)
	totals, results := s.linkTotals(), s.State.Acknowledged().Results

	s.Saved, s.log, s.flying, s.lastSeen = must(ReadCheckpoint(bytes.NewReader(s.checkpoint), 0)), s.log[:s.saved], nil, 0
	*s.nodes[0] = simNode{addr: "node0"}
	s.runFor(time.Second)
	if latest := s.State.Latest(); s.now.Sub(latest.Time) > time.Second || latest.Results != results || !maps.Equal(totals, s.linkTotals()) || s.Book.Generation > 0 {
		t.Errorf("of %d results, %d are counted as of %v ago", results, latest.Results, s.now.Sub(latest.Time))
	}
}
