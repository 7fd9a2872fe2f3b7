package ledger

import (
	"context"
	"errors"
	"math"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/replica"
)

// mostUnapplied bounds the committed entries that vet reads ahead of the state machine.
const mostUnapplied = 1 << 14

var errBehind = errors.New("this node has yet to apply its log")

// vet returns nil if nothing on this node's disk revokes a credential. Entries that are not known to be
// committed count: a node that stopped just after a revocation was confirmed holds it so.
func (r *run) vet(id string) error {
	if id == "" || r.cfg.Revoked == nil {
		return nil
	}
	next := r.applied.get() + 1
	if r.cfg.Revoked(id) {
		return ErrRevoked
	}
	var commit uint64
	if r.step(func(c *replica.Core) { commit = c.Committed() }); commit > next+mostUnapplied {
		return errBehind
	}
	for last, _ := r.disk.LastIndex(); next <= last; {
		entries, err := r.disk.Entries(next, last+1, math.MaxUint64)
		if err != nil {
			return errBehind
		}
		for _, e := range entries {
			if next++; replica.IsProposal(e) && r.cfg.Revokes(e.GetData(), id) {
				return ErrRevoked
			}
		}
	}
	return nil
}

// vetOrders tells the core which orders to recover it may obey.
func (r *run) vetOrders(ctx context.Context) error {
	for warned := ""; wait.Sleep(ctx, retryEvery); {
		var authors []string
		r.step(func(c *replica.Core) { authors = c.Authors() })
		for _, by := range authors {
			err := r.vet(by)
			if errors.Is(err, ErrRevoked) && by != warned {
				warned = by
				r.cfg.Logger.Warn("refusing an order to recover, because its credential is revoked", "by", by)
			}
			r.step(func(c *replica.Core) { c.Trust(by, err == nil) })
		}
	}
	return nil
}
