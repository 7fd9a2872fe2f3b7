package server

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestHashesActAsAMap(t *testing.T) {
	dice, want := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	keys := []uint64{0}
	var h hashes
	for range 100_000 {
		keys = append(keys, dice.Uint64())
		key := keys[dice.IntN(len(keys))]
		h.warm([]hashPair{{key: key}})
		old, had := want[key]
		if got, known := h.get(key); got != old || known != had {
			t.Fatalf("%x gives %d, %v in place of %d, %v", key, got, known, old, had)
		}
		want[key] = dice.Uint64N(3)
		h.set(hashPair{key, want[key]})
	}
}

// BenchmarkSeen takes batches of 10 flows and their traces, which a node that knows a million flows has seen before.
func BenchmarkSeen(b *testing.B) {
	dice := rand.New(rand.NewPCG(1, 2))
	addr := func() netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(dice.IntN(4)), byte(dice.Uint32())}) }
	var s seen
	encoded := make([][]byte, 100_000)
	for i := range encoded {
		batch := &evidence.Batch{ID: evidence.BatchID{Agent: "a", Incarnation: uint64(1 + i), Seq: 1}}
		for ref := range evidence.Ref(10) {
			batch.Flows = append(batch.Flows, evidence.FlowDef{Ref: ref, Agent: "a", Site: "s", Flow: evidence.Flow{Src: addr(), Dst: addr(), Proto: evidence.UDP}})
			trace := evidence.Trace{Flow: ref, Time: clock.Now()}
			for ttl := range uint8(12) {
				trace.Hops = append(trace.Hops, evidence.Hop{TTL: 1 + ttl, Addr: addr()})
			}
			batch.Traces = append(batch.Traces, trace)
		}
		news, _ := s.news(batch)
		s.add(news, clock.Now())
		encoded[i] = evidence.Append(nil, batch)
	}
	var batch evidence.Batch
	for i := 0; b.Loop(); i++ {
		data := encoded[i%len(encoded)]
		must(0, evidence.Decode(data, &batch))
		s.news(&batch)
		s.follow(&state.Work{Batch: data, From: batch.ID})
	}
}
