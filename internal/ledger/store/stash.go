package store

import (
	"fmt"
	"io"
	"strings"
)

// A stash is a checkpoint of some part of the state, for this node alone. It only saves time: nothing is trimmed
// behind it, and one that is missing or damaged is done without. Its file has a checkpoint's layout.
const stashSuffix = ".stash"

func isStash(file string) bool { return strings.HasSuffix(file, stashSuffix) }

// SaveStash replaces the named stash with what the entries up to a committed one have built. It gives up before the disk is tight.
func (s *Store) SaveStash(name string, index uint64, write func(io.Writer) error) error {
	s.mu.Lock()
	held, c := s.log.spans(index), checkpoint{Position: s.log.position(index)}
	s.mu.Unlock()
	if !held {
		return fmt.Errorf("cannot stash entry %d, which is not in this node's log", index)
	}
	return s.publish(func(file io.Writer) (string, error) {
		return name + stashSuffix, c.write(file, func(content io.Writer) error { return write(&sparing{store: s, out: content}) })
	})
}

// sparing goes on only while the disk could take all that it has written once more, and not be tight.
// So a stash that is too large ends well before the others would be dropped.
type sparing struct {
	store   *Store
	out     io.Writer
	written int64
}

func (w *sparing) Write(p []byte) (int, error) {
	w.written += int64(len(p))
	if _, disk := w.store.roomAfter(w.written); disk.Tight {
		return 0, ErrNoSpace
	}
	return w.out.Write(p)
}

// Stashed returns the entry of the named stash, or 0 if there is none that this log has built.
func (s *Store) Stashed(name string) uint64 {
	f, err := s.opts.FS.Open(s.path(name + stashSuffix))
	if err != nil {
		return 0
	}
	defer f.Close()
	c, _, err := readPreamble[checkpoint](f)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || !s.log.holds(c.Position) {
		return 0
	}
	return c.Index
}

// ReadStash gives read the content of a stash that Stashed has found. All of the file is checked, whatever read leaves.
func (s *Store) ReadStash(name string, read func(io.Reader) error) error {
	f, err := s.opts.FS.Open(s.path(name + stashSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	return new(checkpoint).read(f, func(r io.Reader) error {
		if err := read(r); err != nil {
			return err
		}
		return drain(r)
	})
}

// DropStash deletes a stash, if there is one.
func (s *Store) DropStash(name string) error { return s.remove(name + stashSuffix) }
