package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hopscope/internal/ledger"
)

func TestClusterListShowsAFullDisk(t *testing.T) {
	for want, c := range map[string]struct {
		full    bool
		waiting string
	}{
		"0 MiB":                           {},
		"a leader":                        {false, "a leader"},
		"room on its disk, which is full": {true, ""},
		"room on its disk, which is full; a leader": {true, "a leader"},
	} {
		var status ledger.Status
		status.Self, status.Disk.Full, status.Waiting = "one", c.full, c.waiting
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
		t.Cleanup(node.Close)
		var list clusterListCommand
		list.Server = []string{node.Listener.Addr().String()}
		out := printed(t, func() error { return list.Run(t.Context()) })
		if !strings.HasSuffix(strings.TrimSpace(out), "  "+want) {
			t.Errorf("want %q last, in:\n%s", want, out)
		}
	}
}

func printed(t *testing.T, run func() error) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = file
	if err := run(); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(file.Name())
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
