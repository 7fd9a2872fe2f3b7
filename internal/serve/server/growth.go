package server

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// seenFor is as long as the map keeps an unused link. All is then new again, so
// an agent can keep no more on the map than its allowance pays for in that time.
const seenFor = time.Hour

var seenSeed = maphash.MakeSeed()

// seen holds hashes of the flows, links and addresses in the batches that this node has
// taken. Only the rest count against an agent's allowances, so that a repeat is free.
type seen struct {
	mu    sync.RWMutex
	keys  map[uint64]uint64
	since clock.Time
	// logged is scratch space for follow.
	logged evidence.Batch
	// imports holds when their allowance is whole again, since the log trails this node's own charges.
	imports struct {
		sync.Mutex
		whole clock.Time
	}
}

// news returns what is new in a batch, as keys that are each followed by what they now stand for.
// A ref that is given to another flow is new each time, as it is to the map.
func (s *seen) news(b *evidence.Batch) (news []uint64, growth state.Growth) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var fresh map[uint64]uint64
	note := func(key, value uint64, count *int) {
		old, known := fresh[key]
		if !known {
			old, known = s.keys[key]
		}
		if known && old == value {
			return
		} else if fresh == nil {
			fresh = map[uint64]uint64{}
		}
		fresh[key], news, *count = value, append(news, key, value), *count+1
	}
	for _, def := range b.Flows {
		if b.Recorded {
			def.Ref = 0
			note(maphash.Comparable(seenSeed, def), 0, &growth.Flows)
		} else {
			key, value := hashFlow(b.ID, &def)
			note(key, value, &growth.Flows)
		}
	}
	type step struct {
		near, far [16]byte
		length    uint8
	}
	for i := range b.Traces {
		hops := b.Traces[i].Hops
		if b.Traces[i].Reached {
			hops = hops[:len(hops)-1]
		}
		var last evidence.Hop
		for _, hop := range hops {
			if hop.Addr.IsValid() {
				note(maphash.Comparable(seenSeed, step{last.Addr.As16(), hop.Addr.As16(), hop.TTL - last.TTL}), 0, &growth.Links)
				last = hop
			}
		}
	}
	for i := range b.Asks {
		note(maphash.Comparable(seenSeed, step{far: b.Asks[i].Addr.As16()}), 0, &growth.Links)
	}
	return news, growth
}

// hashFlow returns the key of a live flow's ref, and what that stands for.
func hashFlow(id evidence.BatchID, def *evidence.FlowDef) (key, value uint64) {
	id.Seq = uint64(def.Ref)
	return maphash.Comparable(seenSeed, id), maphash.Comparable(seenSeed, def.Flow)
}

// follow is given the log's work in order, and forgets the refs that now stand for other flows, whichever node took the batch.
func (s *seen) follow(w *state.Work) {
	b := &s.logged
	if w.From.Agent == "" || evidence.DecodeFlows(w.Batch, b) != nil || len(b.Flows) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range b.Flows {
		if key, value := hashFlow(b.ID, &b.Flows[i]); s.keys[key] != value {
			delete(s.keys, key)
		}
	}
}

// add takes the news of a batch that was counted.
func (s *seen) add(news []uint64, now clock.Time) {
	if len(news) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.since) > seenFor {
		s.keys, s.since = map[uint64]uint64{}, now
	}
	for pair := range slices.Chunk(news, 2) {
		s.keys[pair[0]] = pair[1]
	}
}

// chargeImport holds what is new in a chunk against the allowance of imports.
func (n *Node) chargeImport(b *evidence.Batch, now clock.Time) (err error) {
	i := &n.seen.imports
	i.Lock()
	defer i.Unlock()
	news, growth := n.seen.news(b)
	if len(news) == 0 {
		return nil
	}
	n.inspect(func(s *state.State) { i.whole, err = s.ChargeImport(i.whole, now, growth) })
	if err != nil {
		n.metrics.pastLimit.Inc()
		return err
	}
	n.seen.add(news, clock.Now())
	_ = n.ledger.Propose(state.ImportChargeEntry(i.whole)) // This node remembers it, and the next covers it.
	return nil
}
