package incident

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

func TestTwoCloseBurstsDoNotReadAsAnOutage(t *testing.T) {
	w := &witness{}
	w.Agent, w.Position = "a", onStretch
	counts := []count{{44, 11}, {56, 16}, {57, 0}, {62, 48}, {2, 2}}
	for range 10 {
		counts = append(counts, count{60, 0})
	}
	for i, c := range counts {
		w.Counts.add(clock.Time(time.Duration(i+1)*slotLength), c)
	}
	in := Incident{Groups: []*group{{Placed: true, Baseline: usualLoss, Rate: 0.12, Share: 1, Members: []*witness{w}}}}
	if mean, known := in.BurstLoss(); !known || mean < 0.05 || mean > 0.15 {
		t.Errorf("the mean is %.2f, known %v", mean, known)
	}
}

// The oldest of the witnesses' counts have few probes, so a bad second there is soon had.
func TestABadSecondOfSteadyLossIsNoBurst(t *testing.T) {
	w := &witness{}
	w.Agent, w.Position = "a", onStretch
	counts := []count{{1, 0}, {2, 0}, {3, 0}, {4, 0}, {2, 0}, {4, 2}, {4, 0}, {4, 1}, {3, 0}, {6, 1}, {6, 2}, {6, 2}}
	for range 50 {
		counts = append(counts, count{90, 3})
	}
	for i, c := range counts {
		w.Counts.add(clock.Time(time.Duration(i+1)*slotLength), c)
	}
	in := Incident{Groups: []*group{{Placed: true, Baseline: usualLoss, Rate: 0.03, Share: 1, Members: []*witness{w}}}}
	mean, known := in.BurstLoss()
	if !known || mean > 0 {
		t.Errorf("the mean is %.2f, known %v", mean, known)
	}
}

func TestOneLostProbeOfANewWitnessIsNoBurst(t *testing.T) {
	w := &witness{}
	w.Agent, w.Position = "a", onStretch
	for i, c := range []count{{1, 0}, {2, 1}, {7, 0}} {
		w.Counts.add(clock.Time(time.Duration(i+1)*slotLength), c)
	}
	in := Incident{Groups: []*group{{Placed: true, Baseline: usualLoss, Rate: 0.03, Share: 1, Members: []*witness{w}}}}
	if mean, _ := in.BurstLoss(); mean > 0 {
		t.Errorf("the mean is %.2f", mean)
	}
}
