package archive

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	bolt "go.etcd.io/bbolt"

	"hopscope/internal/model/clock"
)

// makeRoom is for a disk that is too short for additions, which otherwise drive expiry.
// It goes by the file's own stamp, so it drops much only once the operator has chosen to keep less.
func (a *Archive) makeRoom() error {
	if a.Bytes() == 0 || time.Since(a.tidied) < time.Minute {
		return nil
	}
	a.tidied = time.Now()
	if err := a.open(); err != nil {
		return err
	}
	if err := a.store.update(func(t tx) error { return t.expire(t.steadyStamp(), 100*DefaultKeep) }); err != nil {
		return err
	}
	var size, used int64
	err := a.store.db.View(func(raw *bolt.Tx) error {
		size = raw.Size()
		used = size - int64(a.store.db.Stats().FreeAlloc)
		return nil
	})
	disk, unknown := vfs.Default.GetDiskUsage(filepath.Dir(a.Path))
	switch err = errors.Join(err, unknown); {
	case err != nil:
		return err
	case 4*used <= 3*size && 2*uint64(used) <= disk.AvailBytes:
		return a.shrink()
	case 16*used > 15*size || used == a.released:
		return nil
	}
	if err = a.releaseFreePages(); err == nil {
		a.released = used
	}
	return err
}

// releaseFreePages gives room back where the disk has none for a copy. It waits for readers, who may still see those pages.
func (a *Archive) releaseFreePages() error {
	a.using.Lock()
	defer a.using.Unlock()
	// A damaged list of free pages must not cost the tree any.
	p, err := walkPages(a.Path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(a.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for free := p.free; len(free) > 0 && err == nil; {
		n := 1
		for n < len(free) && free[n] == free[n-1]+1 {
			n++
		}
		err, free = punchHole(file, int64(free[0]*p.size), int64(n)*int64(p.size)), free[n:]
	}
	return errors.Join(err, file.Close())
}

// steadyStamp is the file's stamp, or the last before a gap of over a day, which may be a clock's leap.
func (t tx) steadyStamp() clock.Time {
	stamp, before := t.number(numStamp), clock.Time(0)
	for _, s := range t.stored(hours, 0, never) {
		if stamp.Sub(s.Stamp) > day {
			before = max(before, s.Stamp)
		}
	}
	if before != 0 && stamp.Sub(before) > 2*day {
		return before
	}
	return stamp
}

// shrink replaces the file with a copy, since bbolt gives no room back.
func (a *Archive) shrink() error {
	path := a.Path + ".smaller"
	_ = os.Remove(path) // A crash may have left one.
	defer func() { _ = os.Remove(path) }()
	smaller, err := bolt.Open(path, 0o600, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(safely(func() error { return bolt.Compact(smaller, a.store.db, batchBytes) }), smaller.Close()); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	a.replace(nil)
	return errors.Join(os.Rename(path, a.Path), dir.Sync(), dir.Close(), a.open())
}
