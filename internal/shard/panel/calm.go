package panel

import (
	"time"

	"hopscope/internal/model/clock"
)

// A look reads the whole map, and in a large fleet it mostly finds only chance. So there it waits for longer,
// unless cheap counts show that the rates have moved. See journal/a-short-beat-for-shards.md.

const (
	// calmLookEvery is that longer wait. A flow's rate is then the mean of about calmLooks, so that it still follows its plan.
	calmLookEvery, calmLooks = 4 * lookEvery, 2
	// Rates have moved if the shard's probes are off by calmDrift, which is half of what is worth reporting of a step.
	calmDrift = 0.05
	// They have also if one flow in newFlows is new, or one in movedFlows has another path. A few moves may all be onto one link.
	newFlows, movedFlows = 50, 1000
)

// Calm is how things stood at the last look.
type Calm struct {
	// Probes is the tally's count, and PerSecond their rate, as slow to follow a change as the flows' own are.
	Probes    uint64
	PerSecond float32
	// Flows is the size of the map, and Moves counts those since.
	Flows, Moves int
}

// ratesHold reports whether a look that is due can be left out.
func (d *Desk) ratesHold() bool {
	r, flows := &d.Rates, len(d.Flows)
	phase := lookEvery * time.Duration(d.Shard)
	turn := func(t clock.Time) clock.Time { return t.Add(phase) / clock.Time(calmLookEvery) }
	if !d.Planner.Large() || r.Links == nil || turn(d.Tally.Now) != turn(r.Looked) {
		return false
	}
	off := d.probesSinceLook()/float32(d.Tally.Now.Sub(r.Looked).Seconds()) - r.Calm.PerSecond
	return max(off, -off) <= calmDrift*r.Calm.PerSecond && flows-r.Calm.Flows <= flows/newFlows && r.Calm.Moves <= flows/movedFlows
}

func (d *Desk) probesSinceLook() float32 { return float32(d.Tally.Probes - d.Rates.Calm.Probes) }

// looksInMean is for a look that is about to be made.
func (d *Desk) looksInMean() uint8 {
	if d.Rates.Passed > d.Rates.Looked {
		return calmLooks
	}
	return meanLooks
}

func (d *Desk) noteLook(seconds float32, looks uint8) {
	c := &d.Rates.Calm
	switch rate := d.probesSinceLook() / seconds; {
	case c.Flows == 0: // The first look has no count to start from.
	case c.PerSecond == 0:
		c.PerSecond = rate
	default:
		c.PerSecond += (rate - c.PerSecond) / float32(looks)
	}
	c.Probes, c.Flows, c.Moves = d.Tally.Probes, len(d.Flows), 0
}
