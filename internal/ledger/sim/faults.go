package sim

import (
	"slices"
	"time"

	"hopscope/internal/ledger/replica"
)

// faults are what Chaos draws from. Any number of nodes may be stopped or cut
// off at once, but only a minority may have lost data.
var faults = []struct {
	name   string
	inject func(w *World, n *node) bool
}{
	{"kill", func(w *World, n *node) bool { n.kill(); return w.restartLater(n) }},
	{"power loss", func(w *World, n *node) bool { n.losePower(); return w.restartLater(n) }},
	{"crash in a disk operation", func(w *World, n *node) bool { n.disk.fuse = 1 + w.rand.IntN(25); return true }},
	{"power loss everywhere", (*World).blackOut},
	{"pause", (*World).pause},
	{"isolate", func(w *World, n *node) bool { return w.partition([]*node{n}, true, true) }},
	{"split", func(w *World, n *node) bool { return w.partition([]*node{n, w.pick()}, true, true) }},
	{"deaf", func(w *World, n *node) bool { return w.partition([]*node{n}, true, false) }},
	{"mute", func(w *World, n *node) bool { return w.partition([]*node{n}, false, true) }},
	{"bridge", (*World).bridge},
	{"wipe", (*World).wipe},
	{"old disk", (*World).restoreBackup},
	{"flipped bit", (*World).flipBit},
	{"backup", func(_ *World, n *node) bool { n.backup = n.disk.copy(); return true }},
	{"full disk", (*World).fillDisk},
	{"slow disk", (*World).slowDisk},
	{"membership", (*World).changeMembership},
}

// Chaos injects random faults for 20 simulated seconds, and then expects recovery.
func Chaos(w *World) {
	w.net.delay = []time.Duration{0, time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond}[w.rand.IntN(4)]
	w.net.loss, w.net.stray = float64(w.rand.IntN(3))*0.02, float64(w.rand.IntN(3))*0.02
	w.net.hold = w.chance(0.3)
	// Each run leaves out some kinds, so that the others come thick and fast.
	kinds := w.rand.Perm(len(faults))[:3+w.rand.IntN(len(faults)-2)]
	gap := w.between(300*time.Millisecond, 4*time.Second)
	for end := w.now.Add(20 * time.Second); w.now < end && w.violation == nil; {
		w.run(w.between(0, gap))
		fault, n := faults[kinds[w.rand.IntN(len(kinds))]], w.pick()
		if w.tracef("fault: %s on %s", fault.name, n.addr); fault.inject(w, n) {
			w.Faults[fault.name]++
		}
	}
	w.run(maxFault)
	w.heal()
	w.expectRecovery()
}

const maxFault = 5 * time.Second

func (w *World) later(undo func()) bool {
	limit := maxFault
	if w.chance(0.4) {
		limit = 200 * time.Millisecond
	}
	w.after(w.between(0, limit), undo)
	return true
}

func (w *World) restartLater(n *node) bool { return w.later(n.start) }

// used returns the nodes that have ever been started.
func (w *World) used() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.peers == nil })
}

// leader returns the running node that leads the highest term, or nil.
func (w *World) leader() (best *node) {
	var bestTerm uint64
	for _, n := range w.nodes {
		if n.running() {
			if leader, term := n.life.core.Leader(); leader == n.addr && term > bestTerm {
				best, bestTerm = n, term
			}
		}
	}
	return best
}

// pick favours the leader.
func (w *World) pick() *node {
	if leader := w.leader(); leader != nil && w.chance(0.3) {
		return leader
	}
	used := w.used()
	return used[w.rand.IntN(len(used))]
}

func (w *World) blackOut(*node) bool {
	for _, n := range w.used() {
		n.losePower()
		w.restartLater(n)
	}
	return true
}

func (w *World) pause(n *node) bool {
	if !n.running() {
		return false
	}
	n.life.paused = true
	return w.later(n.life.resume)
}

func (w *World) cutLinks(side []*node, in, out bool) (links [][2]string) {
	for _, a := range side {
		for _, b := range w.nodes {
			if in && !slices.Contains(side, b) {
				links = append(links, [2]string{b.addr, a.addr})
			}
			if out && !slices.Contains(side, b) {
				links = append(links, [2]string{a.addr, b.addr})
			}
		}
	}
	w.setLinks(links, true)
	return links
}

func (w *World) setLinks(links [][2]string, cut bool) {
	for _, link := range links {
		w.net.cut[link] = cut
	}
}

func (w *World) partition(side []*node, in, out bool) bool {
	links := w.cutLinks(side, in, out)
	return w.later(func() { w.setLinks(links, false) })
}

// bridge cuts one pair, which the others can both still reach.
func (w *World) bridge(n *node) bool {
	other := w.pick()
	links := [][2]string{{n.addr, other.addr}, {other.addr, n.addr}}
	w.setLinks(links, true)
	return w.later(func() { w.setLinks(links, false) })
}

// mayLoseData keeps within the promise: at least three voters, and one bad disk at a time.
func (w *World) mayLoseData(n *node) bool {
	if len(w.nodes[0].peers) < 3 || slices.ContainsFunc(w.used(), func(o *node) bool { return o != n && !o.sound() }) {
		return false
	}
	if n.suspect = true; n.life != nil {
		n.life.caughtUpAt = 1 << 62 // Only a restart looks at the whole disk.
	}
	return true
}

// wipe empties two disks at once if a cluster of five has never changed.
func (w *World) wipe(n *node) bool {
	if !w.mayLoseData(n) {
		return false
	}
	victims := []*node{n}
	if len(w.nodes[0].peers) == 5 && w.Faults["membership"] == 0 && w.chance(0.5) {
		victims = append(victims, w.pick())
	}
	for _, v := range victims {
		v.kill()
		v.disk, v.suspect = newDisk(), true
		w.restartLater(v)
	}
	return true
}

// restoreBackup takes a backup instead, if there is none yet.
func (w *World) restoreBackup(n *node) bool {
	if n.backup == nil {
		for _, o := range w.used() {
			o.backup = o.disk.copy()
		}
		return false
	}
	if !w.mayLoseData(n) {
		return false
	}
	n.kill()
	n.disk = n.backup.copy()
	return w.restartLater(n)
}

func (w *World) flipBit(n *node) bool {
	if !w.mayLoseData(n) {
		return false
	}
	n.disk.flipBit(w.rand)
	return w.later(func() { n.kill(); n.start() })
}

func (w *World) fillDisk(n *node) bool {
	d := n.disk
	d.full = true
	return w.later(func() { d.full = false })
}

func (w *World) slowDisk(n *node) bool {
	n.diskDelay = w.between(0, 2*time.Second)
	return w.later(func() { n.diskDelay = 0 })
}

// changeMembership has an operator ask, through n, for one node to change its
// role. A cluster of three or more voters stays that large.
func (w *World) changeMembership(n *node) bool {
	leader, target := w.leader(), w.nodes[w.rand.IntN(len(w.nodes))]
	if leader == nil {
		return false
	}
	role := []replica.Role{replica.Voter, replica.Voter, replica.Worker, replica.Outside}[w.rand.IntN(4)]
	if target.peers == nil {
		target.peers, target.worker = voters(leader.life.core), role == replica.Worker
		if !target.worker {
			target.peers = slices.Sorted(slices.Values(append(target.peers, target.addr)))
		}
		target.start()
	}
	floor := min(len(w.nodes[0].peers), 3)
	for i := range 30 {
		w.after(time.Duration(i)*100*time.Millisecond, func() {
			if n.running() && (role == replica.Voter || len(voters(n.life.core)) > floor || n.life.core.RoleOf(target.addr) != replica.Voter) {
				n.life.after(0, func(l *life) { l.core.Change("", target.addr, role) })
			}
		})
	}
	return true
}

func voters(c *replica.Core) (addrs []string) {
	for _, m := range c.Status().Members {
		if m.Voter {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}
