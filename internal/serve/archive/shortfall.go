package archive

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// spares are the accounts of the voters other than one node.
type spares []account

// shortfall is what only that node holds.
type shortfall struct {
	// what is empty if there is nothing. remedy is set if no wait will help.
	what, remedy string
	// progress changes while it is being copied, and trouble says why it is not.
	progress uint64
	trouble  string
}

// lack compares a node with them, from the newest history to the oldest, and then what no log of theirs had.
func (s spares) lack(own account) shortfall {
	// Those that are fetching may be waiting to hear from the very node that is gone for good.
	if own.Standing == away && !own.mute || len(s) == 0 {
		return shortfall{}
	}
	var going []string
	s = slices.DeleteFunc(slices.Clone(s), func(other account) bool {
		if other.Leaving { // Its disk may be about to go too.
			going = append(going, other.addr)
		}
		return other.Leaving
	})
	for _, check := range []func(account) shortfall{s.lackRecent, s.lackOld, s.lackInherited} {
		if lacking := check(own); lacking.what != "" {
			if lacking.remedy != "" && going != nil {
				lacking.remedy += " (" + strings.Join(going, ", ") + " is leaving too, and does not count)"
			}
			return lacking
		}
	}
	return shortfall{}
}

const makeRoom = "make room on any voter's disk, or start or add one that has room"

func (s spares) lackRecent(own account) shortfall {
	var holds []holding
	for _, other := range s {
		holds = append(holds, other.Holds)
	}
	switch best := s.best(); {
	case best == whole:
		return shortfall{}
	case best == fetching:
		return s.copying("the whole history")
	case own.mute:
		return shortfall{what: "the whole history", trouble: "it does not say what it holds"}
	case own.Standing != whole && own.Holds.within(holds):
		return shortfall{}
	}
	return shortfall{what: "some of the history, and no other voter is copying it", remedy: makeRoom}
}

// lackOld finds what the others have let expire, under a shorter --keep-history.
func (s spares) lackOld(own account) shortfall {
	// A file that cannot be opened for lack of room may hold all that its node keeps.
	expired := own.Expired
	if expired == never && own.Standing == short {
		expired = 0
	}
	shorter := func(other account) bool {
		return other.Expired != never && other.Expired > expired && other.Holds.File.Sub(other.Expired) <= own.Keep
	}
	cut := slices.IndexFunc(s, shorter)
	if cut < 0 || own.Holds.File == 0 {
		return shortfall{}
	}
	from := s[cut].Expired
	if slices.ContainsFunc(s, func(other account) bool { return !shorter(other) && !other.Holds.Doubtful && other.Holds.File >= from }) {
		return shortfall{}
	}
	what := "the history before " + from.Std().UTC().Format(time.RFC3339)
	if keepers := slices.DeleteFunc(slices.Clone(s), func(other account) bool { return other.Keep < own.Keep }); keepers.best() == fetching {
		return keepers.copying(what)
	}
	return shortfall{what: what, remedy: fmt.Sprintf("start a voter that has room with --keep-history %v or, to give that up, restart this node with a shorter one", own.Keep)}
}

// lackInherited also waits for a file that has yet to be compared with the log, since it may be of a history that was lost.
func (s spares) lackInherited(own account) shortfall {
	const what = "the history that a lost log had"
	if own.Standing == fetching && !own.Follows && own.Holds.File != 0 && s.best() == whole {
		return spares{own}.copying("all that may be in its file")
	}
	var lacking uint64
	for p, kept := range own.Inherited {
		if !slices.ContainsFunc(s, func(other account) bool { return !kept.beats(other.Inherited[p]) }) {
			lacking++
		}
	}
	switch best := s.best(); {
	case lacking == 0:
		return shortfall{}
	case best == whole:
		return shortfall{what: what, progress: lacking}
	}
	return shortfall{what: what, remedy: makeRoom}
}

func (s spares) best() (best standing) {
	for _, other := range s {
		best = max(best, other.Standing)
	}
	return best
}

// copying is a shortfall that those which are fetching will make good. It has trouble only if they all have.
func (s spares) copying(what string) shortfall {
	lacking, sound := shortfall{what: what}, false
	for _, other := range s {
		if other.Standing == fetching && other.Trouble == "" {
			lacking.progress, sound = lacking.progress+other.Steps, true
		} else if other.Standing == fetching {
			lacking.trouble = other.addr + " is held up: " + other.Trouble
		}
	}
	if sound {
		lacking.trouble = ""
	}
	return lacking
}
