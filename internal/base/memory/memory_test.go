package memory

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"hopscope/internal/base/flat"
)

func TestOnlyALargeHeapGetsMoreRoomForGarbage(t *testing.T) {
	for liveMiB, want := range map[int64]int{0: 100, 200: 100, 500: 50, 1024: 40, 1536: 40, 1750: 70, 2000: 100, 8000: 100} {
		if got := garbagePercent(liveMiB << 20); got != want {
			t.Errorf("%d MiB live: got %d%%, want %d%%", liveMiB, got, want)
		}
	}
}

func TestGarbageStaysWithinTheLimitAndAlwaysHasRoom(t *testing.T) {
	const limit, step = 8 << 30, 128 << 20
	var got int64
	for heap := int64(0); heap < 2*limit; heap += step {
		for outside := int64(0); outside < 2*limit; outside += step {
			use := Use{Heap: heap, Runtime: heap / 20, Outside: outside}
			got = runtimeLimit(limit, got, use)
			if room := got - use.Heap - use.Runtime; room < max(heap/leastRoomParts, leastRoom) {
				t.Fatalf("%+v leaves the collector %d bytes", use, room)
			}
			if use.Kept() <= limit*85/100 && got+outside > limit {
				t.Fatalf("%+v may grow to %d bytes", use, got+outside)
			}
		}
	}
}

func TestWobblingUseSeldomStopsTheWorld(t *testing.T) {
	present, changes := int64(math.MaxInt64), 0
	for i := range int64(1000) {
		next := runtimeLimit(8<<30, present, Use{Heap: 3 << 30, Outside: 1<<30 + i%2*200<<20})
		if next != present {
			changes++
		}
		present = next
	}
	if changes > 2 {
		t.Errorf("the runtime's limit changed %d times", changes)
	}
}

func TestSizesAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]Size{
		"6GiB": 6 << 30, "1.5 gib": 3 << 29, "512Mi": 512 << 20, "1500MB": 1500e6, "4G": 4e9, "1073741824": 1 << 30,
		"8": 0, "0": 0, "": 0, "-1GiB": 0, "lots": 0, "80%": 0, "9EiB": 0,
	} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want > 0) {
			t.Errorf("%q gave %d, %v", text, got, err)
		}
	}
}

func TestMappedTablesComeOutOfTheRuntimesLimit(t *testing.T) {
	const limit, table = 512 << 20, 128 << 20
	b := New(limit)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		b.Run(ctx, true)
	}()
	await := func(what string, holds func() bool) {
		for began := time.Now(); !holds(); time.Sleep(measureEvery) {
			if runtime.GC(); time.Since(began) > time.Minute {
				t.Fatalf("waited for %s, with %+v", what, b.Use())
			}
		}
	}
	space := new(flat.Space)
	entries := flat.Grow[int64](space, nil, table/8)
	await("the table to count", func() bool {
		return b.Share() >= 0.25 && debug.SetMemoryLimit(-1) <= limit-flat.Mapped()
	})
	runtime.KeepAlive(entries)
	runtime.KeepAlive(space)
	await("the table to go", func() bool { return b.Share() < 0.25 })
	stop()
	<-done
	if got := debug.SetMemoryLimit(-1); got != math.MaxInt64 {
		t.Errorf("the runtime's limit was left at %d", got)
	}
}
