package ledger_test

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fillableFS creates no file while it is full, which it stays until one is removed.
type fillableFS struct {
	vfs.FS
	full atomic.Bool
}

func (f *fillableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.full.Load() {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func (f *fillableFS) Remove(name string) error {
	err := f.FS.Remove(name)
	if err == nil {
		f.full.Store(false)
	}
	return err
}

func TestANodeStartsOnAFullDiskAgainAndAgain(t *testing.T) {
	t.Parallel()
	fs, n := &fillableFS{FS: vfs.NewMem()}, newNode(t)
	n.cfg.FS = fs
	n.start()
	n.commit("a")
	for range 2 {
		eventually(t, "a reserve", func() bool {
			_, err := fs.Stat(filepath.Join(n.cfg.Dir, "RESERVE"))
			return err == nil
		})
		n.stop()
		fs.full.Store(true)
		n.start()
		n.expect("a")
	}
}

// Something else takes the room that the first start made by giving up the reserve.
func TestANodeStartsOnAFullDiskWithItsReserveSpent(t *testing.T) {
	t.Parallel()
	fs, n := &fillableFS{FS: vfs.NewMem()}, newNode(t)
	n.cfg.FS = fs
	n.start()
	n.commit("a")
	n.stop()
	check(t, fs.RemoveAll(filepath.Join(n.cfg.Dir, "RESERVE")))
	fs.full.Store(true)
	for range 2 {
		n.stop()
		n.start()
	}
	fs.full.Store(false)
	n.commit("b")
	n.stop()
	n.start()
	n.expect("a", "b")
}
