package main

import "testing"

func TestGarbageNeverFillsTheMachine(t *testing.T) {
	const machine = 20 << 30
	for live := uint64(1 << 20); live <= 18<<30; live += 1 << 28 {
		percent := min(garbagePercent(live), affordablePercent(live, machine))
		if live+live*uint64(percent)/100 > machine || live < machine/4 && percent != garbagePercent(live) {
			t.Errorf("a heap of %d MiB may grow by %d%%", live>>20, percent)
		}
	}
}
