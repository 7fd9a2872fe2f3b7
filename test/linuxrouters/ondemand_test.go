//go:build long

package linuxrouters

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"hopscope/internal/agent/branches"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

func TestATraceFromASiteMapsEveryBranch(t *testing.T) {
	t.Parallel()
	f := newField(t, nil, 0, 4, 6)
	f.startCluster(3)
	f.staysCalm(warmUp / 2)
	var status api.Status
	must(0, f.watcher.Client.Do(t.Context(), http.MethodGet, api.PathStatus, nil, &status))
	for i, node := range status.Nodes {
		var got struct {
			branches.Map
			api.Trace
		}
		out, err := exec.Command(program, "trace", "--json", "--server", node.Addr, "--from", gateways[i], f.sc.Prefixes[i].Target.String()).CombinedOutput()
		if err != nil || json.Unmarshal(out, &got) != nil || got.Site != gateways[i] || !got.Complete || got.Targets[0].Status != branches.Reached || len(got.Links) < 11 {
			t.Errorf("%v: %s", err, out)
		}
	}
	var page []byte
	must(0, must(client.New([]string{status.Node}, nil)).Call(t.Context(), client.Request{
		Method: http.MethodPost, Path: "/trace", Body: []byte("site=s0&target=198.19.4.1"), Timeout: 2 * api.DefaultTraceTime,
		Header: func(h http.Header) { h.Set("Content-Type", "application/x-www-form-urlencoded") },
	}, &page))
	if link, _ := f.link("in-w2"); !strings.Contains(string(page), link.BAddr.String()) {
		t.Errorf("the page is %s", page)
	}
	if *screenshots != "" {
		must(0, os.WriteFile(filepath.Join(*screenshots, "trace.html"), page, 0o600))
	}
	f.staysCalm(warmUp / 8)
}
