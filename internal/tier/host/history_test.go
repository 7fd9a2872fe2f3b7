package host

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

func hostAfter(cuts ...clock.Time) *Host {
	h, s := New(Config{}), state.New()
	for i, cut := range cuts {
		out := s.Apply(state.CutEntry(cut))
		h.Apply(uint64(i+1), s, &out)
	}
	return h
}

func TestASnapshotIsTakenOnlyFromThisNodesHistory(t *testing.T) {
	theirs, err := hostAfter(1, 2, 3).historyAt(t.Context(), 3)
	if err != nil {
		t.Fatal(err)
	}
	for name, h := range map[string]*Host{"same": hostAfter(1, 2, 3, 4), "shorter": hostAfter(1, 2), "forked": hostAfter(1, 2, 5, 6)} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if err := h.checkHistory(ctx, 3, theirs); (err == nil) != (name == "same") {
			t.Errorf("with the %s history: %v", name, err)
		}
		cancel()
	}
}

type noMachine struct{}

func (noMachine) Apply(uint64, []byte)            {}
func (noMachine) Restore(uint64, io.Reader) error { return nil }

func TestAPlanIsTakenOnlyFromThisNodesHistory(t *testing.T) {
	// It has nobody to reach, so the hosts that share it stay in one cluster.
	waiting, err := ledger.Open(ledger.Config{
		Dir: t.TempDir(), Listen: "a:1", Peers: []string{"a:1", "b:1"}, Logger: slog.New(slog.DiscardHandler),
		Transport: http.NewFileTransport(http.Dir(t.TempDir())),
	}, noMachine{})
	if err != nil {
		t.Fatal(err)
	}
	defer waiting.Close()
	asker := hostAfter(1, 2, 3, 4)
	asker.ledger, asker.Peers, asker.Scheme = waiting, new(http.Transport), "http"
	for name, c := range map[string]struct {
		*Host
		taken bool
	}{
		"level": {hostAfter(1, 2, 3, 4), true}, "behind": {hostAfter(1, 2), true}, "ahead": {hostAfter(1, 2, 3, 4, 5), true},
		"forked and behind": {hostAfter(1, 2, 7), false}, "forked and ahead": {hostAfter(1, 2, 7, 8, 9), false},
	} {
		c.ledger = waiting
		close(c.started)
		peer, b := httptest.NewServer(c.Handler()), &bundle{asks: []planAsk{{agent: "a"}}}
		if err := asker.sendBundle(peer.Listener.Addr().String(), b); (err == nil) != c.taken || (len(b.updates) == 1) != c.taken {
			t.Errorf("a node that is %s gave %d plans: %v", name, len(b.updates), err)
		}
		peer.Close()
	}
}
