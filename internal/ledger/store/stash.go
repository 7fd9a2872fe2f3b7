package store

import (
	"bytes"
	"fmt"
	"io"
	"strings"
)

// A stash is a checkpoint of some part of the state, for this node alone. It only saves time: nothing is trimmed
// behind it, and one that is missing or damaged is done without. Its file has a checkpoint's layout.
const stashSuffix = ".stash"

func isStash(file string) bool { return strings.HasSuffix(file, stashSuffix) }

// SaveStash replaces the named stash with what the entries up to a committed one have built.
func (s *Store) SaveStash(name string, index uint64, content []byte) error {
	s.mu.Lock()
	held, c := s.log.spans(index), checkpoint{Position: s.log.position(index)}
	s.mu.Unlock()
	if !held {
		return fmt.Errorf("cannot stash entry %d, which is not in this node's log", index)
	}
	if _, disk := s.roomAfter(int64(len(content))); disk.Tight {
		return ErrNoSpace
	}
	return s.publish(func(file io.Writer) (string, error) {
		return name + stashSuffix, c.write(file, func(w io.Writer) error {
			_, err := w.Write(content)
			return err
		})
	})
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

// ReadStash returns the content of a stash that Stashed has found.
func (s *Store) ReadStash(name string) ([]byte, error) {
	f, err := s.opts.FS.Open(s.path(name + stashSuffix))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	err = new(checkpoint).read(f, func(r io.Reader) error {
		_, err := content.ReadFrom(r)
		return err
	})
	return content.Bytes(), err
}

// DropStash deletes a stash, if there is one.
func (s *Store) DropStash(name string) error { return s.remove(name + stashSuffix) }
