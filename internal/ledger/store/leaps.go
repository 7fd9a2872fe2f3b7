package store

import (
	"errors"
	"io"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Files are dated by cluster time, which leaps forward when right clocks outvote a slow one.
// No time passes in a leap, so the dates from before it are read as that much later.

const (
	leapsName = "LEAPS"
	minLeap   = 2 * time.Second
)

type leap struct {
	To clock.Time    `json:"to"`
	By time.Duration `json:"by"`
}

// timeline is saved, so that a leap while the node is down is told from an outage, which leaves Ahead as it was.
type timeline struct {
	Known bool `json:"known"`
	// Ahead is cluster time less this machine's.
	Ahead time.Duration `json:"ahead"`
	// Seen is the last cluster time that was noted. It is saved now and then.
	Seen  clock.Time `json:"seen"`
	Leaps []leap     `json:"leaps,omitempty"`

	saved   clock.Time
	unsaved bool
}

// NoteTime takes the agreed time and this machine's. Call it before each Trim or CopyPiece by that time.
func (s *Store) NoteTime(now, own clock.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.timeline
	if by := now.Sub(own) - t.Ahead; !t.Known || by.Abs() > minLeap {
		// A clock that was set back raises Ahead too. But no leap is longer than cluster time has moved.
		by = min(by, now.Sub(t.Seen))
		t.Leaps = slices.DeleteFunc(t.Leaps, func(l leap) bool { return now.Add(-max(by, 0)).Sub(l.To) > s.opts.Retain })
		if t.Known && by > 0 {
			t.Leaps = append(t.Leaps, leap{To: now, By: by})
		}
		t.Known, t.Ahead, t.unsaved = true, now.Sub(own), true
	}
	if t.Seen = now; t.unsaved || now.Sub(t.saved) > min(max(s.opts.Retain/16, minLeap), time.Minute) {
		t.saved, t.unsaved = now, true
	}
}

func (s *Store) saveTimeline() error {
	s.mu.Lock()
	saved := s.timeline
	saved.Leaps, s.timeline.unsaved = slices.Clone(saved.Leaps), false
	s.mu.Unlock()
	if !saved.unsaved {
		return nil
	}
	err := s.publish(func(w io.Writer) (string, error) {
		_, err := w.Write(preambleFrame(saved))
		return leapsName, err
	})
	if !errors.Is(err, ErrNoSpace) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timeline.unsaved = true
	return nil
}

// loadTimeline treats a missing or unsound file as saying nothing.
func (s *Store) loadTimeline() {
	f, err := s.opts.FS.Open(s.path(leapsName))
	if err != nil {
		return
	}
	defer f.Close()
	if t, _, err := readPreamble[timeline](f); err == nil {
		s.timeline = t
	}
}

// redate moves a file's date past the leaps since. It needs mu.
func (s *Store) redate(date clock.Time) clock.Time {
	for _, l := range s.timeline.Leaps {
		if date < l.To {
			date = min(date.Add(l.By), l.To)
		}
	}
	return date
}
