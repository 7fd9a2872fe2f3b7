package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hopscope/internal/model/api"
)

func serve(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func healthy(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"results_counted":7}`) }
func paused(_ http.ResponseWriter, r *http.Request)  { <-r.Context().Done() }
func killed(http.ResponseWriter, *http.Request)      { panic(http.ErrAbortHandler) }

func refusing(code api.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		refusal := api.Errorf(code, "no")
		w.WriteHeader(refusal.HTTPStatus())
		_ = json.NewEncoder(w).Encode(refusal)
	}
}

// inOrder makes a client that tries the nodes in the order given.
func inOrder(t *testing.T, addrs ...string) *Client {
	c, err := New(addrs, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	c.nodes.addrs = addrs
	return c
}

func codeOf(err error) api.Code {
	if refused, ok := errors.AsType[*api.Error](err); ok {
		return refused.Code
	}
	return ""
}

func TestFailsOverAndStaysWithTheNodeThatAnswered(t *testing.T) {
	t.Parallel()
	bad := []string{serve(t, killed), serve(t, paused), serve(t, refusing(api.NoQuorum))}
	good := serve(t, healthy)
	c := inOrder(t, append(bad, good)...)
	var status api.Status
	if err := c.Do(t.Context(), http.MethodGet, api.PathStatus, nil, &status); err != nil || status.ResultsCounted != 7 {
		t.Fatalf("%+v, %v", status, err)
	}
	if order, _ := c.nodes.next(time.Now()); order[0] != good {
		t.Errorf("the next call starts at %s", order[0])
	}
}

func TestTheClustersRefusalIsFinal(t *testing.T) {
	t.Parallel()
	c := inOrder(t, serve(t, refusing(api.Stale)), serve(t, paused))
	if err := c.Do(t.Context(), http.MethodGet, api.PathVerdicts, nil, nil); codeOf(err) != api.Stale {
		t.Error(err)
	}
}

func TestNoQuorumExplainsSilentNodes(t *testing.T) {
	t.Parallel()
	c := inOrder(t, serve(t, refusing(api.NoQuorum)), serve(t, paused), serve(t, killed))
	if err := c.Do(t.Context(), http.MethodGet, api.PathVerdicts, nil, nil); codeOf(err) != api.NoQuorum {
		t.Error(err)
	}
	if err := inOrder(t, serve(t, killed)).Do(t.Context(), http.MethodGet, api.PathVerdicts, nil, nil); !errors.Is(err, ErrUnreachable) {
		t.Error(err)
	}
}

func TestStreamOutlivesTheFailover(t *testing.T) {
	t.Parallel()
	opened := make(chan struct{})
	c := inOrder(t, serve(t, killed), serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.(http.Flusher).Flush()
		<-opened
		fmt.Fprint(w, "later")
	}))
	body, err := c.Stream(t.Context(), api.PathWatch)
	close(opened)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if text, err := io.ReadAll(body); string(text) != "later" {
		t.Errorf("%q, %v", text, err)
	}
}

func TestClientsSpreadOverNodes(t *testing.T) {
	firsts := map[string]int{}
	for range 600 {
		order, _ := newRota([]string{"a", "b", "c"}).next(time.Now())
		firsts[order[0]]++
	}
	if min(firsts["a"], firsts["b"], firsts["c"]) < 120 {
		t.Error(firsts)
	}
}

func TestServersMustBeHostAndPort(t *testing.T) {
	for _, server := range []string{"", "localhost", "http://localhost:1", "localhost:99999"} {
		if _, err := New([]string{server}, nil); err == nil {
			t.Errorf("accepted %q", server)
		}
	}
}
