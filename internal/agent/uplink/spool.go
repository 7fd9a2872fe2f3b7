package uplink

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// Segments are small so that acknowledged ones are soon removed.
	segmentBytes = 256 << 10
	// A segment's name ends with its format's version.
	segmentKind   = ".spool"
	segmentSuffix = segmentKind + "1"
	asideFolder   = "rejected"
)

// ErrDamaged means that a batch no longer matches its checksum.
var ErrDamaged = errors.New("the spooled batch is damaged")

// Spool keeps batches on disk until they are acknowledged. A batch survives the death of the
// process once Append returns, and a power loss once Sync returns. It is safe for concurrent
// use, and holds two descriptors.
type Spool struct {
	// dir is held open for its lock.
	dir *os.File
	// syncParent makes the folder itself durable, once.
	syncParent func() error

	mu       sync.Mutex
	file     *os.File
	active   *segment
	last     uint64
	bytes    int64
	unsynced map[*segment]struct{}
}

type segment struct {
	path    string
	size    int64
	pending int
}

// Entry locates a batch.
type Entry struct {
	segment *segment
	offset  int64
	size    int
}

// Found is what an earlier process left.
type Found struct {
	// Pending is oldest first.
	Pending []Entry
	// DamagedBytes were passed over. A crash can leave one torn record.
	DamagedBytes int
}

// OpenSpool opens or creates the spool in dir, and locks it.
func OpenSpool(dir string) (*Spool, Found, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, Found{}, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, Found{}, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		folder.Close()
		return nil, Found{}, fmt.Errorf("cannot lock %s; is another agent using it? %w", dir, err)
	}
	s := &Spool{dir: folder, unsynced: map[*segment]struct{}{}}
	s.syncParent = sync.OnceValue(func() error { return syncParent(dir) })
	found, err := s.recover()
	if err != nil {
		folder.Close()
		return nil, Found{}, err
	}
	return s, found, nil
}

// recover never appends to an old segment, so a torn tail needs no repair.
func (s *Spool) recover() (Found, error) {
	var found Found
	files, err := os.ReadDir(s.dir.Name())
	if err != nil {
		return found, err
	}
	for _, file := range files {
		stem, _, _ := strings.Cut(file.Name(), segmentKind)
		number, err := strconv.ParseUint(stem, 10, 64)
		if err != nil || stem == file.Name() {
			continue
		}
		seg := &segment{path: filepath.Join(s.dir.Name(), file.Name())}
		if !strings.HasSuffix(seg.path, segmentSuffix) {
			return found, fmt.Errorf("%s is in a format that this version cannot read", seg.path)
		}
		data, err := os.ReadFile(seg.path)
		if err != nil {
			return found, err
		}
		seg.size = int64(len(data))
		found.DamagedBytes += scan(data, func(offset int, record []byte) {
			if record[stateAt] != stateDone {
				seg.pending++
				s.bytes += int64(len(record))
				found.Pending = append(found.Pending, Entry{seg, int64(offset), len(record)})
			}
		})
		s.last = number
		s.unsynced[seg] = struct{}{}
		if err := s.removeIfDone(seg); err != nil {
			return found, err
		}
	}
	return found, nil
}

// Append writes a batch. After an error the spool is still usable.
func (s *Spool) Append(batch []byte) (Entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.active == nil || s.active.size >= segmentBytes {
		if err := s.startSegment(); err != nil {
			return Entry{}, err
		}
	}
	record, seg := makeRecord(batch), s.active
	if _, err := s.file.WriteAt(record, seg.size); err != nil {
		// Closing the segment lets its space go as soon as it is acknowledged.
		return Entry{}, errors.Join(err, s.endSegment())
	}
	entry := Entry{seg, seg.size, len(record)}
	seg.size += int64(len(record))
	s.bytes += int64(len(record))
	seg.pending++
	s.unsynced[seg] = struct{}{}
	return entry, nil
}

func (s *Spool) startSegment() error {
	if err := s.endSegment(); err != nil {
		return err
	}
	s.last++
	path := filepath.Join(s.dir.Name(), fmt.Sprintf("%012d%s", s.last, segmentSuffix))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	s.file, s.active = file, &segment{path: path}
	return nil
}

func (s *Spool) endSegment() error {
	seg, file := s.active, s.file
	if seg == nil {
		return nil
	}
	s.active, s.file = nil, nil
	return errors.Join(file.Close(), s.removeIfDone(seg))
}

func (s *Spool) removeIfDone(seg *segment) error {
	if seg.pending > 0 {
		return nil
	}
	delete(s.unsynced, seg)
	return os.Remove(seg.path)
}

func (s *Spool) withFile(seg *segment, use func(*os.File) error) error {
	if seg == s.active {
		return use(s.file)
	}
	return withPath(seg.path, use)
}

func withPath(path string, use func(*os.File) error) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// Read returns a pending batch.
func (s *Spool) Read(e Entry) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := make([]byte, e.size)
	err := s.withFile(e.segment, func(file *os.File) error {
		_, err := file.ReadAt(record, e.offset)
		return err
	})
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || err == nil && leadingRecord(record) == nil {
		return nil, fmt.Errorf("%s at byte %d: %w", e.segment.path, e.offset, ErrDamaged)
	}
	if err != nil {
		return nil, err
	}
	return record[headerSize:], nil
}

// Done lets a batch go. Call it once for an entry. If it fails, or power is
// lost, the batch may be found pending again.
func (s *Spool) Done(e Entry) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	e.segment.pending--
	s.bytes -= int64(e.size)
	if e.segment.pending == 0 && e.segment != s.active {
		return s.removeIfDone(e.segment)
	}
	return s.withFile(e.segment, func(file *os.File) error {
		_, err := file.WriteAt([]byte{stateDone}, e.offset+int64(stateAt))
		return err
	})
}

// SetAside saves a batch that can never be delivered, and returns its path.
func (s *Spool) SetAside(batch []byte) (string, error) {
	folder := filepath.Join(s.dir.Name(), asideFolder)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(folder, "*.batch")
	if err != nil {
		return "", err
	}
	_, err = file.Write(batch)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		// Each further try would leave one more part of a file.
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

// Sync makes every pending batch survive a power loss. It does not hold up Append.
func (s *Spool) Sync() error {
	s.mu.Lock()
	var paths []string
	for seg := range s.unsynced {
		if seg.pending > 0 {
			paths = append(paths, seg.path)
		}
	}
	clear(s.unsynced)
	s.mu.Unlock()
	if len(paths) == 0 {
		return nil
	}
	var failed error
	for _, path := range paths {
		if err := withPath(path, (*os.File).Sync); !errors.Is(err, os.ErrNotExist) {
			failed = errors.Join(failed, err)
		}
	}
	return errors.Join(failed, s.dir.Sync(), s.syncParent())
}

func syncParent(dir string) error {
	parent, err := os.Open(filepath.Dir(filepath.Clean(dir)))
	if errors.Is(err, os.ErrPermission) {
		return nil // The folder cannot have been made there just now.
	} else if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Bytes is the room that pending batches take.
func (s *Spool) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Close syncs and unlocks the spool.
func (s *Spool) Close() error {
	err := s.Sync()
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(err, s.endSegment(), s.dir.Close())
}
