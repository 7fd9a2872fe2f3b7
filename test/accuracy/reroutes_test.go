//go:build long

package accuracy

import "testing"

func TestALongerWayBecomesTheUsualOne(t *testing.T) {
	t.Parallel()
	check(t, ending{
		links: viaY, unusual: map[string]object{"a-y": {"cost_ab": 5, "cost_ba": 5, "delay_ms": 40}},
		events: []object{costed(60, 0, "y-a", 9, 9)}, from: 180, to: 240, want: noneOpen,
	}.run(t))
}

// TestADelayEndsWithItsRepairWhateverWayItsFlowsTake moves the flows of a delay, still across its link, a minute after it began.
func TestADelayEndsWithItsRepairWhateverWayItsFlowsTake(t *testing.T) {
	t.Parallel()
	spare := func(ms float64) object { return object{"cost_ab": 5, "cost_ba": 5, "delay_ms": ms} }
	for name, c := range map[string]struct {
		links, slow, drained, spare string
		ms                          float64
	}{
		"a longer way before it":       {viaY, "m1-n1", "y-a", "a-y", 15},
		"a much longer way before it":  {viaY, "m1-n1", "y-a", "a-y", 40},
		"a longer way after it":        {uplinks + branches + "y-e0 y-e1 y-e2 y-e3 z-y y-z", "m1-n1", "z-y", "y-z", 15},
		"another near address":         {plain + "m1-a", "m1-n1", "a-m1", "m1-a", 2},
		"a longer way to its near end": {plain + "m1-a", "m1-n1", "a-m1", "m1-a", 15},
		"a longer way to a last link":  {viaY, "z-e1", "y-a", "a-y", 15},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := ending{
				links: c.links, unusual: map[string]object{c.spare: spare(c.ms)},
				events: []object{delayed(c.slow, 60), costed(100, 0, c.drained, 9, 9)}, from: 70, to: 260, want: someOpen,
			}
			if c.spare == "m1-a" {
				e.events = append(e.events, costed(100, 0, c.spare, 1, 1))
			}
			e.outlasts(t)
		})
	}
}

func TestADelayAfterAnUnrelatedRerouteLasts(t *testing.T) {
	t.Parallel()
	check(t, ending{
		links: plain, events: []object{costed(38, 0, "m2-n2", 9, 9), delayed("m1-n1", 30)}, from: 70, to: 280, want: someOpen,
	}.run(t))
}

func TestADelayWithNoPlaceAfterAnUnrelatedRerouteLasts(t *testing.T) {
	t.Parallel()
	for name, at := range map[string]float64{"at once": 38, "soon after": 25} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ending{links: plain, events: []object{delayed("z-e1", 30), costed(at, 0, "m2-n2", 9, 9)}, from: 70, to: 300, want: someOpen}.outlasts(t)
		})
	}
}
