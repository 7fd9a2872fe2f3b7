package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hopscope/internal/model/clock"
)

// Damage can cut files of entries off from the log. Other nodes should have those entries too,
// but may not, so the files are set aside. Only Scavenge reads them.

// Such a file is named for its segment's number and first entry, and for when it was set aside.
const asideName = "%010d-%d-%d.aside"

type asideFile struct {
	seq, first uint64
	ms, size   int64
}

func (a asideFile) name() string { return fmt.Sprintf(asideName, a.seq, a.first, a.ms) }

func parseAsideName(name string) (a asideFile, ok bool) {
	_, err := fmt.Sscanf(name, asideName, &a.seq, &a.first, &a.ms)
	return a, err == nil && a.name() == name
}

func (s *Store) setAside(now clock.Time, files []*segment) error {
	if len(files) == 0 {
		return nil
	}
	for _, g := range files {
		a := asideFile{g.seq, g.first, int64(now / clock.Time(time.Millisecond)), g.size}
		err := s.opts.FS.Rename(s.path(g.name()), s.path(a.name()))
		if err == nil {
			s.mu.Lock()
			s.aside = append(s.aside, a)
			s.mu.Unlock()
		} else if vfs.IsNoSpaceError(err) {
			err = s.remove(g.name())
		}
		if err != nil {
			return err
		}
	}
	return s.syncDir(s.opts.Dir)
}

// trimAside deletes the files that were set aside before the retention period, or all of them if the disk is short.
func (s *Store) trimAside(now clock.Time) error {
	_, disk := s.room()
	var names []string
	s.mu.Lock()
	s.aside = slices.DeleteFunc(s.aside, func(a asideFile) bool {
		goes := disk.Short || now.Sub(s.redate(clock.From(time.UnixMilli(a.ms)))) >= s.opts.Retain
		if goes {
			names = append(names, a.name())
		}
		return goes
	})
	s.mu.Unlock()
	return s.remove(names...)
}
