package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"hopscope/internal/model/api"
)

func TestAnEditOfWindowsOutlastsManyThatOvertakeIt(t *testing.T) {
	var tries atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathStatus {
			_ = json.NewEncoder(w).Encode(api.Status{})
		} else if refusal := api.Errorf(api.Throttled, "overtaken"); tries.Add(1) < 20 {
			w.WriteHeader(refusal.HTTPStatus())
			_ = json.NewEncoder(w).Encode(refusal)
		}
	}))
	defer server.Close()
	var f clusterFlags
	f.Server = []string{server.Listener.Addr().String()}
	if err := f.editWindows(t.Context(), http.MethodPost, api.PathMaintenance, nil, nil); err != nil || tries.Load() != 20 {
		t.Errorf("after %d tries: %v", tries.Load(), err)
	}
}
