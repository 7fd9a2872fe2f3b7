package archive

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

func TestGatherSumsEachKeyOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var additions []*tier.Addition
	want := map[series.Key]series.Cell{}
	for range 20 {
		var block series.Block
		for range 2000 {
			// Keys are starts of each other, end in zeros, and lie on both sides of what a mark holds.
			key := make([]byte, 1+random.IntN(headBytes+5))
			key[0] = byte(series.Site)
			for i := 1; i < len(key); i++ {
				key[i] = byte(random.IntN(12) / 10 * (254 + random.IntN(2)))
			}
			cell := series.Cell{Sent: 1 + random.Uint64N(1000), Added: random.Int64N(100) - 50}
			block.Add(series.SlotOf(epoch.Add(time.Duration(random.IntN(5))*time.Minute), true), series.Key(key), &cell)
			cell.Add(want[series.Key(key)])
			want[series.Key(key)] = cell
		}
		additions = append(additions, &tier.Addition{Series: block.End()})
	}
	all, unread := gather(additions, nil)
	must(0, unread)
	got := all[hours.at(epoch)].joined()
	keys := slices.Sorted(maps.Keys(want))
	if len(got) != len(keys) {
		t.Fatalf("%d rows for %d keys", len(got), len(keys))
	}
	for i, key := range keys {
		if got[i] != (series.Row{Key: key, Cell: want[key]}) {
			t.Fatalf("row %d is %+v, and should be %q with %+v", i, got[i], key, want[key])
		}
	}
}

func TestAPacedWriteTakesAFifthOfACoreUntilItIsAwaited(t *testing.T) {
	for urgent, want := range map[bool]time.Duration{false: time.Second, true: 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			pace := &pacer{urgent: func() bool { return urgent }, woke: began}
			for range 200 {
				time.Sleep(time.Millisecond)
				pace.breathe()
			}
			if took := time.Since(began); took != want {
				t.Errorf("200 ms of work took %v, when urgent is %v", took, urgent)
			}
		})
	}
}
