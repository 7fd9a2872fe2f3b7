package tier

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/s2"

	"hopscope/internal/base/fields"
	"hopscope/internal/ledger/state"
)

// A checkpoint is a version byte and then blocks, each after its length: the State and the Book, some entries, each after
// its index, an empty block, and a snapshot of each shard, whoever hosts it. The snapshots are from later entries than
// the State, and each from another, so the entries bring them all to one place. A checkpoint thus needs no log.
const (
	checkpointVersion = 8
	// Version 3 has no entries, and needs the log to bring its State up to its snapshots. Version 1 has only a State.
	version3, version1 = 3, 1
)

const (
	// heldBytes of the entries that come during a checkpoint are kept in memory, since one is most needed when the log on disk
	// has rotted. The rest are read back: if those rot too, the next checkpoint starts after them.
	heldBytes = 64 << 20
	// Whoever loads a checkpoint replays its entries. So it is given up once they outgrow spareBytes and entriesPerShard times the snapshots so far.
	spareBytes, entriesPerShard = 4 << 30, 4
)

var errOutrun = errors.New("the log grows far faster than the shards can be fetched")

// Checkpoint is the replicated state as it stood after one entry, the entries since, and where the shards' snapshots wait.
type Checkpoint struct {
	state func(io.Writer) error
	book  bytes.Buffer
	// broken is closed once failure is set.
	broken chan struct{}

	mu      sync.Mutex
	entries []logged
	// unheld is the first entry that is only in the log, or 0.
	unheld                    uint64
	entryBytes, snapshotBytes int64
	snapshots                 [Count]packed
	failure                   error
}

// packed is a snapshot that waits elsewhere.
type packed struct {
	size  int64
	write func(io.Writer) error
}

type logged struct {
	index uint64
	entry []byte
}

// LogReader visits the entries from..to.
type LogReader func(from, to uint64, visit func(index uint64, entry []byte) error) error

// Add must be given each later entry, before any shard is. It may run beside Write.
func (c *Checkpoint) Add(index uint64, entry []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.entryBytes += int64(len(entry)); {
	case c.entryBytes <= heldBytes:
		c.entries = append(c.entries, logged{index, entry})
	case c.entryBytes > spareBytes+entriesPerShard*c.snapshotBytes:
		c.fail(errOutrun)
	case c.unheld == 0:
		c.unheld = index
	}
}

// AddSnapshot takes a shard's, once. Write calls write for its size bytes.
func (c *Checkpoint) AddSnapshot(id ID, size int64, write func(io.Writer) error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.snapshots[id] = packed{size, write}
	c.snapshotBytes += size
}

// Skip says that some entries will never be added, so that Write must fail.
func (c *Checkpoint) Skip() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fail(errors.New("another node's checkpoint was restored meanwhile"))
}

func (c *Checkpoint) fail(err error) {
	if c.failure == nil {
		c.failure = err
		close(c.broken)
	}
}

// Broken is closed once Write must fail.
func (c *Checkpoint) Broken() <-chan struct{} { return c.broken }

// Err says why Write must fail, if it must.
func (c *Checkpoint) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}

// NewCheckpoint copies the state and the book. It borrows the book only for its own part: the state can take seconds, and Raft waits for the book.
func NewCheckpoint(s *state.State, borrow func(func(*Book))) (c *Checkpoint, err error) {
	c = &Checkpoint{state: s.Snapshot(), broken: make(chan struct{})}
	borrow(func(b *Book) { err = gob.NewEncoder(&c.book).Encode(b) })
	return c, err
}

// Write saves the checkpoint as of the entry at last. Each snapshot must be from between its first entry and that.
func (c *Checkpoint) Write(w io.Writer, last uint64, readLog LogReader) error {
	c.mu.Lock()
	entries, unheld, snapshots, failure := c.entries, c.unheld, c.snapshots, c.failure
	c.mu.Unlock()
	if failure != nil {
		return failure
	}
	if _, err := w.Write([]byte{checkpointVersion}); err != nil {
		return err
	}
	var head bytes.Buffer
	if err := c.state(&head); err != nil {
		return err
	}
	err := writeBlock(w, s2.Encode(nil, append(head.Bytes(), c.book.Bytes()...))) //nolint:staticcheck // The snapshots are S2 too.
	var block []byte
	writeEntry := func(index uint64, entry []byte) error {
		block = append(binary.AppendUvarint(block[:0], index), entry...)
		return writeBlock(w, block)
	}
	for _, e := range entries {
		if err == nil && e.index <= last {
			err = writeEntry(e.index, e.entry)
		}
	}
	if err == nil && unheld != 0 && unheld <= last {
		err = readLog(unheld, last, writeEntry)
	}
	if err == nil {
		err = writeBlock(w, nil)
	}
	for _, snapshot := range snapshots {
		if err == nil {
			err = writeLength(w, snapshot.size)
		}
		if err == nil {
			err = snapshot.write(w)
		}
	}
	return err
}

func writeLength(w io.Writer, size int64) error {
	return binary.Write(w, binary.LittleEndian, uint64(size))
}

func writeBlock(w io.Writer, block []byte) error {
	if err := writeLength(w, int64(len(block))); err != nil {
		return err
	}
	_, err := w.Write(block)
	return err
}

func readBlock(r io.Reader, keep bool) ([]byte, error) {
	var size uint64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if !keep {
		_, err := io.CopyN(io.Discard, r, int64(size))
		return nil, err
	}
	block := make([]byte, size)
	_, err := io.ReadFull(r, block)
	return block, err
}

// Saved is what was read of a checkpoint.
type Saved struct {
	State *state.State
	Book  *Book
	// Snapshots holds those that were wanted, and items what they must yet take. A shard has none if it had yet to be born.
	Snapshots [Count][]byte
	items     []Item
}

// Empty is what stands before the first entry.
func Empty() *Saved { return &Saved{State: state.New(), Book: new(Book)} }

// ReadCheckpoint reads as far as the last of the wanted snapshots, and keeps those. ReplayCheckpoint takes less memory.
func ReadCheckpoint(r io.Reader, wanted Set) (*Saved, error) {
	s := Empty()
	pass := reading{head: s, wanted: wanted}
	pass.snapshot = func(id ID, packed []byte) { s.Snapshots[id] = packed }
	pass.entry = func(index uint64, entry []byte) error {
		out := s.State.Apply(entry)
		if it := s.Book.Apply(index, s.State, &out); it.For&wanted != 0 {
			s.items = append(s.items, it)
		}
		return out.Err
	}
	if err := pass.read(r); err != nil {
		return nil, err
	}
	return s, nil
}

// reading is one pass over a checkpoint. It skips the parts that have no taker.
type reading struct {
	// head gets the State and the Book.
	head *Saved
	// entry returns the error of the entry's outcome.
	entry    func(index uint64, entry []byte) error
	wanted   Set
	snapshot func(ID, []byte)
}

func (p *reading) read(r io.Reader) error {
	var version [1]byte
	_, err := io.ReadFull(r, version[:])
	switch {
	case err != nil:
	case version[0] >= version3 && version[0] <= checkpointVersion:
		err = p.readBlocks(r, version[0])
	case version[0] != version1:
		return fmt.Errorf("the checkpoint has version %d, but this program reads versions %d and %d to %d", version[0], version1, version3, checkpointVersion)
	case p.head != nil:
		p.head.State, err = state.LoadVersion1(bufio.NewReader(s2.NewReader(r)))
	}
	if err != nil {
		return fmt.Errorf("read the checkpoint: %w", err)
	}
	return nil
}

func (p *reading) readBlocks(r io.Reader, version byte) error {
	head, err := readBlock(r, p.head != nil)
	if err == nil && p.head != nil {
		err = p.head.decode(head)
	}
	if err == nil && version > version3 {
		err = p.readEntries(r)
	}
	for id := ID(0); err == nil && p.wanted>>id != 0; id++ {
		var packed []byte
		if packed, err = readBlock(r, p.wanted.Has(id)); err == nil && p.wanted.Has(id) {
			p.snapshot(id, packed)
		}
	}
	return err
}

func (s *Saved) decode(head []byte) error {
	head, err := s2.Decode(nil, head)
	if err != nil {
		return err
	}
	plain := bufio.NewReader(bytes.NewReader(head))
	if s.State, err = state.Load(plain); err != nil {
		return err
	}
	return gob.NewDecoder(plain).Decode(s.Book)
}

func (p *reading) readEntries(r io.Reader) error {
	for {
		block, err := readBlock(r, true)
		if err != nil || len(block) == 0 {
			return err
		}
		if p.entry == nil {
			continue
		}
		in := fields.NewReader(block)
		index := in.Uvarint()
		if err := p.entry(index, in.Rest()); errors.Is(err, state.ErrNewerEntry) {
			return err
		}
	}
}
