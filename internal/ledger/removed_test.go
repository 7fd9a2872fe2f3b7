package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"hopscope/internal/ledger"
)

func TestANodeThatIsRemovedSendsItsOtherCommandsElsewhere(t *testing.T) {
	t.Parallel()
	nodes, fresh := startCluster(t, 3), newNode(t)
	leaving, old := nodes[0], nodes[1]
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	replace := func(on *node) error {
		return on.WhileMember(ctx, func(ctx context.Context) error { return on.Replace(ctx, "", old.cfg.Listen, fresh.cfg.Listen) })
	}
	ended := make(chan error)
	go func() { ended <- replace(leaving) }()
	eventually(t, "the first step", func() bool { return len(leaving.Status().Members) == 4 })
	check(t, leaving.WhileMember(ctx, func(ctx context.Context) error { return leaving.Remove(ctx, "", leaving.cfg.Listen) }))
	if err := <-ended; !errors.Is(err, ledger.ErrNoQuorum) || ctx.Err() != nil {
		t.Fatalf("the other command ended with: %v", err)
	}
	fresh.cfg.Peers = []string{old.cfg.Listen, nodes[2].cfg.Listen, fresh.cfg.Listen}
	fresh.start()
	check(t, replace(nodes[2]))
}
