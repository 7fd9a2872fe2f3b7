package tally

import (
	"cmp"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// Delay follows a flow's round trips, in milliseconds. It learns the usual one
// only from replies that are not slow, so a fault never becomes normal by itself.
type Delay struct {
	Usual, Spread float32
	// Anchor is the least that Usual has been since it was learnt, and Floor since the path was.
	// They keep small changes from adding up unseen.
	Anchor, Floor float32
	// Excess is how late the replies of the slow run are, and SlowSince the second in which it began.
	Excess    float32
	SlowSince uint32
	// Samples counts up to settled, and Run the replies of a slow (above 0) or fast run.
	Samples uint8
	Run     int8
	// Above counts the replies in a row that were leastCreepMs later than Anchor, up to creepRun.
	Above uint8
	// Wavered is set if the last reply of a slow run was timely.
	Wavered bool
	// Unsure is set if the flow may have moved, and no timely reply has come since.
	Unsure bool
}

const (
	// minSlowMs is the least excess that counts as slow.
	minSlowMs = 4
	// SteadyRun slow replies in a row are more than chance, and shiftRun are worth a look.
	SteadyRun = 5
	shiftRun  = 2
	settled   = 3
	// acceptAfter is how long a detour must last to be the new normal.
	acceptAfter = 100
	// Usual has crept if it is leastCreepMs over Anchor, and so were creepRun replies in a row.
	leastCreepMs, creepRun = 8, 20
)

// Known reports whether Usual is settled.
func (d *Delay) Known() bool { return d.Samples >= settled }

// Calm returns Usual, without what it may be learning from a delay that creeps up.
func (d *Delay) Calm() float32 {
	if d.Above >= SteadyRun {
		return d.Anchor
	}
	return d.Usual
}

// Timing returns the round trips of a flow, or for a reflector's flow those of the one that it answers.
func (t *Tally) Timing(id topo.FlowID) *Delay {
	if mirror := t.m.Flows[id].Mirror; mirror != 0 && t.Flows[id].Delay.Samples == 0 {
		id = mirror
	}
	return &t.Flows[id].Delay
}

// observe takes one round trip, and reports whether it was slow. A lasting delay of less than detour becomes normal.
func (d *Delay) observe(rtt float32, at Second, detour float32) (slow bool) {
	if !d.Known() {
		d.settle(rtt)
		return false
	}
	d.anchor(rtt, at)
	off, limit := rtt-d.Usual, max(minSlowMs, 3.5*d.Spread)
	switch {
	case off > limit || d.Run >= shiftRun && off > d.Excess/2:
		d.lengthen(off, at, detour)
		return true
	case d.Run >= SteadyRun && !d.Wavered:
		d.Run, d.Wavered = max(d.Run/2, shiftRun), true
		return false
	case off < -limit:
		if d.Run = min(d.Run, 0) - 1; d.Run <= -shiftRun {
			d.Usual, d.Run = rtt, 0
		}
		return false
	case d.Run > 0 && d.Run < 4*SteadyRun:
		// Slowness that passes so soon is jitter, or paths of unlike length taken at random.
		d.Spread += (d.Excess - d.Spread) / 12
	}
	d.Run, d.Unsure = 0, false
	d.Usual += off / 16
	d.Spread += (max(off, -off) - d.Spread) / 16
	return false
}

// anchor takes back what Usual has learnt from a delay that crept up, and starts a slow run.
func (d *Delay) anchor(rtt float32, at Second) {
	d.Anchor, d.Floor = min(cmp.Or(d.Anchor, d.Usual), d.Usual), min(cmp.Or(d.Floor, d.Usual), d.Usual)
	if d.Above = min(d.Above+1, creepRun); rtt-d.Anchor < leastCreepMs {
		d.Above = 0
	}
	if d.Above == creepRun && d.Usual-d.Anchor > max(leastCreepMs, 1.5*d.Spread) {
		d.Usual, d.Excess, d.Run, d.SlowSince = d.Anchor, rtt-d.Anchor, creepRun, uint32(at)
	}
}

func (d *Delay) lengthen(off float32, at Second, detour float32) {
	if d.Run <= 0 {
		d.Run, d.SlowSince = 0, uint32(at)
	}
	d.Run, d.Wavered = min(d.Run, 100)+1, false
	d.Excess += (off - d.Excess) / float32(min(d.Run, 8))
	added := d.Usual + d.Excess - d.Floor
	switch {
	case d.Run <= shiftRun || at-Second(d.SlowSince) <= acceptAfter || added >= detour:
	case added < milliseconds(seam.SlightDetour):
		*d = Delay{Floor: d.Floor}
	default:
		*d = Delay{}
	}
}

func (d *Delay) settle(rtt float32) {
	d.Samples++
	if d.Samples == 1 {
		d.Usual = rtt
	}
	off := rtt - d.Usual
	d.Usual += off / float32(d.Samples)
	d.Spread += (max(off, -off) - d.Spread) / float32(d.Samples)
}

func milliseconds(d time.Duration) float32 { return float32(d) / float32(time.Millisecond) }
