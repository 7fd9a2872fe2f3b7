package shard

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// An agent's batches are held back by outages and retries, while its flow moves between three branches.
// No branch may show more than crossed it, and what they lack must be counted as unplaced.
func TestALiveAgentsProbesAreOnTheirPathsOrUnplaced(t *testing.T) {
	var all, unplaced uint64
	for seed := range uint64(150) {
		a, random := newAbsence(t), rand.New(rand.NewPCG(seed, 2))
		sent := sendInDisorder(a, random)
		var short uint64
		counts, gateway := a.tally.CountLinks(), a.topo.FindAddr(a.first.Traces[0].Hops[0].Addr)
		for branch, want := range sent {
			got := counts[a.topo.FindLink(gateway, a.topo.FindAddr(branch), 0)].Sent
			if short, all = short+want-got, all+want; got > want {
				t.Fatalf("seed %d: %v shows %d, but had %d", seed, branch, got, want)
			}
		}
		if unplaced += short; short != a.tally.Unplaced {
			t.Fatalf("seed %d: the branches lack %d probes, and %d are unplaced", seed, short, a.tally.Unplaced)
		}
	}
	if t.Logf("%d of %d probes are unplaced", unplaced, all); unplaced > all/200 {
		t.Fail()
	}
}

// sendInDisorder returns the probes that took each branch.
func sendInDisorder(a *absence, random *rand.Rand) map[netip.Addr]uint64 {
	const length, tick = 600, 500 * time.Millisecond
	moves := []int{1 + random.IntN(length), 1 + random.IntN(length), 1 + random.IntN(length)}
	outage, away, wait, pace := moves[0]-random.IntN(20), 1+random.IntN(120), random.IntN(300), 1+random.IntN(20)
	sent, hops := map[netip.Addr]uint64{}, a.first.Traces[0].Hops
	var backlog, retried []func()
	for seq := 1; seq <= length || len(backlog)+len(retried) > 0; seq++ {
		var b evidence.Batch
		if slices.Contains(moves, seq) {
			hops = slices.Clone(hops)
			hops[1].Addr = netip.AddrFrom4([4]byte{100, 64, 1 + (hops[1].Addr.As4()[2]+byte(random.IntN(2)))%3, 1})
			b.Traces = []evidence.Trace{{Time: a.now.Add(tick / 4), Hops: hops, Reached: true}}
		}
		if n := uint32(random.IntN(4)); n > 0 {
			b.Probes = []evidence.Probes{{Time: a.now.Add(tick / 2), Sent: n, RTTs: []time.Duration{time.Millisecond}}}
			sent[hops[1].Addr] += uint64(n)
		}
		send, due := func() { a.send(uint64(seq), b) }, retried
		switch retried = nil; {
		case seq >= outage && seq < outage+away:
			backlog = append(backlog, send)
		case seq <= length && random.IntN(20) == 0:
			retried = append(retried, send)
		default:
			send()
		}
		if n := min(pace, len(backlog)); seq >= outage+away+wait {
			due, backlog = append(due, backlog[:n]...), backlog[n:]
		}
		for _, send := range due {
			send()
		}
		if a.wait(tick, tick, func() {}); random.IntN(400) == 0 {
			a.restore()
		}
	}
	return sent
}
