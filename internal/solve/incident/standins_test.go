package incident

import (
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// unplace makes the bench's harm one that may lie anywhere on its witnesses' ways.
func (b *bench) unplace() *group {
	g := b.Incidents[0].Groups[0]
	g.Placed = false
	for _, w := range g.Members {
		w.From, w.To = 0, len(w.Path)+1
	}
	return g
}

func TestSurvivorsDoNotClearDeadFlowsThatHaveNoPlace(t *testing.T) {
	const newPorts = 1000
	for _, repaired := range []bool{false, true} {
		b := newBench(1, 1, 0, func(_ float64, flow int) float64 { return float64(1 - flow/newPorts%2) })
		in, g := b.Incidents[0], b.unplace()
		g.Share = 0.25
		like := func(ports uint16, reached bool) (flows []*seam.Flow) {
			for i, w := range g.Members {
				f := *w.Flow
				f.ID, f.Tuple.SrcPort, f.Reached = seam.FlowID(int(ports)+i), ports+uint16(i), reached
				b.flows[f.Key()], flows = &f, append(flows, &f)
			}
			return flows
		}
		b.bend = func(second float64, flow int, c *seam.Count) {
			if second > 10 && flow < newPorts {
				c.Sent = 0
			}
		}
		b.until(40)
		in.Offer(like(newPorts, true), &b.world, b.Now)
		if v := b.until(120); !v.Open() {
			t.Fatal("flows that agents kept because they work have cleared it")
		}
		if !repaired {
			in.Sample(like(2*newPorts, false)[:8], &b.world, b.Now)
		}
		in.Sample(slices.Concat(like(3*newPorts, true), like(5*newPorts, true)), &b.world, b.Now)
		if v := b.until(200); (v.State == verdict.Cleared) != repaired {
			t.Errorf("repaired is %v, and it is %s", repaired, v.State)
		}
	}
}

func TestASmallerFlowStandsInForNoWitness(t *testing.T) {
	b := newBench(1, 1, 0, during(100, 1))
	g := b.Incidents[0].Groups[0]
	for _, w := range g.Members {
		w.Tuple.Size = 1500
	}
	for size, want := range map[uint16]bool{0: false, 1380: false, 1500: true} {
		f := *g.Members[0].Flow
		if f.Tuple.Size = size; (g.enlist(&f, &b.world) != nil) != want {
			t.Errorf("a flow of size %d is taken on: %v", size, !want)
		}
	}
}

// A change of port ends the dead flows, and puts flows that work in their place at once.
func TestSurvivorsDoNotClearDeadFlowsThatHaveOnlyJustEnded(t *testing.T) {
	const newPorts = 1000
	for seed := range uint64(20) {
		b := newBench(seed, 1, 0, func(_ float64, flow int) float64 { return float64(1 - flow/newPorts%2) })
		in, g, ended := b.Incidents[0], b.first(), float64(60+seed)
		g.Placed, g.Members = false, g.Members[:MostWitnesses/2]
		for _, w := range g.Members {
			w.From = w.To
		}
		dead := slices.Clone(g.Members)
		like := func(ports uint16) (flows []*seam.Flow) {
			for i, w := range dead {
				f := *w.Flow
				f.ID, f.Tuple.SrcPort = seam.FlowID(int(ports)+i), ports+uint16(i)
				b.flows[f.Key()], flows = &f, append(flows, &f)
			}
			return flows
		}
		b.bend = func(second float64, flow int, c *seam.Count) {
			if second > ended && flow < newPorts {
				c.Sent = 0
			}
		}
		b.until(ended)
		in.Offer(like(newPorts), &b.world, b.Now)
		if v := b.until(ended + 30); !v.Open() {
			t.Errorf("seed %d: survivors cleared it", seed)
			continue
		}
		// New flows that get through are traced sooner than those that die.
		in.Sample(like(3*newPorts), &b.world, b.Now)
		b.mustBeOpenAt(t, ended+40)
		repaired := seed%2 == 0
		if !repaired {
			died := like(2 * newPorts)[:8]
			for _, f := range died {
				f.Reached = false
			}
			in.Sample(died, &b.world, b.Now)
		}
		in.Sample(slices.Concat(like(5*newPorts), like(7*newPorts)), &b.world, b.Now)
		if v := b.until(ended + 70); v.Open() == repaired {
			t.Errorf("seed %d: repaired is %v, and it is %s", seed, repaired, v.State)
		}
	}
}
