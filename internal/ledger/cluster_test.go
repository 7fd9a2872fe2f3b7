package ledger_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hopscope/internal/base/roomy"
	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
)

// list is a state machine that keeps every entry.
type list struct {
	mu       sync.Mutex
	index    uint64
	entries  []string
	restores int
}

func (m *list) Apply(index uint64, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.index, m.entries = index, append(m.entries, string(data))
}

func (m *list) Restore(index uint64, r io.Reader) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.index, m.entries = index, nil
	m.restores++
	return json.NewDecoder(r).Decode(&m.entries)
}

func (m *list) snapshot() (uint64, []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index, slices.Clone(m.entries)
}

func (m *list) has(entry string) bool {
	_, entries := m.snapshot()
	return slices.Contains(entries, entry)
}

// node is a ledger behind a real HTTP server. It keeps its port while it is
// stopped, so that no other test can take it.
type node struct {
	t   *testing.T
	cfg ledger.Config
	*ledger.Ledger
	list *list

	mu      sync.Mutex
	handler http.Handler
}

func newNode(t *testing.T) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	n := &node{t: t}
	n.cfg = ledger.Config{Dir: filepath.Join(t.TempDir(), "data"), Listen: listener.Addr().String(), FS: roomy.FS}
	n.cfg.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.cfg.Listen)
	n.cfg.Revokes = func(entry []byte, id string) bool { return string(entry) == revoke+id }
	server := &http.Server{Handler: n}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		n.stop()
		server.Close()
	})
	return n
}

func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	handler := n.handler
	n.mu.Unlock()
	if handler == nil {
		http.Error(w, "stopped", http.StatusServiceUnavailable)
		return
	}
	handler.ServeHTTP(w, r)
}

func (n *node) serve(h http.Handler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handler = h
}

// revoke starts an entry that revokes a credential.
const revoke = "revoke "

func (n *node) open() (err error) {
	n.list = &list{}
	if machine := n.list; n.cfg.Revokes != nil {
		n.cfg.Revoked = func(id string) bool { return machine.has(revoke + id) }
	}
	if n.Ledger, err = ledger.Open(n.cfg, n.list); err == nil {
		n.serve(n.Handler())
	}
	return err
}

func (n *node) start() {
	n.t.Helper()
	check(n.t, n.open())
}

func (n *node) stop() {
	if n.Ledger != nil {
		n.serve(nil)
		_ = n.Close()
		n.Ledger = nil
	}
}

func (n *node) wipe() {
	n.stop()
	check(n.t, os.RemoveAll(n.cfg.Dir))
}

// commit proposes until the entry is applied, so it may be applied twice.
func (n *node) commit(entry string) {
	n.t.Helper()
	var proposed time.Time
	eventually(n.t, "commit of "+entry[:min(len(entry), 20)], func() bool {
		if time.Since(proposed) > 3*time.Second && n.Propose([]byte(entry)) == nil {
			proposed = time.Now()
		}
		return n.list.has(entry)
	})
}

// expect checks what a linearizable read shows.
func (n *node) expect(want ...string) {
	n.t.Helper()
	eventually(n.t, "a read on "+n.cfg.Listen, func() bool {
		_, err := n.ReadBarrier(n.t.Context())
		return err == nil
	})
	for _, entry := range want {
		if !n.list.has(entry) {
			n.t.Fatalf("%s has lost %.20q", n.cfg.Listen, entry)
		}
	}
}

// forceRecover gives its order again if a stall of this process made it lapse, but only twice.
func (n *node) forceRecover(by string) {
	n.t.Helper()
	err := ledger.ErrLapsed
	for tries := 0; tries < 3 && errors.Is(err, ledger.ErrLapsed); tries++ {
		err = n.ForceRecover(n.t.Context(), by)
	}
	check(n.t, err)
}

func (n *node) checkpoint() uint64 {
	n.t.Helper()
	index, entries := n.list.snapshot()
	check(n.t, n.SaveCheckpoint(index, func(w io.Writer) error { return json.NewEncoder(w).Encode(entries) }))
	return index
}

func newCluster(t *testing.T, size int) []*node {
	var nodes []*node
	var peers []string
	for range size {
		n := newNode(t)
		nodes, peers = append(nodes, n), append(peers, n.cfg.Listen)
	}
	for i, n := range nodes {
		n.cfg.Peers = slices.Concat(peers[i:], peers[:i])
	}
	return nodes
}

func startCluster(t *testing.T, size int) []*node {
	nodes := newCluster(t, size)
	for _, n := range nodes {
		n.start()
	}
	for _, n := range nodes {
		// Reads are served a moment before it is founded, which takes every voter.
		eventually(t, "the cluster's identity", func() bool { return n.Status().Cluster != 0 })
		n.expect()
	}
	return nodes
}

// leaderFirst puts the leader at the front.
func leaderFirst(t *testing.T, nodes []*node) {
	eventually(t, "a leader", func() bool {
		i := slices.IndexFunc(nodes, func(n *node) bool { return n.Ledger != nil && n.Status().IsLeader })
		if i > 0 {
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
		return i >= 0
	})
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	ctx, cancel := wait.Running(t.Context(), 40*time.Second)
	defer cancel()
	for !done() {
		if ctx.Err() != nil {
			t.Fatal("gave up waiting for", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func numbered(n int) []string {
	var entries []string
	for i := range n {
		entries = append(entries, fmt.Sprint("entry ", i))
	}
	return entries
}
