package client

import (
	"bytes"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

// credentialed is a node with a credential of its own, which answers any call with its id.
type credentialed struct {
	id, addr string
	tokens   atomic.Int32
}

func newCredentialed(t *testing.T, secret *auth.Credential, says func(id string) bool) *credentialed {
	credential, err := secret.Issue(auth.Node, "node")
	if err != nil {
		t.Fatal(err)
	}
	n := &credentialed{id: credential.ID}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			n.tokens.Add(1)
		}
		var answer any = n.id
		if strings.HasPrefix(r.URL.Path, api.PathRevocations) {
			answer = api.Revocation{Revoked: says(path.Base(r.URL.Path))}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	guard, _ := auth.NewGuard(credential, nil)
	server.TLS, _ = guard.ServerTLS()
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	n.addr = server.Listener.Addr().String()
	return n
}

func TestARevokedNodeIsShunnedWhateverItSays(t *testing.T) {
	secret, _ := auth.Parse(bytes.Repeat([]byte{1}, 32))
	reader, _ := secret.Issue(auth.Reader, "ops")
	var revoked atomic.Bool
	var liar *credentialed
	liar = newCredentialed(t, secret, func(id string) bool { return revoked.Load() && id != liar.id })
	honest := func(id string) bool { return revoked.Load() && id == liar.id }
	addrs := []string{liar.addr, newCredentialed(t, secret, honest).addr, newCredentialed(t, secret, honest).addr}
	startingAtLiar := func() *Client {
		c, err := New(addrs, reader)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		c.nodes.addrs, c.nodes.usual, c.vetter.timeout = addrs, maxPatience, defaultTimeout
		return c
	}
	answerer := func(c *Client) (id string) {
		if err := c.Do(t.Context(), http.MethodGet, api.PathStatus, nil, &id); err != nil {
			t.Fatal(err)
		}
		return id
	}

	old := startingAtLiar()
	if answerer(old) != liar.id {
		t.Fatal("a node was shunned before it was revoked")
	}
	revoked.Store(true)
	liar.tokens.Store(0)
	if answerer(startingAtLiar()) == liar.id || liar.tokens.Load() > 0 {
		t.Errorf("a new client trusted it, or gave it %d tokens", liar.tokens.Load())
	}
	old.vetter.standings.Store(liar.id, standing{}) // A minute passes.
	if answerer(old) == liar.id {
		t.Error("a client with an open connection still trusts it")
	}
}

func TestACallToOneNodeIsVettedByTheRest(t *testing.T) {
	secret, _ := auth.Parse(bytes.Repeat([]byte{1}, 32))
	admin, _ := secret.Issue(auth.Admin, "ops")
	revoked := newCredentialed(t, secret, func(string) bool { return false })
	honest := func(id string) bool { return id == revoked.id }
	nodes := []*credentialed{revoked, newCredentialed(t, secret, honest), newCredentialed(t, secret, honest)}
	for _, node := range nodes {
		c, err := NewOfOne(node.addr, []string{nodes[0].addr, nodes[1].addr, nodes[2].addr}, admin)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.vetter.timeout = defaultTimeout
		var id string
		if err := c.Do(t.Context(), http.MethodPost, api.PathDrain, nil, &id); (err != nil) != (node == revoked) || err == nil && id != node.id {
			t.Errorf("%s answered for %s: %v", id, node.id, err)
		}
	}
	if revoked.tokens.Load() > 0 {
		t.Error("the revoked node was shown a token")
	}
}
