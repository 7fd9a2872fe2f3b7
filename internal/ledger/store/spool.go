package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A spool's first spoolHead bytes stay in memory, so a small cluster makes no files for them.
	spoolHead = 1 << 20
	// The rest lie in files of spoolPart bytes. MoveTo deletes each once it is read, so a nearly full disk needs no room for two copies.
	spoolPart = 16 << 20
)

// Spool holds bytes on their way to a checkpoint or to another node. Its files are checksummed, but not durable: a start deletes them.
type Spool struct {
	store *Store
	head  bytes.Buffer
	parts []string
	size  int64
	users atomic.Int32
}

// Spool keeps what write gives it, until its one user calls Release.
func (s *Store) Spool(write func(io.Writer) error) (*Spool, error) {
	w := &spoolWriter{spool: &Spool{store: s}}
	w.spool.users.Store(1)
	err := write(w)
	if err = errors.Join(err, w.endPart()); err != nil {
		w.spool.Release()
		return nil, writeError(err)
	}
	return w.spool, nil
}

// Size is the number of bytes that were written.
func (p *Spool) Size() int64 { return p.size }

// Share adds a user. Only a user may call it.
func (p *Spool) Share() { p.users.Add(1) }

// Release ends one use. The last deletes the files.
func (p *Spool) Release() {
	if p.users.Add(-1) == 0 {
		for _, path := range p.parts {
			p.discard(path)
		}
	}
}

// discard leaves a file that it cannot delete to the next start.
func (p *Spool) discard(path string) { _ = p.store.opts.FS.Remove(path) }

// CopyTo writes the bytes to w. Users may call it at the same time.
func (p *Spool) CopyTo(w io.Writer) error { return p.copyTo(w, false) }

// MoveTo is CopyTo for a user that will read no more.
func (p *Spool) MoveTo(w io.Writer) error { return p.copyTo(w, true) }

func (p *Spool) copyTo(w io.Writer, last bool) error {
	if _, err := w.Write(p.head.Bytes()); err != nil {
		return err
	}
	for _, path := range p.parts {
		f, err := p.store.opts.FS.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(w, &chunkReader{in: f})
		if err = errors.Join(err, f.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if last && p.users.Load() == 1 {
			p.discard(path)
		}
	}
	return nil
}

type spoolWriter struct {
	spool *Spool
	// file is the part that is being written, if any.
	file   vfs.File
	chunks chunkWriter
}

func (w *spoolWriter) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		n, err := w.writeSome(rest)
		if err != nil {
			return 0, err
		}
		w.spool.size += int64(n)
		rest = rest[n:]
	}
	return len(b), nil
}

func (w *spoolWriter) writeSome(b []byte) (int, error) {
	p := w.spool
	if room := spoolHead - p.head.Len(); room > 0 {
		return p.head.Write(b[:min(len(b), room)])
	}
	used := int((p.size - spoolHead) % spoolPart)
	if used == 0 {
		if err := w.beginPart(); err != nil {
			return 0, err
		}
	}
	return w.chunks.Write(b[:min(len(b), spoolPart-used)])
}

func (w *spoolWriter) beginPart() error {
	if err := w.endPart(); err != nil {
		return err
	}
	path, f, err := w.spool.store.createTemporary()
	if err != nil {
		return err
	}
	w.spool.parts = append(w.spool.parts, path)
	w.file = f
	w.chunks.out = f
	return nil
}

func (w *spoolWriter) endPart() error {
	if w.file == nil {
		return nil
	}
	f := w.file
	w.file = nil
	return errors.Join(w.chunks.finish(), f.Close())
}
