package tier

import (
	"context"
	"fmt"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
	"hopscope/internal/shard"
)

// withLists returns a replay that has yet to flush many versions of one list.
func withLists(ctx context.Context) *Replay {
	r := NewReplay(ctx, Empty(), everyShard, &Shop{Engine: engine.Config{Shards: 1}})
	for i := range uint64(2 * keptVersions) {
		r.Apply(i+1, state.NewUpload(i+1, api.Networks, fmt.Appendf(nil, "100.64.0.0/10 %d", i+1)).Entry(1, 0))
	}
	return r
}

func TestAReplayThatIsCalledOffDoesNoMoreWork(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	r := withLists(ctx)
	cancel()
	r.Flush()
	for _, c := range r.Copies {
		if c.Index != 0 {
			t.Fatalf("%v went on to entry %d", c.ID, c.Index)
		}
	}
}

// listSpy notes each parsed list of networks that a core is given.
type listSpy struct {
	core
	seen map[*listfile.Network]int
}

func (s listSpy) setLists(l *shard.Lists) { s.seen[&l.Networks[0]]++ }

func TestAReplayParsesEachListOnce(t *testing.T) {
	r, seen := withLists(t.Context()), map[*listfile.Network]int{}
	for _, c := range r.Copies {
		c.core.Store(new(core(listSpy{*c.core.Load(), seen})))
	}
	if r.Flush(); len(seen) != 2*keptVersions || len(r.Errors) > 0 {
		t.Errorf("%d lists were parsed %d times, with errors %v", 2*keptVersions, len(seen), r.Errors)
	}
}
