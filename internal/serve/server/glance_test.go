package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/engine"
)

func TestReadersShareAGlanceUntilItIsTooOld(t *testing.T) {
	m := startCluster(t, 1, Config{})[0]
	var view *View
	var looks atomic.Int32
	read := func() error {
		_, _, err := glance(t.Context(), view, "key", func(engine.Lookup) int32 { return looks.Add(1) })
		return err
	}
	eventually(t, "the first glance", func() (ok bool) {
		view, _ = m.Read(t.Context())
		return view != nil && read() == nil
	})
	m.stall()
	var readers sync.WaitGroup
	for range 100 {
		readers.Go(func() {
			if err := read(); err != nil {
				t.Errorf("a reader waited for the engine: %v", err)
			}
		})
	}
	readers.Wait()
	view.Time = view.Time.Add(2 * usableFor)
	if err := read(); err == nil || looks.Load() != 1 {
		t.Errorf("after %d looks, a glance too old to serve gave %v", looks.Load(), err)
	}
}

func TestOnlyALookUpBehindAQueueIsThrottled(t *testing.T) {
	t.Parallel()
	g, served := newGlances(), make(chan bool)
	g.turn <- struct{}{}
	for range patientLooks + 1 {
		go func() { served <- g.awaitTurn() }()
	}
	if <-served {
		t.Fatal("a look-up took a turn that was not free")
	}
	time.Sleep(quorumTimeout / 4)
	for range patientLooks {
		if <-g.turn; !<-served {
			t.Fatal("a look-up at the head of the queue was throttled")
		}
	}
}
