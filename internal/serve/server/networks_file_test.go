package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

func TestANodesASFileReplacesOnlyAListFromBeforeItsStart(t *testing.T) {
	const filed, later = "100.64.0.0/10 64500\n", "100.64.0.0/10 64999\n"
	c := newCluster(t, 3, Config{})
	c[:2].start()
	joiner, path := c[2], api.PathSettings+string(api.Networks)
	expect := func(when, want string) {
		t.Helper()
		joiner.offerNetworks(t.Context()) // This returns once the node's own offer is settled too.
		var got []byte
		if c.do(get(path), &got); string(got) != want {
			t.Fatalf("%s, the list is %q", when, got)
		}
	}
	joiner.settings.Networks, joiner.settings.Ledger.Peers, joiner.settings.Started = []byte(filed), c.addrs(), time.Now()
	joiner.start()
	time.Sleep(time.Second) // Nodes know cluster time only as well as a loaded machine lets them compare clocks.
	c[:2].do(client.Request{Method: http.MethodPut, Path: path, Body: []byte(later)}, nil)
	c[:2].do(client.Request{Method: http.MethodPost, Path: api.PathNodes, Body: fmt.Appendf(nil, `{"addr": %q}`, joiner.addr), Timeout: time.Minute}, nil)
	expect("once it is added", later)

	joiner.stop()
	joiner.start()
	expect("once it has reopened", later)

	time.Sleep(time.Second)
	joiner.stop()
	joiner.settings.Started = time.Now()
	joiner.start()
	expect("after a restart", filed)
}
