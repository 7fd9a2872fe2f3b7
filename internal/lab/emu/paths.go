package emu

import (
	"math"
	"math/bits"
	"time"
)

// A walker may remember the runs of links that its flows have taken, and then
// crosses them without reading routes or routers.
//
// A run is only a record of an ordinary walk. It stops wherever the next packet
// might go another way or meet an event. Replaying it draws the same chances,
// and the packet then waits for the rest of its convoy, so that packets
// come out with the same bytes and times, and in the same order.

const (
	// longestRun covers most paths. A longer one takes two runs.
	longestRun = 16
	// runsPerAgent is about twice what an agent uses at Kestrel load. The cache is emptied when it fills.
	runsPerAgent = 2048
)

// pathCache finds a run by the flow, the router that it starts at, and the routes.
type pathCache struct {
	// slots is open-addressed, and at most half full. Key 0 marks a free one.
	slots []runSlot
	// runs is filled in order, so that memory which is not needed is not touched.
	runs []run
}

type runSlot struct {
	key uint64
	// The run has crossed length links so far.
	index, length int32
}

// run copies what a packet needs of each link. They then lie side by side, and not all over the table of links.
type run [longestRun]hop

type hop struct {
	// arc is complemented if the router that it leaves spends no TTL.
	arc, to       int32
	loss          chance
	delay, jitter uint32
}

// CachePaths makes the walker remember the paths of so many agents' flows. It
// gives the same results, and must have every router.
func (w *Walker) CachePaths(agents int) {
	size := 1 << bits.Len(uint(max(agents, 1)*runsPerAgent-1))
	w.paths = &pathCache{slots: make([]runSlot, 2*size), runs: make([]run, 0, size)}
}

// makeRoom must not be called while packets are moving.
func (c *pathCache) makeRoom() {
	if c != nil && len(c.runs) == cap(c.runs) {
		clear(c.slots)
		c.runs = c.runs[:0]
	}
}

// slot returns the key's slot, or the free one where it belongs.
func (c *pathCache) slot(key uint64) *runSlot {
	mask := uint64(len(c.slots) - 1)
	i := key & mask
	for c.slots[i].key != key && c.slots[i].key != 0 {
		i = (i + 1) & mask
	}
	return &c.slots[i]
}

// recall finds the runs that start where the packets are, and the route entries of those that have none.
// Each short loop waits for memory once, for all of them.
func (w *Walker) recall(trips []*trip) {
	c, sum := w.paths, uint64(0)
	for _, t := range trips {
		// A run goes on only through routers that do nothing but forward.
		if t.run != nil && (t.ran == longestRun || w.net.routers[t.router].events != nil) {
			t.run = nil
		}
		if t.key = 0; c != nil && t.run == nil && t.next == none && !t.riding && !t.HasOptions() {
			t.key = mix(t.hash.fiveTuple, uint64(t.routes.era)<<32|uint64(t.router)) | 1<<63
			sum += c.slots[t.key&uint64(len(c.slots)-1)].key
		}
	}
	for _, t := range trips {
		if t.key != 0 {
			if s := c.slot(t.key); s.key != 0 {
				t.run, t.ran = s, 0
				hops, last := &c.runs[s.index], s.length-1
				sum += uint64(hops[0].arc + hops[last/4].arc + hops[last/2].arc + hops[last*3/4].arc + int32(hops[last].jitter))
				continue
			}
		}
		t.entry = t.routes.entry(t.router)
	}
	w.warmth += sum
}

// record adds the link that a packet is about to cross to its run, or ends the run.
// fixed says that every packet of the flow would choose that link.
func (w *Walker) record(t *trip, fixed bool) {
	c, a := w.paths, &w.net.arcs[t.next]
	if !fixed || a.events != nil || max(a.delay, a.jitter) > math.MaxUint32 {
		t.run = nil
		return
	}
	if t.run == nil {
		if t.key == 0 || len(c.runs) == cap(c.runs) {
			return
		}
		if t.run, t.ran = c.slot(t.key), 0; t.run.key == 0 {
			*t.run = runSlot{key: t.key, index: int32(len(c.runs))}
			c.runs = c.runs[:len(c.runs)+1]
		}
	}
	// Another packet of the flow may be ahead.
	if t.ran == t.run.length {
		arc := t.next
		if w.net.routers[t.router].tunnel {
			arc = ^arc
		}
		c.runs[t.run.index][t.ran] = hop{arc, a.to, a.loss, uint32(a.delay), uint32(a.jitter)}
		t.run.length++
	}
	t.ran++
}

// replay takes a packet that has left a run's first router along it, and reports whether it was not lost.
// It stops at a router where the TTL might run out.
func (w *Walker) replay(t *trip) bool {
	hops, at, d, ttl, n := w.paths.runs[t.run.index][:t.run.length], t.at, t.dice, t.ttl, 0
	for ; n < len(hops); n++ {
		h := &hops[n]
		if n > 0 && h.arc >= 0 {
			if ttl <= 1 {
				break
			}
			ttl--
		}
		random := d.roll()
		if h.loss.hits(random) {
			return false
		}
		at += time.Duration(uint64(h.delay) + below(random<<32, uint64(h.jitter)))
	}
	last := &hops[n-1]
	t.at, t.dice, t.ttl, t.ran, t.round = at, d, ttl, int32(n), t.round+int32(n-1)
	t.router, t.arc, t.agent, t.own = last.to, max(last.arc, ^last.arc), none, false
	return true
}
