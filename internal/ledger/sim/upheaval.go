package sim

import (
	"slices"
	"time"

	"hopscope/internal/ledger/replica"
)

// Upheaval grows a cluster while some voters are away, and restarts it with old,
// empty and late disks. Chaos has each of these, but next to never all at once.
func Upheaval(w *World) {
	w.net.delay = []time.Duration{0, time.Millisecond, 20 * time.Millisecond}[w.rand.IntN(3)]
	w.run(2 * time.Second)
	past := [][]*node{w.used()}
	for range 2 {
		if w.settle(); w.violation != nil {
			return
		}
		for _, n := range w.used() {
			if n.backup == nil || w.chance(0.5) {
				n.backup = n.disk.copy()
			}
		}
		w.net.loss = float64(w.rand.IntN(2)) * 0.02
		away := w.minority(w.used())
		for _, n := range away {
			n.kill()
		}
		for growth := 2 * w.rand.IntN(2); growth > 0 && w.grow(len(away) > 0); growth-- {
			past = append(past, w.used())
		}
		w.run(w.between(0, 2*time.Second))
		w.restartBadly(past)
	}
	w.settle()
}

// settle ends every fault, and waits until every disk is whole again.
func (w *World) settle() {
	w.heal()
	w.expectRecovery()
	w.run(time.Second)
	for _, n := range w.used() {
		n.suspect = false
	}
}

// minority is usually as many as may be lost.
func (w *World) minority(of []*node) []*node {
	of = slices.Clone(of)
	w.rand.Shuffle(len(of), func(i, j int) { of[i], of[j] = of[j], of[i] })
	most := (len(of) - 1) / 2
	if w.chance(0.2) {
		most = w.rand.IntN(most + 1)
	}
	return of[:most]
}

// grow makes a spare node a voter, and reports whether there was one.
func (w *World) grow(someAway bool) bool {
	before := len(w.used())
	if before == len(w.nodes) {
		return false
	}
	fresh := w.nodes[before]
	for _, n := range w.nodes[:before+1] {
		fresh.peers = append(fresh.peers, n.addr)
	}
	fresh.start()
	for range 200 {
		if leader := w.leader(); leader != nil {
			leader.life.after(0, func(l *life) { l.core.Change("", fresh.addr, replica.Voter) })
		}
		w.run(100 * time.Millisecond)
		// Until it has heard from the cluster, a node takes itself for a voter, as --peers says.
		if status := fresh.life.core.Status(); !status.Joining && status.Role == replica.Voter {
			w.count("growth", true)
			w.count("growth from one", before == 1)
			w.count("stale membership", someAway)
			return true
		}
	}
	w.failf("the cluster did not recover enough to add %s", fresh.addr)
	return false
}

func (w *World) count(kind string, happened bool) {
	if happened {
		w.Faults[kind]++
	}
}

// restartBadly takes a minority's disks, often stops all the rest too, and starts some of them late.
func (w *World) restartBadly(past [][]*node) {
	victims, everyone := w.minority(w.used()), w.chance(0.7)
	// Old disks for a majority of some past membership look like an ordinary start. Empty ones do not.
	mayBeOld := !slices.ContainsFunc(past, func(voters []*node) bool {
		sound := slices.DeleteFunc(slices.Clone(voters), func(n *node) bool { return slices.Contains(victims, n) })
		return len(voters) > 1 && 2*len(sound) < len(voters)
	})
	for _, n := range w.used() {
		if victim := slices.Contains(victims, n); victim {
			old := mayBeOld && n.backup != nil && w.chance(0.6)
			n.kill()
			if n.disk, n.suspect = newDisk(), true; old {
				n.disk = n.backup.copy()
			}
			w.count("old disk", old)
			w.count("wipe", !old)
		} else if everyone {
			n.losePower()
		}
	}
	for _, n := range w.used() {
		delay := w.between(0, time.Second)
		if late := n.life == nil && !n.suspect && w.chance(0.4); late {
			delay += w.between(4*time.Second, 9*time.Second)
			w.count("late starter", true)
		}
		w.after(delay, n.startInEarshot)
	}
	w.run(12 * time.Second)
}

// startInEarshot holds back a lone founder with a bad disk until the others run. Out of
// their hearing it starts a second history, which the tests on real processes cover.
func (n *node) startInEarshot() {
	w := n.world
	if n.suspect && len(n.peers) == 1 && slices.ContainsFunc(w.used(), func(o *node) bool { return o != n && !o.running() }) {
		w.after(100*time.Millisecond, n.startInEarshot)
		return
	}
	n.start()
}
