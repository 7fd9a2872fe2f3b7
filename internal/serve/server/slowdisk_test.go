package server

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"hopscope/internal/base/roomy"
	"hopscope/internal/client"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestASenderLeavesANodeWhoseFsyncIsSlow(t *testing.T) {
	c := newCluster(t, 3, Config{})
	var slow, first, last atomic.Value
	for _, m := range c {
		m.settings.Ledger.FS = errorfs.Wrap(roomy.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && slow.Load() == m.addr {
				time.Sleep(400 * time.Millisecond)
			}
			return nil
		}))
	}
	_, followers := c.start().leader()
	sender := must(client.New(followers.addrs(), nil))
	defer sender.Close()
	sender.Intercept(func(network http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			first.CompareAndSwap(nil, r.URL.Host)
			last.Store(r.URL.Host)
			return network.RoundTrip(r)
		})
	})
	var seq uint64
	eventually(t, "a batch that goes to another node", func() bool {
		seq++
		// The patience is the agent's, so that only the choice of node can end this.
		request := post(testBatch("ams", seq, 0))
		request.Patience = 1300 * time.Millisecond
		err := sender.Call(t.Context(), request, nil)
		slow.Store(first.Load())
		return err == nil && last.Load() != slow.Load()
	})
	t.Log("it left after", seq, "batches")
}
