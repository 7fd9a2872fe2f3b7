package engine_test

import (
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/solve"
)

// differing counts the cuts of a replay, and those whose outputs are not the tape's.
func differing(replay iter.Seq2[engine.Replayed, error]) (cuts, differ int, err error) {
	for cut, err := range replay {
		if err != nil {
			return cuts, differ, err
		}
		cuts++
		if cut.Hash != cut.Taped {
			differ++
		}
	}
	return cuts, differ, nil
}

// mute solves, but gives no verdicts.
type mute struct{ *solve.Solver }

func (m mute) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	_, orders := m.Solver.Step(cut)
	return nil, orders
}

func TestATapeReplaysTheHubAndEachShardAlone(t *testing.T) {
	// The fault begins just before the tape, and is named on it. The run ends with one more cut.
	const from, until, taped = 31, 41, 4*10 + 1
	dir := t.TempDir()
	tape, err := engine.NewTape(dir, lab.VirtualStart.Add(from*time.Second))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := (lab.Virtual{Scenario: faulty(t, until), Queue: 1, Tape: tape}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := tape.Close(); err != nil {
		t.Fatal(err)
	}

	replays := []iter.Seq2[engine.Replayed, error]{engine.ReplayHub(dir, engine.Config{})}
	for i := range shard.Count {
		replays = append(replays, engine.ReplayShard(dir, i))
	}
	for i, replay := range replays {
		if cuts, differ, err := differing(replay); cuts != taped || differ > 0 || err != nil {
			t.Errorf("replay %d: %d of %d cuts differ, want none of %d: %v", i, differ, cuts, taped, err)
		}
	}

	other := engine.Config{Solver: func() engine.Solver { return mute{solve.New(solve.Defaults())} }}
	if _, differ, err := differing(engine.ReplayHub(dir, other)); differ == 0 || err != nil {
		t.Errorf("a solver that gives no verdicts passed for the taped one: %v", err)
	}
	if _, _, err := differing(engine.ReplayShard(dir, shard.Count)); err == nil || !strings.Contains(err.Error(), "no shard 16") {
		t.Errorf("a shard past the last: %v", err)
	}
	if _, err := engine.NewTape(dir, 0); err == nil {
		t.Error("a second tape was written over the first")
	}

	path := filepath.Join(dir, "hub.tape")
	whole, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, whole[:len(whole)-1], 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := differing(engine.ReplayHub(dir, engine.Config{})); err == nil || !strings.Contains(err.Error(), io.ErrUnexpectedEOF.Error()) {
		t.Errorf("a tape that was cut short: %v", err)
	}
}
