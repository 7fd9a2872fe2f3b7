package server

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"hopscope/internal/agent/uplink"
	"hopscope/internal/client"
	"hopscope/internal/shard"
)

func TestAgentsMoveToANodeThatHoldsTheirPlan(t *testing.T) {
	c := startCluster(t, 5, Config{})
	c.settle()
	// Three in five start elsewhere.
	for _, agent := range []string{"ams", "fra", "lhr", "nrt", "syd", "gru"} {
		var last atomic.Value
		cluster := must(client.New(c.addrs(), nil))
		defer cluster.Close()
		cluster.Intercept(func(network http.RoundTripper) http.RoundTripper {
			return roundTripper(func(r *http.Request) (*http.Response, error) {
				last.Store(r.URL.Host)
				return network.RoundTrip(r)
			})
		})
		up := must(uplink.Open(t.TempDir(), cluster, uplink.Options{}))
		var seq uint64
		eventually(t, agent+" to reach a host of its shard", func() bool {
			if up.Stats().Pending > 0 {
				return false
			}
			at, _ := last.Load().(string)
			seq++
			must(0, up.Submit(testBatch(agent, seq, 0)))
			return slices.Contains(c[0].host.Shards()[shard.Of(agent)].Nodes, at)
		})
		must(0, up.Close(t.Context()))
	}
}
