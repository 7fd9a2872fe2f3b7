package archive

import (
	"context"
	"fmt"

	"hopscope/internal/base/wait"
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

func (a *Archive) standingOf(ctx context.Context, addr string) (_ standing, leaving bool) {
	if self, _ := a.Cluster.Members(); addr == self {
		return a.standing(), a.Cluster.Leaving()
	}
	if got, err := a.ask(ctx, addr, order{Need: never}); err == nil {
		return got.Standing, got.Leaving
	}
	return away, false
}

// AwaitSpare waits until the history can do without a node. It refuses if only that one has it all, and no other can copy it.
func (a *Archive) AwaitSpare(ctx context.Context, leaving string) error {
	for {
		self, others := a.Cluster.Members()
		best, alone := away, true
		for _, m := range append([]Member{{self, true}}, others...) {
			if !m.Voter || m.Addr == leaving || best == whole {
				continue
			}
			alone = false
			// A drained voter's disk may be about to go too.
			if has, drained := a.standingOf(ctx, m.Addr); !drained {
				best = max(best, has)
			}
		}
		if best == whole || alone {
			return ctx.Err()
		}
		own, _ := a.standingOf(ctx, leaving)
		if best < fetching && own == whole {
			return fmt.Errorf("only %s has the whole history, and no other voter is copying it; one must be up, with room on its disk", leaving)
		}
		// Those that are fetching may be waiting to hear from the very node that is gone for good.
		if best < fetching || own == away || !wait.Sleep(ctx, leastRest) {
			return ctx.Err()
		}
	}
}
