package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/model/clock"
)

// When the log starts again from a checkpoint, its segments are kept as the past: files of committed
// entries that Raft no longer reads, all before the first segment. The gaps between them are filled
// from other nodes, newest first, so that each piece can be checked against the entry after it.

// A file of the past has its segment's name, and then its last entry and when that was written.
const pastName = segmentName + ".%d-%d.past"

// ErrDiverged means that a sound file of the past does not lead to the entries after it.
var ErrDiverged = errors.New("the entries are of another history")

// ErrPartial means that a piece lacks entries, because its node's copy is damaged.
var ErrPartial = errors.New("its copy is damaged")

func parsePastName(name string) (*segment, bool) {
	var g segment
	_, err := fmt.Sscanf(name, pastName, &g.seq, &g.first, &g.created, &g.last, &g.ended)
	g.created *= clock.Time(time.Millisecond)
	g.ended *= clock.Time(time.Millisecond)
	return &g, err == nil && g.name() == name
}

// superseded are segments that a fresh one has replaced. Their entries up to kept are committed.
type superseded struct {
	segments []*segment
	kept     uint64
}

// shelve moves segments to the past. After a crash it is called again with those that are left.
func (s *Store) shelve(now clock.Time, old superseded) error {
	var live []*segment
	var dead []string
	for n, g := range old.segments {
		if end, _ := spanOf(old.segments, n, old.kept+1); end > g.first {
			live = append(live, g)
		} else {
			dead = append(dead, g.name())
		}
	}
	if err := s.remove(dead...); err != nil || len(live) == 0 {
		return err
	}
	for n, g := range live {
		kept := &segment{seq: g.seq, first: g.first, last: old.kept, created: g.created, ended: now, size: g.size}
		if n+1 < len(live) {
			kept.last, kept.ended = live[n+1].first-1, live[n+1].created
		}
		s.mu.Lock()
		if next := s.pastAfter(g.first); next < len(s.past) {
			kept.last = min(kept.last, s.past[next].first-1)
		}
		s.mu.Unlock()
		if err := s.opts.FS.Rename(s.path(g.name()), s.path(kept.name())); err != nil {
			return writeError(err)
		}
		s.addPast(kept)
	}
	return s.syncDir(s.opts.Dir)
}

// pastAfter returns the place of the first file of the past that starts after entry i. It needs mu.
func (s *Store) pastAfter(i uint64) int {
	n, _ := slices.BinarySearchFunc(s.past, i+1, func(g *segment, first uint64) int { return cmp.Compare(g.first, first) })
	return n
}

func (s *Store) addPast(g *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.past = slices.Insert(s.past, s.pastAfter(g.first), g)
}

// oldest returns the file from which the entries run without a gap. It needs mu.
func (s *Store) oldest() *segment {
	g := s.segments[0]
	for n := len(s.past) - 1; n >= 0 && s.past[n].last+1 == g.first; n-- {
		g = s.past[n]
	}
	return g
}

// holder returns the file with entry i, the index after its live entries (limit at most), and the file that takes over there.
func (s *Store) holder(i, limit uint64) (g *segment, end uint64, next *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := segmentFor(s.segments, i); n >= 0 {
		end, next = spanOf(s.segments, n, limit)
		return s.segments[n], end, next
	}
	n := s.pastAfter(i) - 1
	if n < 0 || s.past[n].last < i {
		return nil, 0, nil
	}
	if g = s.past[n]; n+1 < len(s.past) {
		next = s.past[n+1]
	} else if len(s.segments) > 0 {
		next = s.segments[0]
	}
	if next != nil && next.first != g.last+1 {
		next = nil
	}
	return g, g.last + 1, next
}

// Gap is a run of committed entries that this node lacks.
type Gap struct {
	From, To uint64
	// AsIs makes Fill take a partial piece. The file is then damaged here too, until a scrub can mend it.
	AsIs bool

	next *segment // the file after it
}

// Gaps lists those within the retention period, newest first. There are none while room is scarce.
func (s *Store) Gaps(now clock.Time) []Gap {
	missing, _ := s.room()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gaps(now, missing)
}

func (s *Store) cramped(missing int64) bool { return missing != 0 && missing+2*s.opts.SegmentBytes > 0 }

// gaps needs mu.
func (s *Store) gaps(now clock.Time, missing int64) (gaps []Gap) {
	if s.cramped(missing) {
		return nil
	}
	next := s.segments[0]
	for _, g := range slices.Backward(append([]*segment{{}}, s.past...)) {
		if g.last+1 < next.first && now.Sub(s.redate(next.created)) < s.opts.Retain {
			gaps = append(gaps, Gap{From: g.last + 1, To: next.first - 1, next: next})
		}
		next = g
	}
	return gaps
}

// pieceHeader comes before the entries that CopyPiece writes.
type pieceHeader struct {
	Prev    Position   `json:"prev"`
	Created clock.Time `json:"created"`
	Ended   clock.Time `json:"ended"`
	// Sent is the sender's time, which may have yet to make a leap.
	Sent clock.Time `json:"sent,omitempty"`
	// Lost counts the entries at its end that cannot be read. Prev may then lack its term.
	Lost uint64 `json:"lost,omitempty"`
}

// CopyPiece writes, for another node's Fill, the last of the committed entries from..to: as many as one file holds.
func (s *Store) CopyPiece(now clock.Time, from, to uint64, w io.Writer) error {
	g, end, next := s.holder(to, to+1)
	if g == nil {
		return ErrTrimmed
	}
	content, err := s.readSegment(g, end, next)
	entries := content.entries
	if errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrDiverged) {
		// An entry that was not yet committed may have been overridden beyond the damage.
		entries = slices.DeleteFunc(entries, func(e *pb.Entry) bool { return e.GetIndex() > content.commit })
	} else if err != nil {
		return err
	}
	from = max(from, g.first)
	header := pieceHeader{Prev: Position{Index: from - 1}, Created: g.created, Ended: cmp.Or(g.ended, now), Sent: now}
	if _, after := s.span(g); after != nil {
		header.Ended = after.created
	}
	s.mu.Lock()
	header.Created, header.Ended = s.redate(header.Created), s.redate(header.Ended)
	s.mu.Unlock()
	sound := uint64(len(entries))
	if from == g.first && content.header != nil {
		header.Prev = content.header.Prev
	} else if from > g.first && from-g.first <= sound {
		header.Prev = PositionOf(entries[from-1-g.first])
	}
	entries = entries[min(from-g.first, sound):min(to+1-g.first, sound)]
	header.Lost = to + 1 - from - uint64(len(entries))
	if _, err := w.Write(preambleFrame(header)); err != nil {
		return err
	}
	return eachOf(entries, copier(w))
}

// Fill stores what CopyPiece wrote for a gap, and returns its size.
func (s *Store) Fill(now clock.Time, gap Gap, copied io.Reader) (int64, error) {
	header, _, err := readPreamble[pieceHeader](copied)
	if err != nil {
		return 0, err
	}
	if behind := now.Sub(header.Sent).Truncate(time.Millisecond); header.Sent != 0 && behind > minLeap {
		header.Created, header.Ended = header.Created.Add(behind), header.Ended.Add(behind)
	}
	g := &segment{first: header.Prev.Index + 1, last: gap.To, created: header.Created, ended: header.Ended}
	if g.first < gap.From || g.first > gap.To || now.Sub(g.ended) >= s.opts.Retain {
		return 0, ErrTrimmed
	}
	if header.Lost > 0 && !gap.AsIs {
		return 0, ErrPartial
	}
	entries, err := readCopied(copied, g.first, g.last-header.Lost)
	if err != nil {
		return 0, err
	}
	if header.Lost == 0 && !s.leadsTo(entries[len(entries)-1], gap.next) {
		return 0, ErrDiverged
	}
	err = s.publishBy(func(w io.Writer) (_ string, err error) {
		_, g.size, err = writeSegment(w, g, segmentHeader{Prev: header.Prev}, State{}, entries)
		return g.name(), err
	}, func(rename func() error) error {
		s.writing.Lock() // so that no segments are being shelved
		defer s.writing.Unlock()
		s.mu.Lock()
		n := s.pastAfter(g.last)
		wanted := s.active != nil && g.last < s.segments[0].first && (n == 0 || s.past[n-1].last < g.first)
		s.mu.Unlock()
		if !wanted {
			return errors.New("the log has changed meanwhile")
		}
		if err := rename(); err != nil {
			return err
		}
		s.addPast(g)
		return nil
	})
	if err != nil {
		return 0, err
	}
	return g.size, nil
}

// unlinkPast forgets the files of the past that can go, and returns their names. It needs mu.
func (s *Store) unlinkPast(now clock.Time, upTo uint64, missing *int64) []string {
	n := 0
	for ; n < len(s.past) && s.past[n].last <= upTo && (*missing > 0 || s.expired(now, s.past[n].ended, s.past[n+1:], s.segments)); n++ {
		*missing -= s.past[n].size
	}
	names := segmentNames(s.past[:n])
	s.past = s.past[n:]
	return names
}

// Disown moves a file of the past into a folder, which leaves a gap.
func (s *Store) Disown(rot *Rot, folder string) error {
	g := rot.segment
	if err := s.opts.FS.Rename(s.path(g.name()), s.opts.FS.PathJoin(folder, g.name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mu.Lock()
	s.past = slices.DeleteFunc(s.past, func(other *segment) bool { return other == g })
	s.mu.Unlock()
	return errors.Join(s.syncDir(folder), s.syncDir(s.opts.Dir))
}

func eachOf(entries []*pb.Entry, visit func(*pb.Entry) error) error {
	for _, e := range entries {
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}
