package server

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hopscope/internal/ledger"
)

func awaitStash(c cluster, f *feed) {
	eventually(f.t, "a stash of the solver", func() bool {
		// A stall counts as work.
		resume := c[0].stall()
		f.send(c)
		time.Sleep(300 * time.Millisecond)
		resume()
		return len(c[0].files("*solver.stash")) > 0
	})
}

// gibibyte is a disk of that size, whose reserve is 85 MiB.
type gibibyte struct {
	vfs.FS
	free atomic.Uint64
}

func (d *gibibyte) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.free.Load()}, nil
}

func TestAShortDiskKeepsItsStashesUntilItIsNearlyFull(t *testing.T) {
	disk := &gibibyte{FS: vfs.Default}
	disk.free.Store(300 << 20)
	c, f := startCluster(t, 1, Config{Ledger: ledger.Config{Retain: time.Hour, FS: disk}}), feed{t: t}
	eventually(t, "a short disk", func() bool { return c[0].ledger.Status().Disk.Short })
	awaitStash(c, &f)
	disk.free.Store(150 << 20)
	eventually(t, "the stashes to go", func() bool { return len(c[0].files("*.stash")) == 0 })
}

func TestRestartGoesOnFromStashedCopies(t *testing.T) {
	for want, damage := range map[string]func([]byte) []byte{
		"resumed a stashed copy":    func(file []byte) []byte { return file },
		"cannot use a stashed copy": func(file []byte) []byte { return file[:len(file)-1] },
	} {
		t.Run(want, func(t *testing.T) {
			c, f := startCluster(t, 1, Config{Ledger: ledger.Config{Retain: time.Hour}}), feed{t: t}
			m := c[0]
			awaitStash(c, &f)
			f.send(c)
			m.stop()
			for _, name := range m.files("*.checkpoint") {
				must(0, os.Remove(name))
			}
			for _, name := range m.files("*.stash") {
				must(0, os.WriteFile(name, damage(must(os.ReadFile(name))), 0o600))
			}
			var log bytes.Buffer
			m.settings.Log = slog.New(slog.NewTextHandler(&log, nil))
			m.start()
			f.send(c)
			f.check(c)
			if m.stop(); !strings.Contains(log.String(), want) || m.host.Differed() > 0 {
				t.Errorf("%d copies differed, and the log says:\n%s", m.host.Differed(), &log)
			}
		})
	}
}
