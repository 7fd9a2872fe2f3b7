package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStartOnASlowClockAgesNoEntries(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 2)
	check(t, s.Close())
	s, err := Open(options(fs))
	check(t, err)
	check(t, s.Start(start.Add(-48*time.Hour), Owner{Addr: "a:1"}))
	write(t, s, 1, 3, 6)
	save(t, s, 4, "older")
	save(t, s, 5, "newer")
	check(t, s.Trim(start, 5, 5))
	if first := s.Disk().First; first != 1 {
		t.Errorf("the entries before %d are gone", first)
	}
}
