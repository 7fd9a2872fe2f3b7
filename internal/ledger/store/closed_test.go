package store

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACheckpointThatOutlastsItsStoreIsNotLeftToTheNext(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 5)
	err := s.SaveCheckpoint(3, func(io.Writer) error { return s.Close() })
	if c, _ := started(t, fs).Checkpoint(); err == nil || c.Index != 0 {
		t.Errorf("saving gave %v, and the next store has %+v", err, c)
	}
}

// forgetful lists a temporary file that has gone since.
type forgetful struct{ vfs.FS }

func (f forgetful) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return append(names, temporaryPrefix+"1"+temporarySuffix), err
}

func TestOpeningOutlivesATemporaryFileThatGoesMeanwhile(t *testing.T) {
	s, err := Open(options(forgetful{vfs.NewMem()}))
	check(t, err)
	check(t, s.Close())
}
