package ledger

import (
	"context"
	"fmt"
	"time"

	"hopscope/internal/ledger/replica"
)

// errRemoved is an ErrNoQuorum, so that the client goes on to another node.
var errRemoved = fmt.Errorf("%w: this node was removed from the cluster before the command ended; repeat it on a member", ErrNoQuorum)

// WhileMember runs a change of roles, which a node cannot finish once another command has removed it.
func (l *Ledger) WhileMember(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	removed := func(Status) bool { return l.roleOf(l.cfg.Advertise) == replica.Outside }
	go func() {
		if l.until(ctx, func(*replica.Core) {}, "", removed) == nil {
			time.AfterFunc(time.Second, cancel) // The change may be this very removal, and must have time to see it.
		}
	}()
	err := change(ctx)
	if err != nil && removed(l.Status()) {
		return errRemoved
	}
	return err
}
