package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/model/clock"
)

// maxRecord bounds what must be read, and checksummed, to fetch one old entry.
const maxRecord = 2 << 20

// The log is seldom read back. Left in the page cache it would take ever more memory,
// and a virtual machine pays more to touch a page for the first time than to write it.
const uncacheEvery = 4 << 20

// ErrNoSpace means that the disk refused a write. Nothing is lost, and the
// same call may be made again. After any other error the store is unusable.
var ErrNoSpace = errors.New("no space left for the log")

// Update is one of Raft's requests to storage.
type Update struct {
	State State // zero if unchanged
	// Install, if set, replaces the log with a checkpoint given to ReceiveCheckpoint.
	Install Position
	Entries []*pb.Entry
	// Version, if higher, replaces that of the Owner.
	Version uint64
}

// Write makes a run of updates durable, with as few fsyncs as it can.
func (s *Store) Write(now clock.Time, updates []Update) (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	defer func() { s.refused.Store(errors.Is(err, ErrNoSpace)) }()
	if err := s.begin(now); err != nil {
		return err
	}
	state, _ := s.Durable()
	var entries []*pb.Entry
	for _, u := range updates {
		if err := s.raiseVersion(now, u.Version); err != nil {
			return err
		}
		if u.State != (State{}) {
			state = u.State
		}
		if u.Install.Index > 0 {
			if err := s.install(now, state, u.Install); err != nil {
				return err
			}
			entries = nil
		}
		if len(entries) > 0 && len(u.Entries) > 0 {
			entries = entries[:max(int64(u.Entries[0].GetIndex()-entries[0].GetIndex()), 0)]
		}
		entries = append(entries, u.Entries...)
	}
	if len(entries) == 0 {
		return s.writeState(state)
	}
	for len(entries) > 0 {
		part := Prefix(entries, maxRecord)
		if err := s.writeEntries(now, state, part); err != nil {
			return err
		}
		entries = entries[len(part):]
	}
	return nil
}

func (s *Store) raiseVersion(now clock.Time, version uint64) (err error) {
	if old := s.owner.Version; version > old {
		state, last := s.Durable()
		s.owner.Version = version
		if err = s.rotate(now, segmentHeader{State: state, Prev: last}); err != nil {
			s.owner.Version = old
		}
	}
	return err
}

// writeState skips the disk if only the commit index moved, which Raft can
// relearn, unless that commits a membership.
func (s *Store) writeState(state State) error {
	old, _ := s.Durable()
	if old.Term == state.Term && old.Vote == state.Vote && old.Partial == state.Partial && bytes.Equal(s.Membership(old.Commit), s.Membership(state.Commit)) {
		return nil
	}
	return s.writeRecord(state, nil)
}

func (s *Store) writeEntries(now clock.Time, state State, entries []*pb.Entry) error {
	first := entries[0].GetIndex()
	s.mu.Lock()
	g, header := s.segments[len(s.segments)-1], segmentHeader{State: s.state, Prev: s.log.position(first - 1)}
	s.mu.Unlock()
	if g.size >= s.opts.SegmentBytes || first < g.first {
		if err := s.rotate(now, header); err != nil {
			return err
		}
	}
	state.Commit = min(state.Commit, entries[len(entries)-1].GetIndex())
	return s.writeRecord(state, entries)
}

func (s *Store) writeRecord(state State, entries []*pb.Entry) error {
	s.mu.Lock()
	g := s.segments[len(s.segments)-1]
	s.mu.Unlock()
	s.scratch = appendRecord(s.scratch[:0], state, entries)
	if _, err := s.active.WriteAt(s.scratch, g.size); err != nil {
		return writeError(err)
	}
	if err := s.active.SyncData(); err != nil {
		return fmt.Errorf("fsync of %s failed: %w", s.path(g.name()), err)
	}
	if g.size/uncacheEvery != (g.size+int64(len(s.scratch)))/uncacheEvery && !s.readBack.Swap(false) {
		uncache(s.active)
	}
	s.mu.Lock()
	s.state = state
	s.log.add(entries, g, g.size, s.opts.TailBytes)
	g.size += int64(len(s.scratch))
	s.mu.Unlock()
	s.writeMark(g)
	return nil
}

func writeError(err error) error {
	if vfs.IsNoSpaceError(err) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

// rotate starts a segment that follows header.Prev.
func (s *Store) rotate(now clock.Time, header segmentHeader) error {
	header.Owner = s.owner
	preamble := preambleFrame(header)
	g := &segment{seq: s.nextSeq, first: header.Prev.Index + 1, created: now - now%clock.Time(time.Millisecond), size: int64(len(preamble))}
	err := s.publish(func(w io.Writer) (string, error) {
		_, err := w.Write(preamble)
		return g.name(), err
	})
	if err != nil {
		return err
	}
	f, err := s.opts.FS.OpenReadWrite(s.path(g.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if s.active != nil {
		err = s.active.Close()
	}
	s.active, s.unbegun = f, false
	s.nextSeq++
	s.writeMark(g)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, g)
	if !header.Fresh {
		s.log.cut(header.Prev.Index)
	}
	return err
}

// install starts the log again after a received checkpoint.
func (s *Store) install(now clock.Time, state State, at Position) error {
	s.mu.Lock()
	n := slices.IndexFunc(s.checkpoints, func(c checkpoint) bool { return c.Position == at })
	var received checkpoint
	if n >= 0 {
		received = s.checkpoints[n]
	}
	kept := min(s.state.Commit, at.Index)
	s.mu.Unlock()
	if n < 0 {
		return fmt.Errorf("%w: the checkpoint at entry %d is gone", ErrCorrupt, at.Index)
	}
	state.Commit = at.Index
	if err := s.rotate(now, segmentHeader{State: state, Prev: at, Fresh: true, Kept: kept}); err != nil {
		return err
	}
	s.mu.Lock()
	last := len(s.segments) - 1
	old, garbage := superseded{s.segments[:last], kept}, s.dropCheckpoints(at.Index)
	s.segments, s.state, s.log = s.segments[last:], state, newIndex(at)
	s.log.memberships = []membershipEntry{{0, received.Membership}}
	s.log.remember(received)
	s.disk.First, s.disk.Filling = at.Index+1, true
	s.mu.Unlock()
	if err := s.shelve(now, old); err != nil {
		// Only a start can finish this, so it must not pass for a write that may be repeated.
		return fmt.Errorf("%w: cannot keep the entries before the checkpoint: %s", ErrCorrupt, err.Error())
	}
	return s.remove(garbage...)
}

const temporaryPrefix = "partial-"

// publish writes a file that appears whole, under the name that fill returns, or not at all.
func (s *Store) publish(fill func(io.Writer) (string, error)) error {
	return s.publishBy(fill, func(rename func() error) error { return rename() })
}

// publishBy leaves it to place whether, and under what lock, the file takes its name.
func (s *Store) publishBy(fill func(io.Writer) (string, error), place func(rename func() error) error) error {
	temporary, f, err := s.createTemporary()
	if err != nil {
		return writeError(err)
	}
	name, err := fill(f)
	if err == nil {
		if err = f.Sync(); err != nil {
			err = fmt.Errorf("fsync of %s failed: %w", temporary, err)
		}
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = place(func() error { return s.giveName(temporary, name) })
	}
	if err != nil {
		return errors.Join(writeError(err), s.opts.FS.Remove(temporary))
	}
	return s.syncDir(s.opts.Dir)
}

// createTemporary makes a file that the next start deletes.
func (s *Store) createTemporary() (path string, _ vfs.File, _ error) {
	s.mu.Lock()
	s.temporaries++
	path = s.path(fmt.Sprint(temporaryPrefix, s.temporaries, temporarySuffix))
	s.mu.Unlock()
	f, err := s.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, err
	}
	// Writing it out as it goes keeps a large file from delaying the log's own fsyncs.
	return path, vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: 4 << 20, NoSyncOnClose: true}), nil
}

func (s *Store) giveName(temporary, name string) error {
	s.placing.Lock()
	defer s.placing.Unlock()
	if s.closed {
		return fmt.Errorf("the data directory was closed while %s was being written", name)
	}
	return s.opts.FS.Rename(temporary, s.path(name))
}
