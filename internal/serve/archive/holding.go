package archive

import (
	"errors"
	"slices"

	"hopscope/internal/model/clock"
)

// span stands for the additions after From, up to To.
type span struct{ From, To clock.Time }

// holding is what a node has of the history.
type holding struct {
	// File is how far its file reaches. A Doubtful one may have any of that, and cannot be copied.
	File     clock.Time
	Doubtful bool
	// Queued is what only its memory has. The last span ends where its log does.
	Queued []span
}

func (a *Archive) holding() (h holding) {
	// The queue is read first, since additions move from there to the file.
	a.mu.Lock()
	given := a.given
	extend := func(s span) {
		if last := len(h.Queued) - 1; last >= 0 && h.Queued[last].To == s.From {
			h.Queued[last].To = s.To
		} else {
			h.Queued = append(h.Queued, s)
		}
	}
	for _, more := range a.queue {
		extend(span{more.Follows, more.Stamp})
	}
	extend(span{given, given})
	a.mu.Unlock()
	err := a.view(func(t tx) error {
		h.File = max(t.number(numStamp), t.number(numMixed))
		h.Doubtful = t.number(numMixed) != 0 || h.File > given
		return nil
	})
	if err != nil && (!errors.Is(err, errClosed) || a.Bytes() > 0) {
		h.File, h.Doubtful = given, true
	}
	return h
}

// resumes returns the first stamp, from this one on, that a queued addition follows, or never.
func (h holding) resumes(stamp clock.Time) clock.Time {
	for _, s := range h.Queued {
		if from := max(s.From, stamp); from < s.To {
			return from
		}
	}
	return never
}

// within reports whether some other nodes have all of this between them.
func (h holding) within(others []holding) bool {
	var file clock.Time
	var theirs []span
	for _, other := range others {
		if !other.Doubtful {
			file = max(file, other.File)
		}
		theirs = append(theirs, other.Queued...)
		// A node that lags a little gets the rest from the log.
		if n := len(other.Queued); n > 0 {
			theirs[len(theirs)-1].To = other.Queued[n-1].To.Add(mostLag)
		}
	}
	// Files stop a little apart, so a queue may stand in for the end of one, but not for the only one.
	if file == 0 && h.File != 0 {
		return false
	}
	theirs = append(theirs, span{0, file})
	for _, own := range append([]span{{0, h.File}}, h.Queued...) {
		for at := own.From; at < own.To; {
			i := slices.IndexFunc(theirs, func(s span) bool { return s.From <= at && at < s.To })
			if i < 0 {
				return false
			}
			at = theirs[i].To
		}
	}
	return true
}
