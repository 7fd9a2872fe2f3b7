package store

import (
	"errors"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Disk describes what a node keeps, and how much room it has.
type Disk struct {
	// First is the oldest entry from which all are kept, and Since is when its segment began.
	First uint64     `json:"first_index"`
	Since clock.Time `json:"since"`
	// Checkpoint is the index of the newest checkpoint, or 0.
	Checkpoint uint64 `json:"checkpoint_index"`
	Bytes      int64  `json:"bytes"`
	// Filling means that it lacks entries of the retention period, and has room to fetch them.
	Filling bool `json:"filling"`
	// Cramped means that it has no room to fetch any.
	Cramped bool `json:"-"`
	// Short means that room is running out, and only a newer checkpoint can make more.
	Short bool `json:"short"`
	// Tight means that it is nearly full, and has no room for stashes.
	Tight bool `json:"-"`
	// Full means that the node has stopped taking proposals for lack of room.
	Full bool `json:"full"`
	// Exhausted means that it takes no entries from the leader either, to keep room for a checkpoint.
	Exhausted bool `json:"exhausted"`
}

// Disk returns the figures as of the last Trim. A checkpoint that replaced the log since shows in First and Filling.
func (s *Store) Disk() Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.disk
}

// Trim deletes what is too old, or what it must to make room. It never passes
// covered, the newest checkpoint that a majority holds, nor applied. While covered is 0, now may be a wrong clock's, and nothing expires.
func (s *Store) Trim(now clock.Time, covered, applied uint64) error {
	if err := errors.Join(s.saveTimeline(), s.trimAside(now, covered > 0)); err != nil {
		return err
	}
	missing, _ := s.room()
	if err := s.retire(now, missing > 0, covered > 0); err != nil && !errors.Is(err, ErrNoSpace) {
		return err
	}
	if err := s.remove(s.unlink(now, covered, applied, missing)...); err != nil {
		return err
	}
	missing, disk := s.room()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disk = disk
	s.disk.Full = disk.Full || s.refused.Load()
	s.disk.Filling, s.disk.Cramped = len(s.gaps(now, missing)) > 0, s.cramped(missing)
	s.disk.First, s.disk.Since = s.oldest().first, s.redate(s.oldest().created)
	for _, g := range slices.Concat(s.past, s.segments) {
		s.disk.Bytes += g.size
	}
	for _, a := range s.aside {
		s.disk.Bytes += a.size
	}
	for _, c := range s.checkpoints {
		s.disk.Bytes += c.size
		s.disk.Checkpoint = c.Index
	}
	return nil
}

// Hold puts off trimming until release is called, unless the disk runs short.
func (s *Store) Hold() (release func()) {
	add := func(n int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.holds += n
	}
	add(1)
	return func() { add(-1) }
}

// room returns how many more bytes should be free, and how bad things are.
func (s *Store) room() (missing int64, disk Disk) { return s.roomAfter(0) }

// roomAfter is what room would return once size more bytes are written.
func (s *Store) roomAfter(size int64) (missing int64, disk Disk) {
	usage, err := s.opts.FS.GetDiskUsage(s.opts.Dir)
	if err != nil || usage.TotalBytes == 0 {
		return 0, disk
	}
	var checkpoint int64
	s.mu.Lock()
	for _, c := range s.checkpoints {
		checkpoint = c.size
	}
	s.mu.Unlock()
	spare, reserve := int64(usage.AvailBytes)-size-checkpoint, int64(min(usage.TotalBytes/12, 256<<20))
	missing = 4*reserve + checkpoint - spare
	return missing, Disk{Short: missing > 0, Tight: spare < 2*reserve, Full: spare < reserve, Exhausted: spare < reserve/2}
}

// retire ends a segment that fills too slowly, so that it can be trimmed in time.
func (s *Store) retire(now clock.Time, short, trimming bool) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	g, header := s.segments[len(s.segments)-1], segmentHeader{State: s.state, Prev: s.log.last}
	s.mu.Unlock()
	age := now.Sub(g.created)
	if trimming { // Then now is the agreed time, and a date after it is a fast clock's.
		age = age.Abs()
	}
	old := age > min(max(s.opts.Retain/4, time.Second), time.Hour)
	newest, _ := s.Checkpoint()
	if newest.Index < g.first || !old && !short {
		return nil
	}
	return s.rotate(now, header)
}

// unlink forgets the files that can go, and returns their names.
func (s *Store) unlink(now clock.Time, covered, applied uint64, missing int64) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	usable := 0
	for usable < len(s.checkpoints) && s.checkpoints[usable].Index <= applied {
		usable++
	}
	if usable == 0 || s.holds > 0 && missing <= 0 {
		return nil
	}
	// The one before the newest is kept, with its log, in case the newest rots.
	keep := s.checkpoints[max(usable-2, 0)].Index
	names := s.unlinkPast(now, covered, &missing)
	names = append(names, s.unlinkSegments(now, min(keep, covered), &missing)...)
	if missing > 0 {
		keep = s.checkpoints[usable-1].Index
		names = append(names, s.unlinkSegments(now, min(keep, covered), &missing)...)
	}
	// Raft sends a checkpoint to a peer that is further behind than this.
	if usable > 1 {
		s.log.advance(min(keep, covered))
	}
	return append(names, s.dropCheckpoints(keep)...)
}

// expired reports whether a file ended before the retention period. If a fast clock dated its end, the later files say. It needs mu.
func (s *Store) expired(now, ended clock.Time, later ...[]*segment) bool {
	for _, files := range later {
		for n := 0; n < len(files) && ended > now; n++ {
			ended = files[n].created
		}
	}
	return now.Sub(s.redate(ended)) >= s.opts.Retain
}

func (s *Store) unlinkSegments(now clock.Time, upTo uint64, missing *int64) []string {
	n := 0
	for limit := segmentFor(s.segments, upTo+1); n < limit; n++ {
		if *missing <= 0 && !s.expired(now, s.segments[n+1].created, s.segments[n+2:]) {
			break
		}
		*missing -= s.segments[n].size
	}
	names := segmentNames(s.segments[:n])
	s.segments = s.segments[n:]
	s.log.advance(min(s.segments[0].first-1, upTo))
	return names
}
