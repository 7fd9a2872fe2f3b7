package ledger_test

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/ledger"
)

func TestClusterOfOneSurvivesRestartAndMove(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.start()
	n.commit("a")
	n.checkpoint()
	n.commit("b")
	n.stop()
	moved := newNode(t)
	moved.cfg.Dir = n.cfg.Dir
	for range 2 {
		moved.start()
		moved.expect("a", "b")
		moved.commit("c")
		moved.stop()
	}
}

func TestEveryNodeTakesProposalsAndReads(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	entries := []string{"a", strings.Repeat("b", 16<<20), "c"}
	for i, n := range nodes {
		n.commit(entries[i])
		nodes[(i+1)%3].expect(entries[:i+1]...)
	}
	if err := nodes[0].Propose(make([]byte, ledger.MaxEntry+1)); !errors.Is(err, ledger.ErrTooLarge) {
		t.Errorf("an oversized entry got %v", err)
	}
}

func TestLeaderWithoutQuorumRefusesReads(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	leaderFirst(t, nodes)
	nodes[1].stop()
	nodes[2].stop()
	nodes[0].expectNoQuorum("")
}

func TestWipedVoterCatchesUpFromACheckpoint(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	entries := numbered(2)
	for _, entry := range entries {
		nodes[0].commit(entry)
		for _, n := range nodes {
			n.expect(entry)
			n.checkpoint()
		}
		for _, n := range nodes { // Any of them may lead after the restart.
			eventually(t, "a new segment", func() bool {
				segments, _ := filepath.Glob(filepath.Join(n.cfg.Dir, "*.log"))
				return len(segments) > 1 || n.Status().Disk.First > 1
			})
		}
	}
	for _, n := range nodes {
		n.stop() // After a restart Raft reads no further back than the checkpoint's segment.
	}
	nodes[2].wipe()
	for _, n := range nodes {
		n.start()
	}
	nodes[2].commit("after")
	nodes[2].expect(entries...)
	base := nodes[2].OldestCheckpoint()
	check(t, nodes[2].ReadCheckpoint(base, func(io.Reader) error { return nil }))
	var raw []string
	visit := func(_ uint64, data []byte) error {
		raw = append(raw, string(data))
		return nil
	}
	if err := nodes[2].ReadLog(t.Context(), base+1, nodes[2].Status().Applied, visit); err != nil || !slices.Contains(raw, "after") {
		t.Errorf("the log after the checkpoint is %q: %v", raw, err)
	}
	if err := nodes[2].ReadLog(t.Context(), 1, nodes[2].Status().Applied, visit); !errors.Is(err, ledger.ErrTrimmed) {
		t.Errorf("the log before the checkpoint gave %v", err)
	}
}

func TestMembersComeAndGo(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[0].commit("a")
	worker, voter := newNode(t), newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
	worker.start()
	worker.commit("b")

	voter.cfg.Peers = append(slices.Clone(nodes[0].cfg.Peers), voter.cfg.Listen)
	voter.start()
	voter.expectNoQuorum("not a member")
	leaderFirst(t, nodes)
	check(t, worker.Replace(t.Context(), "", nodes[0].cfg.Listen, voter.cfg.Listen))
	nodes[0].stop()
	voter.expect("a", "b")

	// The newcomer's vote must now count, and the worker's must not.
	nodes[1].stop()
	worker.commit("c")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := worker.Remove(ctx, "", voter.cfg.Listen); err == nil {
		t.Error("removed a voter that the quorum needs")
	}
	voter.stop()
	worker.expectNoQuorum("")
}

func TestDrainHandsOverLeadership(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	leaderFirst(t, nodes)
	eventually(t, "a successor", func() bool { return nodes[0].Drain(t.Context()) == nil })
	if s := nodes[0].Status(); s.IsLeader {
		t.Errorf("still leads: %+v", s)
	}
	nodes[0].commit("a")
}

func TestWorkerKnowsWhetherAnotherIsUp(t *testing.T) {
	voter, workers := startCluster(t, 1)[0], []*node{newNode(t), newNode(t)}
	for _, w := range workers {
		w.cfg.Peers, w.cfg.Worker = voter.cfg.Peers, true
		w.start()
	}
	seen := func(up bool) func() bool {
		return func() bool {
			return slices.ContainsFunc(workers[0].Status().Members, func(m ledger.Member) bool {
				return m.Addr == workers[1].cfg.Listen && m.Reachable == up && !m.Joining
			})
		}
	}
	eventually(t, "the other worker to be up", seen(true))
	workers[1].stop()
	eventually(t, "the other worker to be down", seen(false))
}
