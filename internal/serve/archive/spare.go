package archive

import (
	"context"
	"fmt"
	"time"

	"hopscope/internal/base/wait"
)

// stallWait is how long every copy may keep failing before the wait for one ends.
const stallWait = time.Minute

// standing is how far a node can be counted on for the history, from least to most.
type standing byte

const (
	away standing = iota
	short
	fetching
	whole
)

func (a *Archive) standing() standing {
	switch {
	case a.Cluster.ShortOfDisk():
		return short
	case a.Behind() != nil:
		return fetching
	}
	return whole
}

// describe fills in how far this node can be counted on.
func (a *Archive) describe(out *parcel) *parcel {
	out.Standing, out.Leaving, out.Holds = a.standing(), a.Cluster.Leaving(), a.holding()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.trouble != nil {
		out.Trouble = a.trouble.Error()
	}
	return out
}

func (a *Archive) standingOf(ctx context.Context, addr string) *parcel {
	if self, _ := a.Cluster.Members(); addr == self {
		return a.describe(new(parcel))
	}
	if got, err := a.ask(ctx, addr, order{Need: never}); err == nil {
		return got
	}
	return &parcel{Standing: away}
}

// spares is what the voters that stay can do for the history.
type spares struct {
	best  standing
	holds []holding
	// copying is set if one is fetching with success, and stalled says why one is not.
	copying bool
	stalled string
}

func (a *Archive) sparesFor(ctx context.Context, leaving string) (s spares, alone bool) {
	self, others := a.Cluster.Members()
	alone = true
	for _, m := range append([]Member{{self, a.Cluster.Voter()}}, others...) {
		if !m.Voter || m.Addr == leaving || s.best == whole {
			continue
		}
		alone = false
		got := a.standingOf(ctx, m.Addr)
		if got.Leaving { // Its disk may be about to go too.
			continue
		}
		s.best, s.holds = max(s.best, got.Standing), append(s.holds, got.Holds)
		if got.Standing == fetching && got.Trouble == "" {
			s.copying = true
		} else if got.Standing == fetching {
			s.stalled = m.Addr + " is held up: " + got.Trouble
		}
	}
	return s, alone
}

// AwaitSpare returns once the voters that stay have all the history that a node has. It waits only while one is copying, and else refuses.
func (a *Archive) AwaitSpare(ctx context.Context, leaving string) error {
	var told time.Time
	for advanced := time.Now(); ; {
		s, alone := a.sparesFor(ctx, leaving)
		if s.best == whole || alone {
			return ctx.Err()
		}
		if s.copying {
			advanced = time.Now()
		}
		own := a.standingOf(ctx, leaving)
		switch {
		case own.Standing == away: // Those that are fetching may be waiting to hear from the very node that is gone for good.
			return ctx.Err()
		case s.best < fetching && own.Standing != whole && own.Holds.within(s.holds):
			return ctx.Err()
		case s.best < fetching:
			return fmt.Errorf("only %s has some of the history, and no other voter is copying it; make room on any voter's disk, or start or add one that has room", leaving)
		case time.Since(advanced) > stallWait:
			return fmt.Errorf("%s must stay until another voter has the whole history, and %s", leaving, s.stalled)
		case time.Since(told) > complainEvery:
			told = time.Now()
			a.Log.Info("a node must stay until another voter has copied the history", "stays", leaving)
		}
		if !wait.Sleep(ctx, leastRest) {
			return ctx.Err()
		}
	}
}
