package tally

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// crowd returns so many flows of one tally.
func crowd(flows int) []fork {
	all := []fork{newFork()}
	m := all[0].m
	m.Retrace(func() {
		for i := 1; i < flows; i++ {
			dst := netip.AddrFrom4([4]byte{11, byte(i >> 16), byte(i >> 8), byte(i)})
			def := &evidence.FlowDef{Agent: "a", Site: "s", Flow: evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: dst}}
			all = append(all, fork{all[0].Tally, m.DefineRecorded(def)})
		}
	})
	return all
}

func TestJournalsShareTheirRoomAndLoseNoProbe(t *testing.T) {
	const flows, seconds, moved, movedAt = 100_000, 40, 1000, 20
	all := crowd(flows)
	f := all[0]
	for _, one := range all[:moved] {
		one.trace(0, 1)
	}
	for at := 1; at <= seconds; at++ {
		for _, one := range all {
			one.probe(at, 1)
		}
		f.Cut(second(at))
	}
	room := 0
	for i := range f.Journals {
		room += cap(f.Journals[i].Shares)
	}
	if f.Journaled != flows || room > allJournaled {
		t.Errorf("%d journals have room for %d shares", f.Journaled, room)
	}
	for _, one := range all[:moved] {
		one.trace(movedAt, 2)
	}
	f.Cut(second(seconds + 1))
	before, after := f.into(1).Sent, f.into(2).Sent
	if before > moved*(movedAt-1) || after > moved*(seconds-movedAt+1) || before+after+f.Unplaced != moved*seconds || f.Unplaced > moved*seconds/4 {
		t.Errorf("the branches show %d and %d probes, and %d are unplaced", before, after, f.Unplaced)
	}
}

func TestTheRunningCountOfUnplacedProbesMatchesAScan(t *testing.T) {
	random, all, most := rand.New(rand.NewPCG(1, 2)), crowd(40), uint64(0)
	f := all[0]
	for at := 1; at < 3*3600; at += 1 + random.IntN(20) {
		// Flows fall out of use, and their links leave the map.
		for range 4 {
			one := all[random.IntN(len(all)-at*len(all)/(3*3600))]
			if f.m.Flows[one.flow].Agent == 0 {
				continue
			}
			one.probe(at, uint32(random.IntN(3)))
			if random.IntN(4) == 0 {
				one.traceWithHoles(at-random.IntN(5), random)
			}
		}
		f.Cut(second(at))
		f.m.Prune()
		got, want := f.CountUnplaced(), f.Unplaced
		for id := range topo.FlowID(len(f.Flows)) {
			if path := &f.m.Flows[id].Path; path.Restless || slices.ContainsFunc(path.Links(), f.skipsByScan) {
				want += f.Flows[id].owedUnplaced()
			}
		}
		if got != want {
			t.Fatalf("at %d s it counts %d, and a scan %d", at, got, want)
		}
		most = max(most, got-f.Unplaced)
	}
	if most == 0 {
		t.Error("no flow ever owed on a vague path")
	}
}

func (f fork) skipsByScan(id topo.LinkID) bool {
	l := f.m.Links[id]
	return slices.ContainsFunc(f.m.Links, func(other topo.Link) bool { return other.Far == l.Far && other.Hidden < l.Hidden })
}

func (f fork) traceWithHoles(at int, random *rand.Rand) {
	trace := &evidence.Trace{Reached: true}
	for ttl := range byte(5) {
		hop := evidence.Hop{TTL: ttl + 1, Addr: branch(20*ttl + byte(random.IntN(12))), RTT: time.Millisecond, ReplyTTL: 60}
		if ttl < 4 && random.IntN(3) == 0 {
			hop = evidence.Hop{TTL: ttl + 1}
		}
		trace.Hops = append(trace.Hops, hop)
	}
	f.AddTrace(f.flow, trace, second(at))
}
