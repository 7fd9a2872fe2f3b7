package archive

import (
	"context"
	"fmt"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/clock"
)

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
	if out.Standing, out.Leaving = a.standing(), a.Cluster.Leaving(); out.Standing == short {
		out.Holds = a.holds()
	}
	return out
}

// holds is the stamp up to which the file and the queue have it all, or never if that is the log's end.
func (a *Archive) holds() (stamp clock.Time) {
	_ = a.view(func(t tx) error { // A closed file holds nothing.
		if t.number(numMixed) == 0 {
			stamp = t.number(numStamp)
		}
		return nil
	})
	if stamp == 0 {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, more := range a.queue {
		if more.Follows == stamp {
			stamp = more.Stamp
		}
	}
	if stamp == a.given {
		return never
	}
	return stamp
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

// AwaitSpare waits until the history can do without a node. It refuses if only that one has it all, and no other can copy it.
func (a *Archive) AwaitSpare(ctx context.Context, leaving string) error {
	for {
		self, others := a.Cluster.Members()
		best, most, alone := away, clock.Time(0), true
		for _, m := range append([]Member{{self, true}}, others...) {
			if !m.Voter || m.Addr == leaving || best == whole {
				continue
			}
			alone = false
			// A drained voter's disk may be about to go too.
			if other := a.standingOf(ctx, m.Addr); !other.Leaving {
				best, most = max(best, other.Standing), max(most, other.Holds)
			}
		}
		if best == whole || alone {
			return ctx.Err()
		}
		own := a.standingOf(ctx, leaving)
		if best < fetching && (own.Standing == whole || own.Holds > most) {
			return fmt.Errorf("only %s has the whole history, and no other voter is copying it; one must be up, with room on its disk", leaving)
		}
		// Those that are fetching may be waiting to hear from the very node that is gone for good.
		if best < fetching || own.Standing == away || !wait.Sleep(ctx, leastRest) {
			return ctx.Err()
		}
	}
}
