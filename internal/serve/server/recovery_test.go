package server

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func TestANodeWhoseLogIsLostCountsOnFromItsCheckpoint(t *testing.T) {
	c, f := startCluster(t, 1, Config{Ledger: ledger.Config{Retain: time.Hour}}), feed{t: t}
	m := c[0]
	f.send(c)
	each := c.settle().ResultsCounted
	m.applying.Lock()
	begun := m.startCheckpoint()
	m.applying.Unlock()
	// The shards go on while a checkpoint is gathered.
	for range 3 {
		f.send(c)
		c.settle()
	}
	// Rot in the log is when a checkpoint is most needed.
	for _, path := range m.files("*.log") {
		flipBit(path)
	}
	must(0, m.save(t.Context(), begun))
	m.stop()
	for _, path := range m.files("*.log") {
		must(0, os.Truncate(path, must(os.Stat(path)).Size()/8))
	}
	m.settings.Ledger.ForceAlone = true
	m.start()
	f.send(c)
	f.check(c)
	if status := c.settle(); status.ResultsCounted != each*f.batches {
		t.Errorf("%d results are counted, of %d", status.ResultsCounted, each*f.batches)
	}
}

// deadlines records whether each line of an answer left its connection with a deadline.
type deadlines struct {
	*httptest.ResponseRecorder
	read time.Time
	left []bool
}

func (d *deadlines) SetReadDeadline(t time.Time) error {
	if d.Body.Len() > 0 && !t.IsZero() {
		d.left = append(d.left, !d.read.IsZero())
	}
	d.read = t
	return nil
}

func TestNoDeadlineRunsWhileAnAuditWorks(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.settle()
	w := &deadlines{ResponseRecorder: httptest.NewRecorder()}
	must(0, c[0].audit(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.PathAudit, nil), auth.Principal{Role: auth.Admin}))
	if len(w.left) == 0 || slices.Contains(w.left, true) {
		t.Errorf("a deadline ran between lines: %v", w.left)
	}
}
