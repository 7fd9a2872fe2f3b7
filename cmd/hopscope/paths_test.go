package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"hopscope/internal/model/api"
)

func TestAStaleReadDoesNotSayThatASiteIsUnknown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathAgents {
			_ = json.NewEncoder(w).Encode([]api.Agent{})
			return
		}
		refusal := api.Errorf(api.Stale, "no site has sent recent evidence")
		w.WriteHeader(refusal.HTTPStatus())
		_ = json.NewEncoder(w).Encode(refusal)
	}))
	t.Cleanup(server.Close)
	c := pathsCommand{What: "filed"}
	c.Server = []string{server.Listener.Addr().String()}
	if err := c.Run(t.Context()); !errors.As(err, new(refusedRead)) {
		t.Errorf("got %v, want a refused read", err)
	}
}
