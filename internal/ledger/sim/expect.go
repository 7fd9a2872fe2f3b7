package sim

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/store"
)

// heal ends every fault.
func (w *World) heal() {
	w.tracef("heal")
	clear(w.net.cut)
	w.net.loss, w.net.stray = 0, 0
	for _, n := range w.used() {
		n.disk.full, n.disk.fuse, n.diskDelay = false, 0, 0
		if n.life != nil && n.life.paused {
			n.life.resume()
		}
		n.start()
	}
}

// expectRecovery wants every member to apply a new entry, and to hold a true raw log.
func (w *World) expectRecovery() {
	target := w.acked + 1
	var members []*node
	recovered := w.runUntil(20*time.Second, func() bool {
		leader := w.leader()
		if leader == nil {
			return false
		}
		members = slices.DeleteFunc(w.used(), func(n *node) bool { return leader.life.core.RoleOf(n.addr) == replica.Outside })
		return !slices.ContainsFunc(members, func(n *node) bool { return !n.running() || n.life.machine.index < target })
	})
	if !recovered {
		for _, n := range w.used() {
			if n.running() {
				w.tracef("%+v applied %d", n.life.core.Status(), n.life.machine.index)
			}
		}
		w.failf("the cluster did not recover")
		return
	}
	for _, n := range members {
		w.checkRawLog(n.life)
	}
}

func (w *World) checkRawLog(l *life) {
	must(l.store.Trim(w.now, 0, 0)) // It brings Disk up to date.
	var previous uint64
	err := l.store.Replay(l.store.Disk().First, l.core.Committed(), func(e *pb.Entry) error {
		if replica.IsProposal(e) {
			if previous > 0 && chain(w.digests[previous], e.GetIndex(), e.GetData()) != w.digests[e.GetIndex()] {
				w.failf("entry %d in the raw log of %s is not the acknowledged one", e.GetIndex(), l.addr)
			}
			previous = e.GetIndex()
		}
		return nil
	})
	if rotted := errors.Is(err, store.ErrCorrupt) && w.Faults["flipped bit"] > 0; err != nil && !rotted {
		w.failf("the raw log of %s: %v", l.addr, err)
	}
}

// Losses are the ways in which Failover can lose a minority.
var Losses = []string{"kill", "power", "pause", "isolate", "deaf", "mute"}

// Failover loses the leader and as many others as a minority allows, and
// returns how long it is until every other node has applied an entry that was
// not in any log before.
func Failover(w *World, loss string, roundTrip time.Duration) time.Duration {
	w.net.delay = roundTrip / 2
	w.run(w.between(8*time.Second, 9*time.Second))
	leader := w.leader()
	if leader == nil {
		w.failf("no cluster formed")
		return 0
	}
	rest := slices.DeleteFunc(w.used(), func(n *node) bool { return n == leader })
	w.rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	lost, rest := append([]*node{leader}, rest[:len(rest)/2-1]...), rest[len(rest)/2-1:]
	_, last := leader.life.store.Durable()
	for _, n := range lost {
		switch loss {
		case "kill":
			n.kill()
		case "power":
			n.losePower()
		case "pause":
			n.life.paused = true
		default:
			w.cutLinks(lost, loss != "mute", loss != "deaf")
		}
	}
	began := w.now
	if !w.runUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(rest, func(n *node) bool {
			term, _ := n.life.store.Term(n.life.machine.index)
			return term <= last.Term
		})
	}) {
		w.failf("commits did not resume")
	}
	return w.now.Sub(began)
}
