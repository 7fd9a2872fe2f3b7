package store

import (
	"bytes"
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

func TestAStartOnAFastClockDelaysNoTrim(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	write(t, s, 1, 1, 2)
	check(t, s.Close())
	s, err := Open(options(fs))
	check(t, err)
	check(t, s.Start(start.Add(100*s.opts.Retain), Owner{Addr: "a:1"}))
	write(t, s, 1, 3, 4)
	save(t, s, 3, "older")
	save(t, s, 4, "newer")
	for _, passed := range []time.Duration{0, s.opts.Retain + time.Second} {
		check(t, s.Trim(start.Add(passed), 4, 4))
		if first := s.Disk().First; first > 1 != (passed > 0) {
			t.Errorf("after %v the first entry is %d", passed, first)
		}
	}
}

func TestEntriesFromBeforeALeapGoOnTime(t *testing.T) {
	s := started(t, vfs.NewMem())
	s.NoteTime(start, start)
	write(t, s, 1, 1, 4)
	save(t, s, 4, "older")
	check(t, s.rotate(start, segmentHeader{State: s.state, Prev: s.log.last}))
	write(t, s, 1, 5, 6)
	save(t, s, 5, "newer")
	for _, passed := range []time.Duration{0, s.opts.Retain - time.Second, s.opts.Retain + time.Second} {
		now := start.Add(100*s.opts.Retain + passed)
		s.NoteTime(now, start.Add(passed))
		check(t, s.Trim(now, 5, 5))
		if first := s.Disk().First; first > 1 != (passed > s.opts.Retain) {
			t.Errorf("after %v the first entry is %d", passed, first)
		}
	}
}

func TestAPieceFromANodeYetToLeapIsNotOld(t *testing.T) {
	leader, s := fallenBehind(t, vfs.NewMem(), 1)
	install(t, s)
	var piece bytes.Buffer
	gap := s.Gaps(start)[0]
	check(t, leader.CopyPiece(start, gap.From, gap.To, &piece))
	_, err := s.Fill(start.Add(100*s.opts.Retain), gap, &piece)
	check(t, err)
}

func TestAClockSetBackAcrossARestartDelaysNoTrim(t *testing.T) {
	fs := vfs.NewMem()
	s := started(t, fs)
	retain := s.opts.Retain
	write(t, s, 1, 1, 4)
	save(t, s, 4, "older")
	check(t, s.rotate(start, segmentHeader{State: s.state, Prev: s.log.last}))
	write(t, s, 1, 5, 6)
	save(t, s, 5, "newer")
	run := func(from, to, clockError time.Duration) (first uint64) {
		for passed := from; passed <= to; passed += retain / 100 {
			s.NoteTime(start.Add(passed), start.Add(passed+clockError))
			check(t, s.Trim(start.Add(passed), 5, 5))
		}
		return s.Disk().First
	}
	run(0, retain*8/10, 0)
	check(t, s.Close())
	s, err := Open(options(fs))
	check(t, err)
	check(t, s.Start(start.Add(-100*retain), Owner{Addr: "a:1"}))
	if early, late := run(retain*81/100, retain*99/100, -100*retain), run(retain, retain*11/10, -100*retain); early != 1 || late == 1 {
		t.Errorf("the first entry is %d just before it is due to go, and %d soon after", early, late)
	}
}
