package store

import (
	"errors"
	"fmt"
	"io"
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

func (g *segment) aside(now clock.Time) asideFile {
	return asideFile{g.seq, g.first, int64(now / clock.Time(time.Millisecond)), g.size}
}

func (s *Store) noteAside(a asideFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside = append(s.aside, a)
}

// A remainder is a segment from its first damage on.
type remainder struct {
	segment *segment
	from    int64
}

// copyAside copies the remainder, since what comes before it stays in the log. On a short disk the copy would not be kept.
func (s *Store) copyAside(now clock.Time, rest remainder) error {
	if _, disk := s.room(); rest.segment == nil || rest.from >= rest.segment.size || disk.Short {
		return nil
	}
	f, err := s.opts.FS.Open(s.path(rest.segment.name()))
	if err != nil {
		return err
	}
	defer f.Close()
	a := rest.segment.aside(now)
	a.size -= rest.from
	err = s.publish(func(w io.Writer) (string, error) {
		_, err := io.Copy(w, io.NewSectionReader(f, rest.from, a.size))
		return a.name(), err
	})
	if err == nil {
		s.noteAside(a)
	} else if errors.Is(err, ErrNoSpace) {
		return nil
	}
	return err
}

func (s *Store) setAside(now clock.Time, files []*segment) error {
	if len(files) == 0 {
		return nil
	}
	for _, g := range files {
		a := g.aside(now)
		err := s.opts.FS.Rename(s.path(g.name()), s.path(a.name()))
		if err == nil {
			s.noteAside(a)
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
func (s *Store) trimAside(now clock.Time, agreed bool) error {
	_, disk := s.room()
	var names []string
	s.mu.Lock()
	s.aside = slices.DeleteFunc(s.aside, func(a asideFile) bool {
		goes := disk.Short || agreed && now.Sub(s.redate(clock.From(time.UnixMilli(a.ms)))) >= s.opts.Retain
		if goes {
			names = append(names, a.name())
		}
		return goes
	})
	s.mu.Unlock()
	return s.remove(names...)
}
