package sim

import (
	"maps"
	"slices"
	"time"

	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/store"
)

// acceptLoss runs an operator's command at the node, for as long as it is patient.
func (n *node) acceptLoss(patience time.Duration) {
	w, end := n.world, n.world.now.Add(patience)
	var renew func(*life)
	renew = func(l *life) {
		if w.now >= end {
			l.core.WithdrawOrder()
			return
		}
		l.core.RenewOrder(w.now)
		l.after(2*replica.TickEvery, renew)
	}
	n.life.after(0, func(l *life) {
		l.core.AcceptLoss(w.now, "")
		renew(l)
	})
}

// Recoveries has an operator accept a loss, which may be none, or try to and fail. Nodes that are no members listen in.
// A later outage, with no operator, must then lose nothing, and a voter that was left behind must set its log aside.
func Recoveries(w *World) {
	w.net.delay = []time.Duration{0, time.Millisecond, 20 * time.Millisecond}[w.rand.IntN(3)]
	w.net.stray = float64(w.rand.IntN(2)) * 0.02
	w.run(3 * time.Second)
	voters := w.used()
	w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if outsider := w.nodes[len(voters)]; w.chance(0.6) {
		outsider.peers = append(slices.Clone(voters[0].peers), outsider.addr)
		outsider.start()
		w.count("non-member", true)
	}
	switch w.rand.IntN(3) {
	case 0:
		w.recoverHarmlessly(voters)
	case 1:
		w.recoverWithLoss(voters)
	default:
		w.loseQuietly(voters, true)
	}
	if w.settle(); w.violation == nil {
		w.loseQuietly(voters, false)
		w.settle()
	}
}

// recover gives the order at one of the survivors, or at all, and waits for an entry.
func (w *World) recover(survivors []*node) {
	w.run(w.between(0, time.Second))
	for _, n := range survivors[:1+(len(survivors)-1)*w.rand.IntN(2)] {
		n.acceptLoss(10 * time.Second)
	}
	if !w.runUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(survivors, func(n *node) bool { return !n.running() || !n.life.core.Serving() })
	}) {
		w.failf("the cluster did not recover on an order")
	}
}

func (w *World) recoverHarmlessly(voters []*node) {
	w.count("harmless recovery", true)
	survivors := voters[:len(voters)/2+1]
	for _, n := range voters[len(survivors):] {
		n.kill()
		n.suspect = true // Its log may end with entries that were never committed.
	}
	w.run(3 * time.Second)
	for _, n := range survivors {
		n.kill()
		n.start()
	}
	w.recover(survivors)
}

// leaveOneCopy stops every voter, after a bare majority has gone on for a while. One of that loses its disk.
func (w *World) leaveOneCopy(voters []*node, goOn time.Duration) (behind []*node, wiped, holder *node) {
	behind, holder = voters[:len(voters)/2], voters[len(voters)-1]
	for _, n := range behind {
		n.kill()
	}
	acked := w.acked
	w.runUntil(10*time.Second, func() bool { return w.acked > acked })
	w.run(goOn)
	for _, n := range voters[len(behind):] {
		n.kill()
	}
	wiped = voters[len(behind)]
	wiped.disk, wiped.suspect = newDisk(), true
	return behind, wiped, holder
}

// loseQuietly leaves a majority without the newest entries, and nobody's consent to go on so.
func (w *World) loseQuietly(voters []*node, afterFailedOrder bool) {
	behind, wiped, _ := w.leaveOneCopy(voters, w.between(0, time.Second))
	for _, n := range behind {
		n.start()
	}
	if afterFailedOrder {
		w.count("failed recovery", true)
		behind[0].acceptLoss(w.between(time.Second, 3*time.Second))
		w.run(w.between(3*time.Second, 4*time.Second))
	}
	wiped.start()
	w.run(6 * time.Second)
}

func (w *World) recoverWithLoss(voters []*node) {
	behind, wiped, holder := w.leaveOneCopy(voters, time.Duration(w.rand.IntN(2))*time.Second)
	var best store.Position
	for _, n := range behind {
		best = best.Later(n.lastOnDisk())
	}
	lost := holder.lastOnDisk().Index >= w.acked && w.acked > best.Index
	if !w.forgetAfter(best, holder) {
		return
	}
	for _, n := range voters[len(behind)+1:] {
		n.suspect, n.forked = true, true
	}
	survivors := append(slices.Clone(behind), wiped)
	for _, n := range survivors {
		n.start()
	}
	w.recover(survivors)
	w.run(w.between(0, 15*time.Second))
	if leader := w.leader(); leader != nil {
		first, _ := leader.life.store.FirstIndex()
		w.count("late return past a trimmed log", lost && first > holder.lastOnDisk().Index+1)
	}
	w.heal()
	if w.run(3 * time.Second); lost && holder.forked {
		w.failf("%s did not set aside the only copy of acknowledged entries", holder.addr)
	}
	w.count("accepted loss", lost)
}

// stored opens the disk of a node that is down.
func (n *node) stored() *store.Store {
	s, err := store.Open(store.Options{FS: n.disk, Dir: dataDir})
	must(err)
	must(s.Close())
	return s
}

func (n *node) lastOnDisk() store.Position {
	_, last := n.stored().Durable()
	return last
}

// forgetAfter excuses the loss of what was acknowledged after an entry, if the holder's log has that entry.
func (w *World) forgetAfter(kept store.Position, holder *node) bool {
	if holder.stored().TermOf(kept.Index) != kept.Term {
		return false
	}
	maps.DeleteFunc(w.digests, func(index, _ uint64) bool { return index > kept.Index })
	w.acked = slices.Max(append(slices.Collect(maps.Keys(w.digests)), 0))
	return true
}
