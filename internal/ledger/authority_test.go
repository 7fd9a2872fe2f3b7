package ledger_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
)

func briefly(t *testing.T) context.Context {
	ctx, cancel := wait.Running(t.Context(), 2*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestAVoterWithADiskRefusesARevokedOrderToRecover(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	kept, wiped := nodes[0], nodes[1]
	kept.commit(revoke + "ex") // Its disk does not say that this last entry is committed.
	for _, n := range nodes {
		n.stop()
	}
	wiped.wipe()
	kept.start()
	wiped.start()
	if err := wiped.ForceRecover(briefly(t), "ex"); err == nil || !kept.Status().Joining || !wiped.Status().Joining {
		t.Fatalf("a revoked order gave %v", err)
	}
	wiped.forceRecover("ops")
	wiped.expect(revoke + "ex")
}

func TestAWaitingChangeEndsWhenItsAuthorIsRevoked(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	leaderFirst(t, nodes)
	// This one stands for a node that was paused, and has not heard.
	unaware := nodes[1]
	unaware.stop()
	unaware.cfg.Revoked, unaware.cfg.Revokes = nil, nil
	unaware.start()
	unaware.expect()
	check(t, unaware.Drain(t.Context())) // As the leader, it would have nobody to check it.
	late := newNode(t)
	late.cfg.Peers = append(slices.Clone(nodes[0].cfg.Peers), late.cfg.Listen)
	ended := make(chan error)
	go func() { ended <- nodes[2].Replace(t.Context(), "ex", nodes[0].cfg.Listen, late.cfg.Listen) }()
	eventually(t, "the first step", func() bool { return len(nodes[0].Status().Members) == 4 })
	nodes[0].commit(revoke + "ex")
	late.start()
	if err := <-ended; !errors.Is(err, ledger.ErrRevoked) {
		t.Errorf("the waiting change gave %v", err)
	}
	late.expect()
	if err := unaware.AddVoter(briefly(t), "ex", late.cfg.Listen); err == nil {
		t.Error("the leader obeyed a revoked author")
	}
	unaware.expect()
	if slices.ContainsFunc(unaware.Status().Members, func(m ledger.Member) bool { return m.Addr == late.cfg.Listen && m.Voter }) {
		t.Error("a revoked author made a voter")
	}
	check(t, unaware.AddVoter(t.Context(), "ops", late.cfg.Listen))
}
