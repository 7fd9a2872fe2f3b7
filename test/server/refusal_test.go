//go:build long

package server_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/api"
)

// A call made while the node's host is down loses its first SYN, which TCP repeats after a second.
// The node then starts its own wait from nothing.
func TestNoQuorumComesWithinTwoSecondsOfTheCall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.start(0)
	c.eventually("the node to have opened its data", func() bool {
		out, _ := c.run("cluster list")
		return strings.Contains(out, "waiting for")
	})
	late := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		time.Sleep(time.Second)
		return new(net.Dialer).DialContext(ctx, network, addr)
	}}}
	called := time.Now()
	response, err := late.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.addrs[0]+api.PathVerdicts, nil)))
	c.check(err)
	defer response.Body.Close()
	took := time.Since(called)
	if body := string(must(io.ReadAll(response.Body))); !strings.Contains(body, string(api.NoQuorum)) {
		t.Fatalf("a lone voter of three said %s", body)
	}
	if took > 2*time.Second {
		t.Errorf("the refusal came %v after the call", took)
	}
}
