// Package store keeps one replica's log and checkpoints on disk.
//
// Invariants:
//   - A record is fsynced before the next is written, so a crash can tear only the last.
//   - Files are never changed in place. A later record, or a later segment, overrides earlier ones.
//   - The log reaches back to the newest checkpoint that it has been matched with.
//
// Write is for one goroutine. Everything else may be called beside it.
package store

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configure a store.
type Options struct {
	FS  vfs.FS
	Dir string
	// Retain is how long entries stay after a checkpoint has made them unnecessary.
	Retain time.Duration
	// MayBeFull lets Start succeed with no room for its segment. Writes fail with ErrNoSpace until there is some.
	MayBeFull bool
	// SegmentBytes and TailBytes (entries kept in memory) have defaults.
	SegmentBytes int64
	TailBytes    int
}

// Owner is the node that a directory belongs to, as it was last started.
type Owner struct {
	Addr  string   `json:"addr"`
	Peers []string `json:"peers"`
	// Growing marks a node whose Peers have gained one that its log does not know of.
	Growing bool `json:"growing,omitempty"`
	// Newcomers are those peers, each with the Version of the last start that did not list it. Format 2 has none.
	Newcomers map[string]uint64 `json:"newcomers,omitempty"`
	// Version is that of the membership at its start, or as it caught up from an empty disk.
	Version uint64 `json:"version,omitempty"`
	// Cluster is the one that it belonged to at its start, if it knew.
	Cluster uint64 `json:"cluster,omitempty"`
	// Unforced says that it was not told to stand alone. Left is the cluster that it gave up, if it was.
	Unforced bool   `json:"unforced,omitempty"`
	Left     uint64 `json:"left,omitempty"`
}

// Store is an open, locked data directory.
type Store struct {
	opts Options
	lock io.Closer

	writing sync.Mutex // guards the next block; taken before mu
	owner   Owner
	active  vfs.File
	mark    vfs.File
	nextSeq uint64
	scratch []byte
	unbegun bool     // Start had no room for its segment
	voided  []string // files that Start removes before it begins a segment
	garbage []string // and after
	// Likewise the segments that it moves to the past.
	shelveFirst, shelveAfter superseded
	// And those that it sets aside.
	asideFirst, asideAfter []*segment
	unread                 remainder

	// readBack is set when entries were read that are no longer in memory. The log then stays in the page cache,
	// since a leader reads for a follower that trails, and commits nothing while it waits for the disk.
	readBack atomic.Bool

	// refused is set while Write fails for lack of room, which free bytes do not show if inodes or a quota ran out.
	refused atomic.Bool

	// layout is shared to read at an offset or delete a file, and held to replace one. It is taken before mu.
	layout sync.RWMutex

	// placing is held to give a file its name, and is taken last. Once closed, the directory may be another store's.
	placing sync.Mutex
	closed  bool

	mu          sync.Mutex
	state       State
	log         index
	segments    []*segment   // oldest first; the last is active
	past        []*segment   // oldest first
	checkpoints []checkpoint // oldest first
	timeline    timeline
	aside       []asideFile
	temporaries uint64
	holds       int
	disk        Disk
	damage      error
	fault       error
}

// Owner returns the node that last wrote the directory; it is zero for a new one.
func (s *Store) Owner() Owner { return s.owner }

// Damage says why entries that were once durable are missing, or is nil.
func (s *Store) Damage() error { return s.damage }

// Damaged reports whether there is any Damage.
func (s *Store) Damaged() bool { return s.damage != nil }

// Fault returns the first failure to read the log or a checkpoint since Open.
func (s *Store) Fault() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fault
}

func (s *Store) noteFault(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fault == nil {
		s.fault = err
	}
}

// Durable returns the stored state and the end of the stored log.
func (s *Store) Durable() (State, Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state, s.log.last
}

// Membership returns the data of the last membership entry up to index, or nil.
func (s *Store) Membership(index uint64) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.membershipAt(index)
}

// Close releases the directory.
func (s *Store) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.placing.Lock()
	s.closed = true
	s.placing.Unlock()
	var errs []error
	for _, c := range []io.Closer{s.active, s.mark, s.lock} {
		if c != nil {
			errs = append(errs, c.Close())
		}
	}
	s.active, s.mark, s.lock = nil, nil, nil
	return errors.Join(errs...)
}

func (s *Store) path(name string) string { return s.opts.FS.PathJoin(s.opts.Dir, name) }

// IsData reports whether a file of this name is part of a log.
func IsData(name string) bool {
	_, segment := parseSegmentName(name)
	_, checkpoint := parseCheckpointName(name)
	_, past := parsePastName(name)
	_, aside := parseAsideName(name)
	return segment || past || aside || checkpoint || isStash(name) || name == markName
}

func (s *Store) syncDir(dir string) error { return SyncDir(s.opts.FS, dir) }

// SyncDir makes the names in a directory durable.
func SyncDir(files vfs.FS, dir string) error {
	d, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// remove deletes files durably. One that is already gone is no error.
func (s *Store) remove(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	s.layout.RLock()
	defer s.layout.RUnlock()
	for _, name := range names {
		if err := s.opts.FS.RemoveAll(s.path(name)); err != nil {
			return err
		}
	}
	return s.syncDir(s.opts.Dir)
}
