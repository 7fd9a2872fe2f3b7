package store

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// A checkpoint file is a preamble, frames of the state machine's bytes, and an empty frame.
const (
	checkpointName = "%020d.checkpoint"
	chunkBytes     = 256 << 10
)

// ErrNoCheckpoint means that the node holds no such checkpoint.
var ErrNoCheckpoint = errors.New("no checkpoint")

type checkpoint struct {
	Position
	Membership []byte     `json:"membership"`
	Terms      []Position `json:"terms,omitempty"`
	Openings   []Opening  `json:"openings,omitempty"`
	size       int64
}

func (c checkpoint) name() string { return fmt.Sprintf(checkpointName, c.Index) }

func parseCheckpointName(name string) (uint64, bool) {
	var c checkpoint
	_, err := fmt.Sscanf(name, checkpointName, &c.Index)
	return c.Index, err == nil && c.name() == name
}

// Checkpoint returns the newest checkpoint, if any, and the membership there.
func (s *Store) Checkpoint() (Position, []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.checkpoints) == 0 {
		return Position{}, nil
	}
	c := s.checkpoints[len(s.checkpoints)-1]
	return c.Position, c.Membership
}

// OldestCheckpoint returns the index of the oldest checkpoint that the log follows on from, or 0.
func (s *Store) OldestCheckpoint() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.checkpoints {
		if c.Index+1 >= s.oldest().first {
			return c.Index
		}
	}
	return 0
}

// SaveCheckpoint stores the state after a committed entry. It does nothing if
// there is a checkpoint as new.
func (s *Store) SaveCheckpoint(index uint64, write func(io.Writer) error) error {
	if newest, _ := s.Checkpoint(); index <= newest.Index {
		return nil
	}
	s.mu.Lock()
	held := s.log.spans(index)
	c := checkpoint{Position: s.log.position(index), Membership: s.log.membershipAt(index), Terms: s.log.termsUpTo(index), Openings: s.log.openings.upTo(index)}
	s.mu.Unlock()
	if !held {
		return fmt.Errorf("cannot checkpoint entry %d, which is not in this node's log", index)
	}
	return s.addCheckpoint(c, write)
}

// ReceiveCheckpoint stores a file that another node's CopyCheckpoint wrote.
func (s *Store) ReceiveCheckpoint(file io.Reader) error {
	c, _, err := readPreamble[checkpoint](file)
	if err != nil {
		return err
	}
	return s.addCheckpoint(c, func(w io.Writer) error {
		_, err := io.Copy(w, &chunkReader{in: file})
		return err
	})
}

func (s *Store) addCheckpoint(c checkpoint, write func(io.Writer) error) error {
	if err := s.publish(func(file io.Writer) (string, error) { return c.name(), c.write(file, write) }); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpoints = append(slices.DeleteFunc(s.checkpoints, func(old checkpoint) bool { return old.Index == c.Index }), c)
	slices.SortFunc(s.checkpoints, func(a, b checkpoint) int { return cmp.Compare(a.Index, b.Index) })
	return nil
}

func (c *checkpoint) write(file io.Writer, write func(io.Writer) error) error {
	if _, err := file.Write(preambleFrame(c)); err != nil {
		return err
	}
	chunks := &chunkWriter{out: file}
	buffered := bufio.NewWriter(chunks)
	err := errors.Join(write(buffered), buffered.Flush(), chunks.finish())
	c.size = chunks.size
	return err
}

// CopyCheckpoint writes a checkpoint's file to w, checking it on the way.
func (s *Store) CopyCheckpoint(index uint64, w io.Writer) error {
	err := s.readCheckpoint(&checkpoint{Position: Position{Index: index}}, w, drain)
	if errors.Is(err, ErrCorrupt) {
		s.noteFault(err)
	}
	return err
}

// ReadCheckpoint gives read the state machine's bytes, each checked before it is seen.
func (s *Store) ReadCheckpoint(index uint64, read func(io.Reader) error) error {
	return s.readCheckpoint(&checkpoint{Position: Position{Index: index}}, io.Discard, read)
}

func drain(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

// readCheckpoint fills in c from its file, and copies every byte that it reads to raw.
func (s *Store) readCheckpoint(c *checkpoint, raw io.Writer, read func(io.Reader) error) error {
	path := s.path(c.name())
	f, err := s.opts.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNoCheckpoint
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := c.read(io.TeeReader(f, raw), read); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (c *checkpoint) read(file io.Reader, read func(io.Reader) error) error {
	header, _, err := readPreamble[checkpoint](file)
	if err != nil {
		return err
	}
	c.Position, c.Membership, c.Terms, c.Openings = header.Position, header.Membership, header.Terms, header.Openings
	chunks := &chunkReader{in: file}
	// The reader's own error counts even if read has hidden it.
	if err = read(chunks); errors.Is(chunks.err, ErrCorrupt) {
		return chunks.err
	}
	return err
}

// dropCheckpoints forgets those before index and returns their names. It needs mu.
func (s *Store) dropCheckpoints(index uint64) []string {
	var names []string
	for len(s.checkpoints) > 0 && s.checkpoints[0].Index < index {
		names = append(names, s.checkpoints[0].name())
		s.checkpoints = s.checkpoints[1:]
	}
	return names
}

type chunkWriter struct {
	out   io.Writer
	frame []byte
	size  int64
}

func (w *chunkWriter) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, chunkBytes) {
		if len(w.frame) == 0 {
			w.frame = append(w.frame, make([]byte, frameHeader)...)
		}
		if w.frame = append(w.frame, part...); len(w.frame) >= chunkBytes {
			if err := w.flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

func (w *chunkWriter) flush() error {
	if len(w.frame) == 0 {
		return nil
	}
	n, err := w.out.Write(sealFrame(w.frame))
	w.size += int64(n)
	w.frame = w.frame[:0]
	return err
}

func (w *chunkWriter) finish() error {
	if err := w.flush(); err != nil {
		return err
	}
	_, err := w.out.Write(newFrame(nil))
	return err
}

type chunkReader struct {
	in io.Reader
	// chunk is what is left to read of frame.
	frame, chunk []byte
	err          error
}

func (r *chunkReader) fill() {
	if len(r.chunk) > 0 || r.err != nil {
		return
	}
	r.frame, r.err = readFrameInto(r.frame, r.in)
	r.chunk = r.frame
	if r.err == nil && len(r.chunk) == 0 {
		r.err = io.EOF
	}
}

func (r *chunkReader) Read(p []byte) (int, error) {
	r.fill()
	n := copy(p, r.chunk)
	r.chunk = r.chunk[n:]
	return n, r.err
}

// WriteTo spares io.Copy a buffer, and gives w whole frames.
func (r *chunkReader) WriteTo(w io.Writer) (written int64, _ error) {
	for r.fill(); r.err == nil; r.fill() {
		n, err := w.Write(r.chunk)
		written += int64(n)
		r.chunk = r.chunk[n:]
		if err != nil {
			return written, err
		}
	}
	if r.err == io.EOF { //nolint:errorlint // fill sets it itself.
		return written, nil
	}
	return written, r.err
}
