package server

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
)

// withHistory returns a cluster whose first node has 30 results in segments behind its checkpoints.
func withHistory(t *testing.T, voters int) cluster {
	c := startCluster(t, voters, Config{Ledger: ledger.Config{Retain: time.Hour}})
	for seq := range uint64(3) {
		c.do(post(testBatch("a", seq+1, 0)), nil)
		c[:1].settle()
		must(0, c[0].Checkpoint(t.Context()))
		c[0].stop()
		c[0].start()
	}
	c[:1].settle()
	return c
}

func (m *member) files(pattern string) []string {
	return must(filepath.Glob(filepath.Join(m.settings.Ledger.Dir, pattern)))
}

func flipBit(path string) {
	file := must(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	b, at := []byte{0}, must(file.Stat()).Size()/2
	must(file.ReadAt(b, at))
	must(file.WriteAt([]byte{b[0] ^ 1}, at))
}

func TestAuditRepairsRotFromTheOtherNodes(t *testing.T) {
	m := withHistory(t, 3)[0]
	for _, path := range slices.Concat(m.files("*.log"), m.files("*.checkpoint")) {
		flipBit(path)
	}
	if report := m.auditReport(); len(report.Damage) > 0 || report.Recounted != 30 {
		t.Errorf("got %+v, want all 30 results recounted", report)
	}
	m.stop()
	m.start()
	if report := m.auditReport(); len(report.Repaired)+len(report.Damage) > 0 || report.Recounted != 30 {
		t.Errorf("after a restart, got %+v", report)
	}
}

func TestRotIsRepairedWithoutAnAudit(t *testing.T) {
	m := withHistory(t, 3)[0]
	m.stop()
	flipBit(m.files("*.log")[0])
	m.start()
	eventually(t, "the whole log to be readable", func() bool {
		applied := m.ledger.Status().Applied
		return applied > 0 && m.ledger.ReadLog(t.Context(), 1, applied, func(uint64, []byte) error { return nil }) == nil
	})
}

func TestLoneNodeOutlivesRotThatItHasCounted(t *testing.T) {
	c := withHistory(t, 1)
	m := c[0]
	c.do(post(testBatch("a", 4, 0)), nil)
	c.settle()
	for _, path := range m.files("*.log") {
		flipBit(path)
	}
	for range 2 {
		if report := m.auditReport(); len(report.Damage) == 0 || report.Inherited+report.Recounted != 40 {
			t.Errorf("got %+v, want damage and 40 results", report)
		}
		m.stop()
		m.start()
	}
}

// Nothing holds the log here, as nothing does on a disk that is short of room.
func TestAnAuditOutlivesTheTrimmingOfItsLog(t *testing.T) {
	c := startCluster(t, 1, Config{Ledger: ledger.Config{Retain: time.Millisecond}})
	m := c[0]
	c.do(post(testBatch("a", 1, 0)), nil)
	c.settle()
	must(0, m.Checkpoint(t.Context()))
	c.do(post(testBatch("a", 2, 0)), nil)
	var report api.Audit
	m.auditLog(t.Context(), &report, sync.OnceFunc(func() {
		eventually(t, "the log to be trimmed", func() bool {
			time.Sleep(100 * time.Millisecond)
			must(0, m.Checkpoint(t.Context()))
			return m.ledger.Status().Disk.First > report.To
		})
	}))
	if len(report.Problems) > 0 || report.Inherited+report.Recounted != 20 {
		t.Errorf("got %+v, want 20 results", report)
	}
}
