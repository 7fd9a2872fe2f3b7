package tier

import (
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

// paced runs ten minutes of cuts before shards and a solver that take so long. It returns the mean time that reports
// waited for the solver, the share of its time that the solver worked, and the most cuts that were unsolved.
func paced(b *Book, counting time.Duration, step func() time.Duration) (waited time.Duration, busy float64, most uint64) {
	const tick, end = 5 * time.Millisecond, 10 * time.Minute
	var p Pacer
	var lastCut, solved clock.Time
	var reportsAt []clock.Time
	solver := &b.Shards[Solver]
	for now := epoch; now.Sub(epoch) < end; now = now.Add(tick) {
		if now.Sub(lastCut) >= state.CutInterval && p.Due(b, now) {
			b.Cuts++
			lastCut, reportsAt = now, append(reportsAt, now.Add(counting))
			p.Note(b, &Item{Cut: new(state.Cut)}, now)
		}
		if next := b.Shards[0].Seq; next < b.Cuts && now >= reportsAt[next] {
			for _, id := range Askable() {
				b.Shards[id].Seq++
				p.Note(b, &Item{Output: &Output{Shard: id}}, now)
			}
		}
		if solved != 0 && now >= solved {
			solver.Seq++
			solved = 0
			p.Note(b, &Item{Output: &Output{Shard: Solver}}, now)
		}
		if solved == 0 && b.Owed(Solver) > 0 {
			took := step()
			solver.Usual += (took - solver.Usual) / 4
			solved = now.Add(took)
			waited += now.Sub(reportsAt[solver.Seq])
			busy += took.Seconds() / end.Seconds()
		}
		most = max(most, b.Cuts-solver.Seq)
	}
	return waited / time.Duration(solver.Seq), busy, most
}

func TestCutsReachTheSolverJustAsItIsFree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for usual := 300 * time.Millisecond; usual < 4*time.Second; usual += usual / 2 {
		b := new(Book)
		b.Shards[Solver].Usual = usual
		// One step in ten takes three times as long.
		waited, busy, most := paced(b, usual/3, func() time.Duration { return usual * time.Duration(1+2*(random.IntN(10)/9)) })
		if waited > usual/4 || busy < 0.8 || busy > 0.95 || most > 2 {
			t.Errorf("with steps of %v, reports waited %v, the solver worked %.2f of the time, and %d cuts queued", usual, waited, busy, most)
		}
	}
}

func TestASolverRestsWhileItsTwinCatchesUp(t *testing.T) {
	b := new(Book)
	b.Shards[Solver].Hosts = []Host{{Addr: "loading"}}
	if _, busy, _ := paced(b, 200*time.Millisecond, func() time.Duration { return time.Second }); busy > 0.7 {
		t.Errorf("it worked %.2f of the time", busy)
	}
}

func TestAQuickSolverGetsEveryCut(t *testing.T) {
	b := new(Book)
	paced(b, 400*time.Millisecond, func() time.Duration { return 100 * time.Millisecond })
	if want := uint64(10 * time.Minute / state.CutInterval); b.Cuts != want {
		t.Errorf("%d cuts were made, and not %d", b.Cuts, want)
	}
}

func TestASolverDoesNotWaitForATwinOnASlowMachine(t *testing.T) {
	b := &Book{Nodes: map[string]Presence{"slow": {Fitness: Fitness{Slowness: 2, Strained: true}}}}
	b.Shards[Solver].Hosts = []Host{{Addr: "slow"}}
	if _, busy, _ := paced(b, 200*time.Millisecond, func() time.Duration { return time.Second }); busy < 0.8 {
		t.Errorf("it worked %.2f of the time", busy)
	}
}
