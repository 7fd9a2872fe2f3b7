package server

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hopscope/internal/base/roomy"
	"hopscope/internal/model/api"
)

func TestNodeRefusesReadsWhileItOpensItsData(t *testing.T) {
	c := newCluster(t, 1, Config{})
	m, diskReady := c[0], make(chan struct{})
	m.settings.Ledger.FS = errorfs.Wrap(roomy.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		<-diskReady
		return nil
	}))
	m.settings.Listener = m.port.lease()
	var opening sync.WaitGroup
	opening.Go(func() { m.Node = must(Open(m.settings)) })
	if err := c.try(get(api.PathStatus), nil); codeOf(err) != api.NoQuorum {
		t.Errorf("a read gave %v", err)
	}
	if err := c.try(get(pathHealth), nil); err != nil {
		t.Errorf("the node does not say that it is alive: %v", err)
	}
	close(diskReady)
	opening.Wait()
	m.run()
	c.do(get(api.PathStatus), nil)
}

func TestAHerdAtAStartingNodeIsRefusedSooner(t *testing.T) {
	var n Node
	arrival := time.Now()
	wait := func() time.Duration {
		ctx, done := n.awaitQuorum(context.WithValue(t.Context(), arrivalKey{}, arrival))
		t.Cleanup(done)
		deadline, _ := ctx.Deadline()
		return deadline.Sub(arrival)
	}
	for range herd {
		if got := wait(); got != quorumTimeout {
			t.Fatalf("one of the first waits %v", got)
		}
	}
	if got := wait(); got != herdTimeout {
		t.Errorf("the next waits %v", got)
	}
	if n.clocks.caughtUp.Store(true); wait() != quorumTimeout {
		t.Error("many readers of a running node cut its wait short")
	}
}
