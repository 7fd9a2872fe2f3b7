package emu

import (
	"sync"
	"time"

	"hopscope/internal/lab/scenario"
)

const (
	// policerSpread is the lab's step. Real agents' packets are spread over it, where the lab's leave together.
	policerSpread = 25 * time.Millisecond
	// policerLag is how much later than its launch a packet may be shown: a reflected one by a step, and as much again for each bucket before.
	policerLag = 3 * policerSpread
)

// policer is a link's bucket. When it is full, every sender must lose the same share, as on a real link.
//
// A plain bucket would not give that. Packets are shown to it ahead of their time, so far senders would
// take all tokens before near ones asked. So it goes by the newest launch that it has seen, and draws each packet's lead on that.
type policer struct {
	mu     sync.Mutex
	bucket *bucket
	newest time.Duration
	dice   dice
}

// newPolicer returns nil, which is no limit, for a rate of 0.
func newPolicer(rate float64) *policer {
	if rate == 0 {
		return nil
	}
	return &policer{bucket: newBucket(rate, scenario.DefaultBurst)}
}

// grants judges a packet that was launched at the given time.
func (p *policer) grants(launched time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.newest = max(p.newest, launched)
	return p.bucket.take(min(p.newest, launched+policerLag)+time.Duration(below(p.dice.roll(), uint64(policerSpread)))) != none
}

// passes is grants for any trip. A Probe is judged at its own time, since those come in no order of time.
func (p *policer) passes(t *trip) bool {
	if t.probe == nil {
		return p.grants(t.launched)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bucket.take(t.at) != none
}

// police reports whether a packet passes its next link's policer now.
func (w *Walker) police(t *trip, p *policer) bool {
	switch {
	case t.policed:
		t.policed = false
	case p == nil || !t.isProbe():
	case w.part != nil:
		w.request(question{trip: t, policer: p}, policerBucket, t.next, t.launched)
		return false
	case w.holding:
		kept := w.copyOf(t)
		kept.policed = true
		// They take their turns in the order of their dice alone.
		w.hold(question{trip: kept, policer: p}, 0)
		return false
	default:
		return p.passes(t)
	}
	return true
}
