package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hopscope/internal/model/clock"
)

// A file lacks some of what its node is to keep if the node once kept less, or has copied from one that does.

// shorterThan reports whether the file has expired something that a node with this keep would still have.
func (t tx) shorterThan(keep time.Duration) bool {
	expired := t.number(numExpired)
	return keep != 0 && expired != 0 && t.number(numStamp).Sub(expired) <= keep
}

// lengthen takes a parcel from a node that has expired less, if the file is too short.
// Reads are refused until every voter has said that it has no more.
func (a *Archive) lengthen(ctx context.Context) error {
	var stamp, expired clock.Time
	var lacks bool
	if err := a.store.view(func(t tx) error {
		stamp, expired, lacks = t.number(numStamp), t.number(numExpired), t.shorterThan(a.Keep) && t.number(numMixed) == 0
		lacks = lacks && expired != t.number(numLongest)
		return nil
	}); err != nil {
		return err
	}
	a.mu.Lock()
	a.shortened = lacks
	a.mu.Unlock()
	if !lacks {
		return nil
	}
	a.added.Raise()
	var waiting error
	_, others := a.Cluster.Members()
	for _, m := range others {
		got, err := a.ask(ctx, m.Addr, order{Need: never})
		if err == nil && got.Expired < expired && got.Stamp >= expired {
			if err = a.copyFrom(ctx, m.Addr, stamp); err == nil {
				return nil
			}
		}
		if err != nil && m.Voter {
			waiting = fmt.Errorf("it once kept less, and cannot copy the rest: %w", err)
		}
	}
	if waiting != nil {
		return waiting
	}
	return a.store.update(func(t tx) error { return t.setNumber(numLongest, expired) })
}

// copyFrom takes a parcel from one node, however little it keeps.
func (a *Archive) copyFrom(ctx context.Context, addr string, need clock.Time) error {
	o := order{Need: need, Keep: a.Keep, EvenShortened: true}
	if err := a.store.view(func(t tx) error { o.Have = t.manifest(); return nil }); err != nil {
		return err
	}
	got, err := a.ask(ctx, addr, o)
	if err != nil {
		return err
	} else if !got.filled() {
		return errors.New("it waits for the history of " + addr)
	}
	return a.store.update(func(t tx) error { return t.unpack(got) })
}
