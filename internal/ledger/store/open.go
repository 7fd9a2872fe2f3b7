package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/model/clock"
)

const (
	lockName = "LOCK"
	// markName says how far the log was fsynced. It is written after the fsync
	// and may lag, so a log that ends before it is damaged rather than torn.
	markName        = "MARK"
	temporarySuffix = ".tmp"
)

// Open locks and reads a directory but changes nothing, so that the caller can
// look at Owner and Damage before it calls Start.
func Open(opts Options) (*Store, error) {
	if err := opts.FS.MkdirAll(opts.Dir, 0o700); err != nil {
		return nil, err
	}
	opts.TailBytes = cmp.Or(opts.TailBytes, 32<<20)
	if opts.SegmentBytes == 0 {
		usage, _ := opts.FS.GetDiskUsage(opts.Dir)
		opts.SegmentBytes = int64(min(max(usage.TotalBytes/64, 1<<20), 64<<20))
	}
	s := &Store{opts: opts, nextSeq: 1}
	var err error
	if s.lock, err = opts.FS.Lock(s.path(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another server using it? %w", opts.Dir, err)
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Start drops what Open found torn, sets aside what damage has cut off, and begins a new segment.
func (s *Store) Start(now clock.Time, owner Owner) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.owner = owner
	// Nothing has checked this node's clock yet, and a slow one would make all entries so far look old.
	if n := len(s.segments); n > 0 {
		now = max(now, s.redate(s.segments[n-1].created))
	}
	s.temporaries = s.nextSeq << 20 // unlike those of a checkpoint still being written from before a reopening
	// A killed process leaves records that were read back but never fsynced.
	if n := len(s.segments); n > 0 {
		f, err := s.opts.FS.OpenReadWrite(s.path(s.segments[n-1].name()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	// A parent that may not be read cannot have had the directory made in it just now.
	for _, dir := range []string{s.opts.Dir, s.opts.FS.PathDir(filepath.Clean(s.opts.Dir))} {
		if err := s.syncDir(dir); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	// These go first, or a crash could leave them behind a segment that does not void them.
	err := s.remove(s.voided...)
	if err == nil {
		err = s.copyAside(now, s.unread)
	}
	if err == nil {
		err = s.setAside(now, s.asideFirst)
	}
	if err == nil {
		err = s.shelve(now, s.shelveFirst)
	}
	if err != nil {
		return err
	}
	if s.mark, err = s.opts.FS.OpenReadWrite(s.path(markName), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	err = s.rotate(now, segmentHeader{State: s.state, Prev: s.log.last, Fresh: len(s.segments) == 0, Kept: s.shelveAfter.kept})
	// A log that needs repair cannot do without the new segment, which voids the rest.
	if whole := len(s.segments) > 0 && s.damage == nil; errors.Is(err, ErrNoSpace) && s.opts.MayBeFull && whole {
		s.unbegun = true
	} else if err != nil {
		return err
	}
	if err := s.remove(s.garbage...); err != nil {
		return err
	}
	if err := s.setAside(now, s.asideAfter); err != nil {
		return err
	}
	return s.shelve(now, s.shelveAfter)
}

// begin starts the segment that Start had no room for: the last one may end in a torn record. It needs writing.
func (s *Store) begin(now clock.Time) error {
	if !s.unbegun {
		return nil
	}
	s.mu.Lock()
	last, header := s.segments[len(s.segments)-1], segmentHeader{State: s.state, Prev: s.log.last}
	s.mu.Unlock()
	return s.rotate(max(now, last.created), header)
}

func (s *Store) load() error {
	if err := s.list(); err != nil {
		return err
	}
	s.loadTimeline()
	newest, err := s.loadCheckpoints()
	if err != nil {
		return err
	}
	s.log = newIndex(newest.Position)
	last := s.lastOwner()
	if err := s.loadSegments(newest.Index); err != nil {
		return err
	}
	s.owner.Cluster, s.owner.Unforced = last.Cluster, last.Unforced
	empty := len(s.segments) == 0
	if !s.log.holds(newest.Position) {
		// The node stopped while installing a checkpoint, or its log is damaged.
		s.supersede(min(s.state.Commit, newest.Index))
		s.log = newIndex(newest.Position)
	}
	s.log.remember(newest)
	s.voidPastAfter(newest.Index)
	if len(s.segments) == 0 {
		s.garbage = append(s.garbage, s.dropCheckpoints(newest.Index)...)
	}
	s.log.memberships = slices.Insert(s.log.memberships, 0, membershipEntry{0, newest.Membership})
	s.state.Commit = max(min(s.state.Commit, s.log.last.Index), newest.Index)
	s.state.Partial = s.state.Partial || s.damage != nil || empty
	if s.state.Term < s.log.last.Term {
		s.state.Term, s.state.Vote = s.log.last.Term, 0
	}
	return nil
}

// lastOwner asks only the newest segment: damage may end the log at an earlier start.
func (s *Store) lastOwner() Owner {
	if len(s.segments) == 0 {
		return Owner{}
	}
	r, err := s.openSegment(s.segments[len(s.segments)-1])
	if err != nil {
		return Owner{}
	}
	defer r.Close()
	return r.header.Owner
}

func (s *Store) list() error {
	names, err := s.opts.FS.List(s.opts.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		info, err := s.opts.FS.Stat(s.path(name))
		if errors.Is(err, fs.ErrNotExist) && (isStash(name) || !IsData(name)) {
			continue // A writer from before a reopening has cleared it away.
		} else if err != nil {
			return err
		}
		if g, ok := parseSegmentName(name); ok {
			g.size, s.nextSeq = info.Size(), g.seq+1
			s.segments = append(s.segments, g)
		} else if g, ok := parsePastName(name); ok {
			g.size = info.Size()
			s.addPast(g)
		} else if a, ok := parseAsideName(name); ok {
			a.size = info.Size()
			s.aside = append(s.aside, a)
		} else if index, ok := parseCheckpointName(name); ok {
			s.checkpoints = append(s.checkpoints, checkpoint{Position: Position{Index: index}, size: info.Size()})
		} else if strings.HasPrefix(name, temporaryPrefix) && strings.HasSuffix(name, temporarySuffix) {
			s.voided = append(s.voided, name) // It may be what has filled the disk.
		}
	}
	return nil
}

// loadCheckpoints returns the newest sound checkpoint, which is zero if there is none.
func (s *Store) loadCheckpoints() (checkpoint, error) {
	for n := len(s.checkpoints) - 1; n >= 0; n-- {
		c := &s.checkpoints[n]
		if err := s.readCheckpoint(c, io.Discard, drain); !errors.Is(err, ErrCorrupt) {
			return *c, err
		}
		s.garbage = append(s.garbage, c.name())
		s.checkpoints = s.checkpoints[:n]
	}
	return checkpoint{}, nil
}

// loadSegments indexes the segments that hold the entries after a checkpoint.
func (s *Store) loadSegments(checkpoint uint64) error {
	mark, err := s.readMark()
	if err != nil {
		return err
	}
	s.nextSeq = max(s.nextSeq, mark.seq+1)
	start := segmentFor(s.segments, checkpoint+1)
	if start < 0 && (len(s.segments) > 0 || mark.seq > 0) {
		s.damage = fmt.Errorf("%s: %w: no sound checkpoint or segment leads to entry %d", s.opts.Dir, ErrCorrupt, checkpoint+1)
		s.discardFrom(0)
	}
	if start < 0 {
		return nil
	}
	var end logEnd
	for n := start; n < len(s.segments); n++ {
		g := s.segments[n]
		next, header, err := s.loadSegment(g, n == start)
		if errors.Is(err, ErrCorrupt) {
			s.damage = err
			s.discardFrom(n)
			if n == start {
				s.supersede(g.first - 1)
			} else {
				s.unread = remainder{s.segments[n-1], end.offset}
			}
			return nil
		} else if err != nil {
			return err
		}
		if end = next; header.Fresh && n == start {
			s.shelveFirst = superseded{s.segments[:n], header.Kept}
			s.segments, start, n = s.segments[n:], 0, 0
		}
	}
	if end.continues || end.seq < mark.seq || end.seq == mark.seq && end.offset < mark.offset {
		s.unread = remainder{s.segments[len(s.segments)-1], end.offset}
		s.damage = fmt.Errorf("%s at byte %d: %w: entries after %d were saved but cannot be read",
			s.path(s.segments[len(s.segments)-1].name()), end.offset, ErrCorrupt, s.log.last.Index)
	}
	return nil
}

// logEnd is a place in the segments.
type logEnd struct {
	seq       uint64
	offset    int64
	continues bool // sound records lie beyond an unsound one here
}

func (s *Store) loadSegment(g *segment, first bool) (end logEnd, header segmentHeader, err error) {
	r, err := s.openSegment(g)
	if err != nil {
		return end, header, err
	}
	defer r.Close()
	switch prev := r.header.Prev; {
	case first:
		s.log = newIndex(prev)
	case s.log.holds(prev):
		s.log.cut(prev.Index)
	default:
		return end, header, fmt.Errorf("%s: %w: entries between %d and this segment were saved but cannot be read",
			s.path(g.name()), ErrCorrupt, s.log.last.Index)
	}
	s.owner, s.state = r.header.Owner, r.header.State
	err = r.each(func(offset int64, state State, entries []*pb.Entry) {
		s.state = state
		s.log.add(entries, g, offset, s.opts.TailBytes)
	})
	return logEnd{g.seq, r.offset, r.continues()}, r.header, err
}

// supersede gives up the log, and keeps its entries up to a committed one.
func (s *Store) supersede(kept uint64) {
	s.shelveAfter, s.segments = superseded{s.segments, kept}, nil
}

// voidPastAfter gives up what a log that has fallen back to an earlier checkpoint will hold again.
func (s *Store) voidPastAfter(checkpoint uint64) {
	for n := len(s.past) - 1; n >= 0 && s.past[n].last > checkpoint; n-- {
		s.asideFirst, s.past = append(s.asideFirst, s.past[n]), s.past[:n]
	}
}

func (s *Store) discardFrom(n int) {
	s.asideAfter = append(s.asideAfter, s.segments[n:]...)
	s.segments = s.segments[:n]
}

// readMark treats a missing or unsound mark as saying nothing.
func (s *Store) readMark() (logEnd, error) {
	f, err := s.opts.FS.Open(s.path(markName))
	if errors.Is(err, fs.ErrNotExist) {
		return logEnd{}, nil
	} else if err != nil {
		return logEnd{}, err
	}
	defer f.Close()
	if b, err := readFrame(f); err == nil && len(b) == 17 && readable(int(b[0])) {
		return logEnd{seq: binary.LittleEndian.Uint64(b[1:]), offset: int64(binary.LittleEndian.Uint64(b[9:]))}, nil
	}
	return logEnd{}, nil
}

// writeMark ignores failure: a mark that lags only detects less.
func (s *Store) writeMark(g *segment) {
	payload := binary.LittleEndian.AppendUint64([]byte{format}, g.seq)
	_, _ = s.mark.WriteAt(newFrame(binary.LittleEndian.AppendUint64(payload, uint64(g.size))), 0)
}
