package tier

import (
	"context"
	"slices"

	"hopscope/internal/base/parallel"
	"hopscope/internal/ledger/state"
)

// replayBytes of items are gathered, and then the copies take them side by side.
const replayBytes = 8 << 20

// Replay runs some shards over a stored log, apart from the live ones. It brings back a shard that has no copy left, and audits.
type Replay struct {
	*Saved
	Copies []*Copy
	// Errors are those that the copies have met.
	Errors []error
	// Tamper is for tests. It returns the item to give a copy.
	Tamper func(*Copy, *Item) *Item

	stop    <-chan struct{}
	workers int
	bytes   int
}

// NewReplay starts the wanted shards from a checkpoint, which it uses up. One whose snapshot cannot be read is unsound.
// Once ctx ends, the copies take nothing more, and are of no use.
func NewReplay(ctx context.Context, from *Saved, wanted Set, shop *Shop) *Replay {
	r := newReplay(ctx, from, wanted, shop, func(id ID) *Copy {
		packed := from.Snapshots[id]
		from.Snapshots[id] = nil
		return startCopy(id, shop, packed)
	})
	r.Flush()
	return r
}

func newReplay(ctx context.Context, from *Saved, wanted Set, shop *Shop, start func(ID) *Copy) *Replay {
	r := &Replay{Saved: from, stop: ctx.Done(), workers: shop.Engine.Shards}
	ids := slices.DeleteFunc(All(), func(id ID) bool { return !wanted.Has(id) })
	r.Copies = make([]*Copy, len(ids))
	r.each(func(i int) error {
		r.Copies[i] = start(ids[i])
		return r.Copies[i].Unsound
	})
	return r
}

// startCopy takes nil for a shard that had yet to be born. The copy is unsound if the snapshot cannot be read.
func startCopy(id ID, shop *Shop, packed []byte) *Copy {
	if packed == nil {
		return NewCopy(id, shop)
	}
	c, err := RestoreCopy(id, shop, packed)
	if err != nil {
		c = NewCopy(id, shop)
		c.Unsound = err
	}
	return c
}

func (r *Replay) each(do func(i int) error) {
	errs := make([]error, len(r.Copies))
	parallel.Each(r.workers, len(errs), func(_, i int) {
		// The solver takes longest, so it starts first.
		i = len(errs) - 1 - i
		errs[i] = do(i)
	})
	r.Errors = append(r.Errors, slices.DeleteFunc(errs, func(err error) bool { return err == nil })...)
}

// Apply takes the log's next entry, which must never change. The copies have it after the next Flush.
func (r *Replay) Apply(index uint64, entry []byte) state.Outcome {
	out := r.State.Apply(entry)
	if it := r.Book.Apply(index, r.State, &out); slices.ContainsFunc(r.Copies, func(c *Copy) bool { return it.For.Has(c.ID) }) {
		r.items, r.bytes = append(r.items, it), r.bytes+it.Size()
	}
	if r.bytes >= replayBytes {
		r.Flush()
	}
	return out
}

// Flush brings the copies up to date.
func (r *Replay) Flush() {
	// They wait for each other at each change of a list, since the shop keeps few versions parsed.
	from := 0
	for i := range r.items {
		if r.items[i].Settings != nil || i == len(r.items)-1 {
			r.give(r.items[from : i+1])
			from = i + 1
		}
	}
	r.items, r.bytes = nil, 0
}

func (r *Replay) give(items []Item) {
	r.each(func(i int) (last error) {
		c := r.Copies[i]
		for j := range items {
			select {
			case <-r.stop:
				return last
			default:
			}
			if it := &items[j]; it.For.Has(c.ID) {
				if r.Tamper != nil {
					it = r.Tamper(c, it)
				}
				if err := c.Take(it); err != nil {
					last = err
				}
			}
		}
		return last
	})
}
