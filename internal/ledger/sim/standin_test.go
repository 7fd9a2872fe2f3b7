package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/replica"
)

// Its log sets the floor, which no voter reaches.
func TestOnlyAWorkerHoldsTheEntryThatMakesItAVoter(t *testing.T) {
	for seed := range uint64(8) {
		err := NewWorld(seed, 1+int(seed%4), 1, nil).Play(func(w *World) {
			w.run(3 * time.Second)
			leader, worker := w.leader(), w.nodes[len(w.nodes)-1]
			worker.peers, worker.worker = leader.peers, true
			worker.start()
			w.run(3 * time.Second)
			promoteUnnoticed(w, leader, worker)
			w.heal()
			w.expectRecovery()
			if l := w.leader(); l == nil || !slices.Contains(voters(l.life.core), worker.addr) {
				w.failf("the worker's log was given up")
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// promoteUnnoticed stops every node once the worker has saved its promotion, and takes that from the leader's disk.
func promoteUnnoticed(w *World, leader, worker *node) {
	members := func(n *node) []byte {
		_, last := n.life.store.Durable()
		return n.life.store.Membership(last.Index)
	}
	before := members(leader)
	for range 100 {
		leader.backup = leader.disk.copy()
		leader.life.after(0, func(l *life) { l.core.Change("", worker.addr, replica.Voter) })
		if slices.ContainsFunc(leader.life.writes, func(write replica.Write) bool {
			return slices.ContainsFunc(write.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
		}) {
			break
		}
		w.run(20 * time.Millisecond)
	}
	for _, n := range w.nodes {
		if n != leader && n != worker {
			n.kill()
		}
	}
	leader.life.paused = true
	if !w.runUntil(time.Second, func() bool { return !slices.Equal(members(worker), before) }) {
		w.failf("the worker was not promoted")
	}
	worker.kill()
	leader.kill()
	leader.disk, leader.suspect = leader.backup, true
}
