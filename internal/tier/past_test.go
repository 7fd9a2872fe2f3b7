package tier

import (
	"testing"
	"time"

	"hopscope/internal/lab/gen"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
)

// wantSeriesToAddUp holds the log's series to the links' totals, which the shards keep by other means.
func (s *sim) wantSeriesToAddUp() {
	s.Helper()
	s.rough = false
	s.runFor(25 * time.Second)
	replayed, got := Empty(), map[series.Key][2]uint64{}
	var last clock.Time
	for i, entry := range s.log {
		out := replayed.State.Apply(entry)
		a := replayed.Book.Apply(uint64(i+1), replayed.State, &out).Addition
		if a == nil {
			continue
		}
		if a.Follows != last || a.Stamp <= last {
			s.Fatalf("%v follows %v, after %v", a.Stamp, a.Follows, last)
		}
		last = a.Stamp
		must(0, series.ReadBlocks(a.Series, func(_ series.Slot, row series.Row) {
			got[row.Key] = [2]uint64{got[row.Key][0] + row.Sent, got[row.Key][1] + row.Lost}
		}))
	}
	want := map[series.Key][2]uint64{}
	for l, total := range s.linkTotals() {
		key := series.LinkKey(l.Near, l.Far)
		want[key] = [2]uint64{want[key][0] + total[0], want[key][1] + total[1]}
	}
	for key, total := range want {
		if near, far := key.Ends(); got[key] != total {
			s.Fatalf("from %v to %v the series have %v, and the totals %v", near, far, got[key], total)
		}
	}
	if len(want) < 10 {
		s.Fatalf("there are only %d links", len(want))
	}
}

func TestSeriesAddUpWhileShardsMoveFailAndHandOver(t *testing.T) {
	t.Parallel()
	s := newSim(t, 5, 2)
	s.rough, s.mayStray = true, true
	for fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 60}); s.now.Sub(epoch) < 24*time.Second; {
		// Blocks are given out 2 s into each slot, and the handover overtakes them.
		if fly(); s.now.Sub(epoch)%series.Narrow == 2*time.Second-state.CutInterval {
			s.now = s.now.Add(state.CutInterval)
			s.commit(state.CutEntry(s.now))
			s.commit(Command{Handover: s.Book.Generation + 1}.Entry(0))
		}
	}
	if s.wantSeriesToAddUp(); s.rebuilt == 0 {
		t.Error("no shard was rebuilt")
	}
}
