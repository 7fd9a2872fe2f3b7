package panel

import (
	"time"

	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// A full policer drops traces too, so most flows across it have holes there, and no cap on its place finds them.
// They are known by their loss instead: a flow that has never been well, and loses much, is probed less.

const (
	// A flow is well once it has lost no more than one of wellAfter probes.
	wellAfter = 16
	// It backs off if it has lost heavyLoss of its probes in backoffEvery, which outlasts a round of plans.
	heavyLoss, backoffEvery = 0.25, 12 * time.Second
	// It keeps backoffShare of what got through, and at least leastBackoff probes a second, for backoffFor.
	backoffShare, leastBackoff, backoffFor = 0.5, 0.05, 30 * time.Minute
)

func (d *Desk) backOff(id topo.FlowID) {
	f, now := &d.Flows[id], d.Tally.Now
	if f.Backoff > 0 && now.Sub(f.BackedOff) > backoffFor {
		f.Backoff = 0
	}
	allSent, allLost := d.Tally.Flows[id].Worked()
	f.Well = f.Well || allSent >= wellAfter && allLost*wellAfter <= allSent
	if f.Well || allLost < 3 || f.Planned <= leastBackoff || now.Sub(f.BackedOff) < backoffEvery {
		return
	}
	if sent, lost := d.counted(id, backoffEvery, 0); lost >= 2 && lost >= heavyLoss*sent {
		f.Backoff, f.BackedOff = max(leastBackoff, backoffShare*f.Planned*(sent-lost+1)/(sent+1)), now
	}
}

// choked is as in seam.Flow.
func (d *Desk) choked(id topo.FlowID) bool {
	sent, lost := d.Tally.Flows[id].Worked()
	return !d.Flows[id].Well && lost >= 3 && float32(lost) >= heavyLoss*float32(sent)
}

// counted sums a flow's end-to-end probes between two ages.
func (d *Desk) counted(id topo.FlowID, from, to time.Duration) (sent, lost float32) {
	line := d.Tally.Timeline()
	bin := func(ago time.Duration) int { return line.Bin(tally.SecondOf(d.Tally.Now.Add(-ago))) }
	for i, end := bin(from), bin(to); i < end; i++ {
		c := line.Cell(&d.Tally.Flows[id], i)
		sent, lost = sent+float32(c.Sent), lost+float32(c.Lost)
	}
	return max(sent, 1), lost
}
