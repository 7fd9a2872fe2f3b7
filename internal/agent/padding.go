package agent

import (
	"slices"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Bit errors and MTU holes spare small packets, so some flows are padded. These always hold:
//
//   - Only TCP is padded. Its replies stay small, so harm to padded flows alone lies on their way out.
//   - Only probes that become results are padded. No router hashes a length, so a small trace shows the path, even across a hole.
//   - A flow starts padded only on a path that has carried padding. Whatever has always dropped it is no fault, until flows that worked move there.

// padding is a flow's part in that.
type padding struct {
	// wanted is the size that a new flow is to have, if its path carries that.
	wanted uint16
	pathMTU
	odd  oddAnswer
	stop padStop
	// carriedOn is the path that the flow had when a padded probe last arrived.
	carriedOn graph.Path
	// proving is set while its first trace waits for one to arrive. It has sent tries of them, the last at triedAt.
	proving bool
	tries   uint8
	triedAt clock.Time
}

// proofTries leaves 3 flows in 100 small on a path that loses 30% of large packets.
const proofTries = 3

// hearPadded takes the reply to any probe of f.
func (c *Core) hearPadded(f *flow, asked *probe, r *reply) {
	if p := &f.padding; asked.padded != 0 && r.arrived && asked.sent >= f.movedAt {
		if asked.sent >= p.warnedAt && asked.length() >= int(min(f.size(), MaxFullSize)) {
			p.mtu, p.tooLong, p.grewAt = 0, false, 0
		}
		if p.carriedOn = f.path; p.proving && f.job != nil {
			p.carriedOn = c.path(f.job)
			c.tracer.rosterOf(f.job).Set(f.job.slot, 0)
		}
	}
}

// trace advances j, and reports whether it is ready to finish.
func (c *Core) trace(j *job) bool {
	p := &j.flow.padding
	if !p.proving {
		if done := j.urgent && c.rush(j) || !j.urgent && c.step(j); !done || !c.needsProof(j) {
			return done
		}
	}
	p.proving = !c.prove(j)
	return !p.proving
}

// needsProof pads the flow that j has traced, if that is new and is to be large. It reports whether its path must first carry padding.
func (c *Core) needsProof(j *job) bool {
	f, p := j.flow, &j.flow.padding
	if c.surveying || !f.mayBePadded() {
		return false
	}
	switch {
	case j.kind == sibling && p.wanted != 0 && f.dead() && carried(c.path(j)):
		f.key.Size = p.wanted // Its pattern is dead, and it may well die too.
		return false
	case j.end == 0:
	case j.kind == sibling:
		f.key.Size = p.wanted
	case (j.kind == first || j.kind == spare) && !f.isExtra() && c.picksLarge(c.path(j)):
		f.key.Size = uint16(c.cfg.Kinds.FullSize)
	}
	return f.key.Size != 0
}

func (f *flow) mayBePadded() bool {
	return f.key.Size == 0 && f.key.Proto == evidence.TCP && f.target.role == watched
}

// picksLarge decides whether a new flow on path is to be padded. Links that no padded flow crosses come first.
// A few others are picked at random, for the links that share an address. See journal/which-flows-are-large.md.
func (c *Core) picksLarge(path graph.Path) bool {
	// An agent's first flows all cross new links, so they may run ahead of the share.
	const atRandom, ahead = 0.45, 64
	share := c.cfg.Kinds.FullShare
	if float64(c.extras.padded) >= share*float64(c.flows.probed+ahead) {
		return false
	}
	picked := c.rng.Float64() < atRandom*share
	for _, far := range path.Links {
		picked = picked || !far.End && !far.Carried
	}
	if picked {
		c.extras.padded++
	}
	return picked
}

// prove sends j's flow padded probes until one is answered, and reports whether that is settled. If none is, the flow stays small.
func (c *Core) prove(j *job) bool {
	f, p := j.flow, &j.flow.padding
	wait := c.patience(j) - c.now.Sub(p.triedAt)
	switch {
	case p.carriedOn != nil:
		noteCarried(p.carriedOn)
		return true
	case wait > 0:
	case p.tries == proofTries:
		f.key.Size = 0
		return true
	default:
		if g := (gate{own: c.targetToll(f.target, f.target.host, tracePriority)}); g.wait(c.now) == 0 {
			if g.charge(c.now); !j.urgent {
				c.spendOnMapping()
			}
			p.tries, p.triedAt = p.tries+1, c.now
			c.launch(f, 0, sounding)
		}
	}
	c.sleep(j, max(0, wait))
	return false
}

func noteCarried(path graph.Path) {
	for near, far := range path.Links {
		far.Carried = true
		if e := near.Edge(far); e != nil {
			e.Carried = true
		}
	}
}

// carried reports whether path reaches its destination by links that have all carried padded probes.
func carried(path graph.Path) bool {
	for near, far := range path.Links {
		if e := near.Edge(far); e == nil || !e.Carried {
			return false
		}
	}
	return path.Reached()
}

// pad lengthens the probe in the buffer if it is one that must be like its flow's traffic, and returns the bytes added.
func (c *Core) pad(f *flow, why purpose) uint16 {
	if f.key.Size == 0 || f.key.Proto != evidence.TCP || why != endToEnd && why != check && why != sounding {
		return 0
	}
	short := len(c.buf)
	c.buf = packet.PadSegment(c.buf, int(c.padLength(f)))
	added := uint16(len(c.buf) - short)
	if added != 0 && !slices.Contains(c.paddings, added) {
		const most = 16
		c.paddings = append(c.paddings[max(0, len(c.paddings)-most+1):], added)
	}
	return added
}

// unpad gives a TCP reply the acknowledgement that it would bear, had its probe not been padded.
// A reset counts the padding in. Of listeners, only some do.
func (c *Core) unpad(h *hostReply) {
	acknowledges := func(added uint16) bool {
		seq := h.ack - 1 - uint32(added)
		p := c.inflight.find(uint16(seq), func(f *flow) bool { return c.isOwnSYN(h.flow.Mirror(), seq, &f.key) })
		return p != nil && p.fate != answered && (p.padded == added || added == 0 && h.tcpFlags&packet.SYN != 0)
	}
	if h.flow.Proto != evidence.TCP || len(c.paddings) == 0 || acknowledges(0) {
		return
	}
	if i := slices.IndexFunc(c.paddings, acknowledges); i >= 0 {
		h.ack -= uint32(c.paddings[i])
		h.id = uint16(h.ack - 1)
	}
}
