package server

import (
	"hash/maphash"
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
	keys  hashes
	since clock.Time
	// logged is scratch space for follow.
	logged evidence.Batch
	// imports holds when their allowance is whole again, since the log trails this node's own charges.
	imports struct {
		sync.Mutex
		whole clock.Time
	}
}

// usualHashes is enough for most batches, whose hashes then need no memory of their own.
const usualHashes = 256

// news returns what is new in a batch, as keys and what they now stand for.
// A ref that is given to another flow is new each time, as it is to the map.
func (s *seen) news(b *evidence.Batch) (news []hashPair, growth state.Growth) {
	all := appendLinks(appendFlows(make([]hashPair, 0, usualHashes), b), b)
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.keys.warm(all)
	var fresh map[uint64]uint64
	for i, p := range all {
		old, known := fresh[p.key]
		if !known {
			old, known = s.keys.get(p.key)
		}
		if known && old == p.value {
			continue
		}
		if fresh == nil {
			fresh = map[uint64]uint64{}
		}
		fresh[p.key] = p.value
		news = append(news, p)
		if i < len(b.Flows) {
			growth.Flows++
		} else {
			growth.Links++
		}
	}
	return news, growth
}

// appendFlows gives each live flow's ref a key, which stands for the flow. A recorded flow is its own key.
func appendFlows(pairs []hashPair, b *evidence.Batch) []hashPair {
	for _, def := range b.Flows {
		if b.Recorded {
			def.Ref = 0
			pairs = append(pairs, hashPair{key: maphash.Comparable(seenSeed, def)})
			continue
		}
		id := b.ID
		id.Seq = uint64(def.Ref)
		pairs = append(pairs, hashPair{maphash.Comparable(seenSeed, id), maphash.Comparable(seenSeed, def.Flow)})
	}
	return pairs
}

func appendLinks(pairs []hashPair, b *evidence.Batch) []hashPair {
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
				pairs = append(pairs, hashPair{key: maphash.Comparable(seenSeed, step{last.Addr.As16(), hop.Addr.As16(), hop.TTL - last.TTL})})
				last = hop
			}
		}
	}
	for i := range b.Asks {
		pairs = append(pairs, hashPair{key: maphash.Comparable(seenSeed, step{far: b.Asks[i].Addr.As16()})})
	}
	return pairs
}

// noFlow is what a forgotten ref stands for.
const noFlow = 0

// follow is given the log's work in order, and forgets the refs that now stand for other flows, whichever node took the batch.
func (s *seen) follow(w *state.Work) {
	b := &s.logged
	if w.From.Agent == "" || evidence.DecodeFlows(w.Batch, b) != nil || len(b.Flows) == 0 {
		return
	}
	flows := appendFlows(make([]hashPair, 0, usualHashes), b)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys.warm(flows)
	for _, p := range flows {
		if old, known := s.keys.get(p.key); known && old != p.value {
			s.keys.set(hashPair{p.key, noFlow})
		}
	}
}

// add takes the news of a batch that was counted.
func (s *seen) add(news []hashPair, now clock.Time) {
	if len(news) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.since) > seenFor {
		s.keys, s.since = hashes{}, now
	}
	for _, p := range news {
		s.keys.set(p)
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
