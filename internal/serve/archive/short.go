package archive

import (
	"context"
	"errors"
	"fmt"

	"hopscope/internal/tier"
)

// Voters with equal disks turn short together. Their files then stand still, and a new disk can be filled only from those and their queues.

// offerBehind returns the file's periods if it is ahead of the orderer's, or else the queued additions that follow that.
func (a *Archive) offerBehind(t tx, o order) (*parcel, error) {
	a.mu.Lock()
	given := a.given
	a.mu.Unlock()
	out := &parcel{Stamp: t.number(numStamp)}
	if ahead := out.Stamp > o.Stamp || out.Stamp == o.Stamp && o.Mixed; ahead && out.Stamp != 0 && out.Stamp <= given && t.number(numMixed) == 0 {
		return t.pack(o.Have, o.Keep, parcelBytes)
	}
	out.Additions = a.offerQueued(o)
	return out, nil
}

func (a *Archive) offerQueued(o order) (out []*tier.Addition) {
	a.mu.Lock()
	defer a.mu.Unlock()
	stamp, size := o.Stamp, 0
	for _, more := range a.queue {
		next := more.Follows == stamp || o.AcrossGap && out == nil && more.Follows > stamp
		if !o.Mixed && next && more.Stamp > more.Follows && more.Stamp <= o.Need && size < parcelBytes {
			out, stamp, size = append(out, more), more.Stamp, size+sizeOf(more)
		}
	}
	return out
}

// takeFromShort reports whether a node whose disk is or was short had anything to give. If not, an error says that it may yet.
func (a *Archive) takeFromShort(ctx context.Context, addr string, o order) (took bool, _ error) {
	got, err := a.ask(ctx, addr, o)
	switch {
	case err != nil:
		return false, fmt.Errorf("it cannot copy the history: %w", err)
	case got.filled():
		return true, a.store.update(func(t tx) error { return t.unpack(got) })
	case len(got.Additions) > 0:
		if from := got.Additions[0].Follows; from > o.Stamp {
			a.logGap(o.Stamp, from)
		}
		return true, errors.Join(a.store.add(got.Additions, nil))
	case got.Stamp > o.Stamp || got.Stamp != 0 && o.Mixed:
		return false, fmt.Errorf("it waits for the history of %s", addr)
	}
	return false, nil
}
