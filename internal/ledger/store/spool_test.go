package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

func noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func temporaries(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List("/data")
	check(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, temporarySuffix) })
}

func TestASpoolHoldsLittleMemoryAndLeavesNoFile(t *testing.T) {
	for size, files := range map[int]int{0: 0, spoolHead: 0, spoolHead + 1: 1, spoolHead + spoolPart: 1, spoolHead + spoolPart + 1: 2} {
		fs, content := vfs.NewMem(), noise(size)
		p, err := started(t, fs).Spool(writing(content))
		check(t, err)
		if got := len(temporaries(t, fs)); got != files || p.head.Len() > spoolHead || p.Size() != int64(size) {
			t.Errorf("%d bytes made %d files and a head of %d, and count as %d", size, got, p.head.Len(), p.Size())
		}
		// The first of two users must leave the files for the second, which deletes them as it reads.
		p.Share()
		for _, left := range []int{files, 0} {
			var read bytes.Buffer
			check(t, p.MoveTo(&read))
			if got := len(temporaries(t, fs)); got != left || !bytes.Equal(read.Bytes(), content) {
				t.Errorf("of %d bytes, %d were read, and %d files are left", size, read.Len(), got)
			}
			p.Release()
		}
	}
}

func TestASpoolThatFailsOrIsLeftBehindIsDeleted(t *testing.T) {
	fs, content := vfs.NewMem(), noise(2*spoolHead)
	s := started(t, fs)
	_, err := s.Spool(func(w io.Writer) error { return errors.Join(writing(content)(w), io.ErrUnexpectedEOF) })
	if left := temporaries(t, fs); !errors.Is(err, io.ErrUnexpectedEOF) || len(left) > 0 {
		t.Errorf("a failure gave %v, and left %v", err, left)
	}
	_, err = s.Spool(writing(content))
	check(t, errors.Join(err, s.Close()))
	started(t, fs)
	if left := temporaries(t, fs); len(left) > 0 {
		t.Errorf("a start left %v", left)
	}
}

func TestRotInASpoolReachesNoCheckpoint(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 5)
	p, err := s.Spool(writing(noise(2 * spoolHead)))
	check(t, err)
	f, err := fs.OpenReadWrite(p.parts[0], vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte("rot"), 1000)
	check(t, errors.Join(err, f.Close()))
	if err := s.SaveCheckpoint(5, p.MoveTo); !errors.Is(err, ErrCorrupt) || len(s.Checkpoints()) > 0 {
		t.Errorf("saving gave %v, and checkpoints %v", err, s.Checkpoints())
	}
}
