package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"hopscope/internal/model/api"
)

func TestACommandGoesOnOnlyFromANodeThatLostItsQuorum(t *testing.T) {
	for first, want := range map[api.Code][]string{api.NoQuorum: {"7", "7"}, api.Conflict: {"7"}} {
		var mu sync.Mutex
		var afters []string
		node := func(commands uint64, refusal *api.Error) string {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == api.PathStatus {
					_ = json.NewEncoder(w).Encode(api.Status{Commands: commands})
					return
				}
				mu.Lock()
				defer mu.Unlock()
				if afters = append(afters, r.Header.Get(api.HeaderAfter)); refusal != nil {
					w.WriteHeader(refusal.HTTPStatus())
					_ = json.NewEncoder(w).Encode(refusal)
				}
			}))
			t.Cleanup(server.Close)
			return server.Listener.Addr().String()
		}
		var f clusterFlags
		f.Server = []string{node(7, api.Errorf(first, "refused")), node(9, nil)}
		err := f.command(t.Context(), http.MethodPost, api.PathNodes, nil, nil)
		if (err == nil) != (first == api.NoQuorum) || !slices.Equal(afters, want) {
			t.Errorf("after %s: %v, with %s %v", first, err, api.HeaderAfter, afters)
		}
	}
}

func TestACommandWhoseAnswerIsLostGoesOnIfARepeatIsSafe(t *testing.T) {
	for path, safe := range map[string]bool{api.PathSettings + "targets": true, api.PathRevocations + "/a": true, api.PathNodes: false} {
		repeats := make(chan string, 1)
		var f clusterFlags
		for i := range uint64(2) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == api.PathStatus:
					_ = json.NewEncoder(w).Encode(api.Status{Commands: 7 + i})
				case i == 0:
					panic(http.ErrAbortHandler)
				default:
					repeats <- r.Header.Get(api.HeaderAfter)
				}
			}))
			t.Cleanup(server.Close)
			f.Server = append(f.Server, server.Listener.Addr().String())
		}
		err := f.command(t.Context(), http.MethodPut, path, nil, nil)
		if close(repeats); (err == nil) != safe || (<-repeats == "7") != safe {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestOnlyTheTriesOfOneCommandShareAnID(t *testing.T) {
	ids := make(chan string, 4)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathStatus {
			_ = json.NewEncoder(w).Encode(api.Status{})
		} else if ids <- r.Header.Get(api.HeaderCommand); len(ids)%2 == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	var f clusterFlags
	f.Server = slices.Repeat([]string{server.Listener.Addr().String()}, 2)
	for range 2 {
		if err := f.command(t.Context(), http.MethodPut, api.PathSettings+"targets", nil, nil); err != nil {
			t.Fatal(err)
		}
	}
	if a, again, b := <-ids, <-ids, <-ids; a != again || a == b {
		t.Errorf("the ids are %q, %q and then %q", a, again, b)
	}
}
