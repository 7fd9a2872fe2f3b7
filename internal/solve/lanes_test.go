package solve

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
)

func TestALaneKeepsTheLastRateOfEachShard(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var m laneMap
	want := make([][]laneRate, 5)
	for gap := range want {
		m.add(seam.Step{Near: netip.IPv6Loopback(), Gap: uint8(gap)})
	}
	for range 2000 {
		i, r := random.IntN(len(want)), laneRate{Shard: random.Int32N(4), Rate: random.Int64N(3)}
		l := &m.lanes[1+i]
		m.replaceRate(l, r)
		want[i] = slices.DeleteFunc(append(slices.DeleteFunc(want[i], func(o laneRate) bool { return o.Shard == r.Shard }), r), func(o laneRate) bool { return o.Rate == 0 })
		var got []laneRate
		var sum int64
		for r := range m.ratesOf(l) {
			got, sum = append(got, laneRate{Shard: r.Shard, Rate: r.Rate}), sum+r.Rate
		}
		if !slices.Equal(got, want[i]) || l.rate != sum {
			t.Fatalf("it has %v and %d in all, want %v", got, l.rate, want[i])
		}
	}
	if most := 2 + 4*len(want); len(m.rates) > most {
		t.Errorf("it holds %d rates, and needs at most %d", len(m.rates), most)
	}
}

func TestLoadsAddUpInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var ls loads
	lanes := []*lane{{}, {load: ls.newRow()}, {load: ls.newRow()}}
	want, now := map[int64]float64{}, int64(1000)
	for range 2000 {
		now += random.Int64N(3) + loadSlots*int64(oneIf(random.IntN(100) == 0))
		at, sent := now-random.Int64N(loadSlots+8), random.Uint32N(100)
		ls.add(lanes[1+random.IntN(2)].load, at, sent)
		want[at] += float64(sent) / slotLength.Seconds()
		first := now - loadSlots + 1
		for i, got := range ls.extra(lanes, first, loadSlots) {
			if got != want[first+int64(i)] {
				t.Fatalf("slot %d has %v, want %v", first+int64(i), got, want[first+int64(i)])
			}
		}
	}
	ls.add(1, now, math.MaxUint32)
	if got := ls.extra(lanes[:2], now, 1)[0]; got != math.MaxUint16/slotLength.Seconds() {
		t.Errorf("a flood reads as %v a second", got)
	}
}

func TestAMeterKeepsTheLatestHitOfTheLastFlows(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	var m meter
	var want []seam.Harm
	for range 500 {
		w := weighing{meter: &m}
		for range random.IntN(1 << random.IntN(7)) {
			id := seam.FlowID(random.IntN(2 * keptWitnesses))
			b := &blow{Harm: seam.Harm{Flow: &seam.Flow{ID: id}}, id: id}
			w.telling = append(w.telling, b)
			want = append(slices.DeleteFunc(want, func(h seam.Harm) bool { return h.Flow.ID == id }), b.Harm)
			want = want[max(0, len(want)-keptWitnesses):]
		}
		w.keepWitnesses()
		if !slices.Equal(m.Witnesses, want) {
			t.Fatalf("it has %v, want %v", m.Witnesses, want)
		}
		if random.IntN(20) == 0 {
			m.Witnesses, want = nil, nil
		}
	}
}
