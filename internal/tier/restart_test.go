package tier

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab/gen"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
)

func simWithLinks(t *testing.T) *sim {
	s := newSim(t, 1, 1)
	s.flyUntil(s.fleet(gen.Schedule{Faults: 1, HoldS: 60}), "links", func() bool { return s.now.Sub(epoch) > 2*time.Second })
	s.runFor(time.Second)
	return s
}

// crash has a shard lose its only copy, and returns whether the watermark moves within half a minute of that.
func (s *sim) crash(id ID) bool {
	c, before := s.anyCopy(id), s.State.Latest().Time
	c.core.Store(nil)
	if c.Take(&Item{Index: c.Index + 1}) == nil {
		s.Fatal("it did not crash")
	}
	s.flying = nil
	s.commit(Command{Restart: s.Book.Generation + 1, Lost: 1 << id}.Entry(0))
	s.runFor(25 * time.Second)
	return s.State.Latest().Time > before.Add(time.Second)
}

func TestACrashOfTheSolverKeepsTheMapUnlessItRecurs(t *testing.T) {
	t.Parallel()
	s := simWithLinks(t)
	totals := s.linkTotals()
	if !s.crash(Solver) || !maps.Equal(totals, s.linkTotals()) || len(totals) == 0 {
		t.Errorf("the watermark is %v old, and %d links of %d are left", s.now.Sub(s.State.Latest().Time), len(s.linkTotals()), len(totals))
	}
	if s.crash(Solver) || len(s.linkTotals()) > 0 {
		t.Error("the second crash kept what may have caused it")
	}
}

// poison gives every copy of every site shard a ruling that makes it panic.
func (s *sim) poison() {
	s.mayStray = true
	s.commit(Command{}.Entry(0))
	for _, n := range s.nodes {
		for _, id := range Askable() {
			if s.work(n, id); n.copies[id].Take(&Item{Index: uint64(len(s.log)), Output: &Output{Shard: Solver}}) == nil {
				s.Fatal("it did not crash")
			}
		}
	}
}

func TestACrashOfASiteShardLosesNoTotalsAndLittleTime(t *testing.T) {
	t.Parallel()
	s := newSim(t, 2, 1)
	fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 60})
	s.flyUntil(fly, "links", func() bool { return s.now.Sub(epoch) > 6*time.Second })
	s.runFor(time.Second)
	totals := s.linkTotals()
	s.poison()
	if s.runFor(2 * time.Second); s.now.Sub(s.State.Latest().Time) > time.Second || !maps.Equal(totals, s.linkTotals()) || len(totals) == 0 {
		t.Errorf("the watermark is %v old, and %d links of %d are left", s.now.Sub(s.State.Latest().Time), len(s.linkTotals()), len(totals))
	}
	s.flyUntil(fly, "a fault named", s.named)
}

func TestASiteShardWhoseOnlyCoreIsLostKeepsItsTotalsAndTheWatermark(t *testing.T) {
	t.Parallel()
	s := simWithLinks(t)
	totals := s.linkTotals()
	var lost ID
	for agent := range s.Book.Router.Agents {
		id, _ := s.Book.PlanOf(agent, 1)
		lost = max(lost, id)
	}
	s.save()
	c, before := s.anyCopy(lost), s.State.Latest().Time
	c.core.Store(nil)
	if c.Take(&Item{Index: c.Index + 1}) == nil || c.Listening {
		t.Fatal("it was not wrecked")
	}
	const since = 1000
	from := must(ReadCheckpoint(bytes.NewReader(s.checkpoint), 1<<lost))
	if s.mayStray = true; !c.Rewind(NewReplay(t.Context(), from, 1<<lost, s.shop).Copies[0], s.Book.Shards[lost].Probes+since) {
		t.Fatal("it did not go on from the checkpoint")
	}
	if s.runFor(2 * time.Second); s.State.Latest().Time <= before.Add(time.Second) || !maps.Equal(totals, s.linkTotals()) || len(totals) == 0 {
		t.Errorf("the watermark is %v old, and %d links of %d are left", s.now.Sub(s.State.Latest().Time), len(s.linkTotals()), len(totals))
	}
	if got := s.Book.Describe()[lost].Unplaced; got != since {
		t.Errorf("%d probes are unplaced, and %d came after the checkpoint", got, since)
	}
}

func TestTheTotalsOfASiteShardThatStartsAfreshAreCountedAsUnplaced(t *testing.T) {
	t.Parallel()
	s := simWithLinks(t)
	lost, _ := s.Book.PlanOf(slices.Min(slices.Collect(maps.Keys(s.Book.Router.Agents))), 1)
	var busiest uint64
	for _, l := range s.anyCopy(lost).Answer(&shard.Question{Topic: shard.AboutMap}).Links {
		busiest = max(busiest, l.Sent)
	}
	held, before := s.Book.Shards[lost].Probes, s.Book.Describe()[lost].Unplaced
	s.crash(lost)
	for id, described := range s.Book.Describe() {
		if want := map[ID]uint64{lost: held}[ID(id)]; described.Unplaced != want {
			t.Errorf("%s has %d unplaced, not %d", described.ID, described.Unplaced, want)
		}
	}
	if before != 0 || busiest == 0 || held < busiest {
		t.Errorf("it held %d probes, %d on one link and %d unplaced", held, busiest, before)
	}
}

func TestOfTwoCopiesThatDifferTheSoundOneIsKept(t *testing.T) {
	s := newSim(t, 1, 1)
	s.runFor(time.Second)
	spoilt, sound, third, otherwise := s.load(0), s.load(0), s.load(0), s.load(0)
	index := sound.Index
	for c, sent := range map[*Copy]uint32{spoilt: 1, sound: 2, third: 2, otherwise: 3} {
		c.Outbox = nil
		b := evidence.Batch{ID: evidence.BatchID{Agent: "a", Incarnation: 1, Seq: 1}, Probes: []evidence.Probes{{Time: s.now, Sent: sent}}}
		must(0, c.Take(&Item{Index: index + 1, Batch: evidence.Append(nil, &b), Route: 1}))
		must(0, c.Take(&Item{Index: index + 2, Cut: &state.Cut{Time: s.now.Add(time.Second)}}))
	}
	give := func(it *Item) {
		for _, c := range []*Copy{spoilt, sound, third, otherwise} {
			_ = c.Take(it) // Unsound says the same.
		}
	}
	give(&Item{Index: index + 3, Output: spoilt.Outbox[0].Output})
	if !third.Seconds(sound) || otherwise.Seconds(sound) || spoilt.Seconds(sound) {
		t.Error("the wrong copies second the sound one")
	}
	if give(&Item{Index: index + 4, Birth: &Birth{Heritage: state.Heritage{Generation: 1}, Keeps: everyShard}}); !sound.Dissents() {
		t.Error("a handover for another cause let a copy that differs speak")
	}
	give(&Item{Index: index + 5, Birth: &Birth{Heritage: state.Heritage{Generation: 2}, Keeps: everyShard, Overruled: 1}})
	if sound.Unsound != nil || sound.Lineage != third.Lineage || !errors.Is(spoilt.Unsound, ErrOverruled) {
		t.Errorf("the sound copy has %v, and the spoilt one %v", sound.Unsound, spoilt.Unsound)
	}
}

// Voters that are all restored hold the same log as the lost history had at the backup.
func TestAFaultAfterARestoreTakesNoIDOfTheLostHistory(t *testing.T) {
	t.Parallel()
	firstID := func(restoring time.Duration) string {
		s := newSim(t, 1, 1)
		fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 60}, 25)
		s.flyUntil(fly, "the backup", func() bool { return s.now.Sub(epoch) > 2*time.Second })
		s.now = s.now.Add(restoring)
		s.flyUntil(fly, "a fault named", s.named)
		return s.State.Record().Changes[0].ID
	}
	if lost, later := firstID(0), firstID(11*time.Second); lost == later {
		t.Errorf("both histories have a verdict %s", lost)
	}
}
