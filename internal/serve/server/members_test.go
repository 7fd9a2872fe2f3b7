package server

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

// The new node never starts, so only the removal can end the first command.
func TestACommandOnANodeThatIsRemovedIsRefusedAsOneToRepeat(t *testing.T) {
	c := startCluster(t, 3, Config{})
	ctx, cancel := wait.Running(t.Context(), 20*time.Second)
	defer cancel()
	one := must(client.New(c[:1].addrs(), nil))
	defer one.Close()
	join := must(json.Marshal(api.Join{Addr: newPort(t).Addr().String(), Replaces: c[1].addr}))
	ended := make(chan error, 1)
	var removing atomic.Bool
	go func() {
		// A stall can get it refused before its first step.
		for {
			err := one.Call(ctx, client.Request{Method: http.MethodPost, Path: api.PathNodes, Body: join, Timeout: time.Minute}, nil)
			if codeOf(err) != api.NoQuorum || removing.Load() {
				ended <- err
				return
			}
			wait.Sleep(ctx, 20*time.Millisecond)
		}
	}()
	eventually(t, "the first step", func() bool { return len(c[0].ledger.Status().Members) == 4 })
	removing.Store(true)
	c[:1].do(client.Request{Method: http.MethodDelete, Path: api.PathNodes + "/" + c[0].addr, Timeout: time.Minute}, nil)
	if err := <-ended; codeOf(err) != api.NoQuorum || ctx.Err() != nil {
		t.Errorf("the other command ended with: %v", err)
	}
}
