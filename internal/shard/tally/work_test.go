package tally

import "testing"

// Allocations stand for work, since they do not depend on the machine.
func TestAnOlderFileCostsAboutAsMuchAsANewerOne(t *testing.T) {
	const steps = 8 * 360
	allocations := func(parts ...int) float64 {
		return testing.AllocsPerRun(1, func() {
			f := newFork()
			for _, part := range parts {
				for step := part * steps; step < (part+1)*steps; step++ {
					if step%6 == 0 {
						f.trace(10*step, byte(step/42%4))
					}
					if f.probe(10*step+1, 10); step%100 == 0 {
						f.Cut(second(20 * steps))
					}
				}
			}
			if f.Cut(second(20 * steps)); f.Unplaced > 0 {
				t.Errorf("in the order %v, %d probes are unplaced", parts, f.Unplaced)
			}
		})
	}
	if inOrder, reversed := allocations(0, 1), allocations(1, 0); reversed > 4*inOrder {
		t.Errorf("two files take %v allocations in order, and %v with the newer first", inOrder, reversed)
	}
}
