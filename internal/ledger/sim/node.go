package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/store"
)

// node is a machine: it outlives the processes that run on it.
type node struct {
	world      *World
	addr       string
	peers      []string // nil until it is first started
	worker     bool
	clockError time.Duration

	disk, backup *disk
	diskDelay    time.Duration
	life         *life // nil while it is down
	refuses      bool  // while down, it refuses connections rather than dropping them
	forked       bool  // its log goes beyond an accepted loss
	suspect      bool  // its disk has lost data that it has yet to regain
}

// life is one process. It does what package ledger's goroutines do.
type life struct {
	*node
	store   *store.Store
	core    *replica.Core
	machine *machine
	applier replica.Applier

	paused  bool
	frozen  []func(*life) // what happened during the pause
	writes  []replica.Write
	writing bool
	reads   []pendingRead
	// caughtUpAt is an index from after this process was admitted.
	caughtUpAt uint64
}

type pendingRead struct{ round, atLeast uint64 }

func (n *node) start() {
	if n.life != nil {
		return
	}
	w := n.world
	w.tracef("start %s", n.addr)
	n.disk.full = false
	l := &life{node: n, machine: &machine{node: n}}
	n.life, l.applier.Machine = l, l.machine
	l.after(0, func(l *life) {
		var err error
		l.store, err = store.Open(store.Options{FS: n.disk, Dir: dataDir, Retain: 2 * time.Second, SegmentBytes: 2048, TailBytes: 4096})
		must(err)
		l.core, err = replica.New(w.now, replica.Config{
			Addr: n.addr, Peers: n.peers, Worker: n.worker, Store: l.store,
			Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Logger: w.logger(n.addr),
		})
		must(err)
		l.tick()
		l.trim()
	})
}

func (n *node) kill() {
	n.world.tracef("kill %s", n.addr)
	n.life, n.refuses, n.disk.fuse = nil, true, 0
}

func (n *node) losePower() {
	n.kill()
	n.disk, n.refuses = n.disk.afterPowerLoss(n.world.rand), false
}

// after runs do later, if the process is still alive, and then acts on the core's output.
func (l *life) after(d time.Duration, do func(*life)) {
	if d > 0 {
		l.world.after(d, func() { l.after(0, do) })
		return
	}
	if l.life != l {
		return
	}
	if l.paused {
		l.frozen = append(l.frozen, do)
		return
	}
	defer l.catch()
	do(l)
	l.dispatch()
	must(l.store.Fault())
}

// catch restarts a process that lost power in mid-operation, or that found damage.
func (l *life) catch() {
	p := recover()
	if p == nil {
		return
	}
	err, _ := p.(error)
	switch {
	case p == interrupted{} && l.world.chance(0.3):
		l.kill()
	case p == interrupted{}:
		l.losePower()
	case errors.Is(err, store.ErrCorrupt):
		l.kill()
	default:
		panic(p)
	}
	l.world.after(l.world.between(time.Millisecond, time.Second), l.start)
}

func (l *life) resume() {
	frozen := l.frozen
	l.paused, l.frozen = false, nil
	// Clients' reads get in first, which is the worst case for a deposed leader.
	l.after(0, (*life).read)
	for _, do := range frozen {
		l.after(0, do)
	}
}

func (l *life) tick() {
	w := l.world
	l.after(replica.TickEvery, (*life).tick)
	l.core.Tick(w.now, w.now.Add(l.clockError))
	l.core.Trust("", true)
	if l.core.Stray() {
		l.setAside()
		return
	}
	if w.chance(0.3) && l.core.Refusal() == replica.Accepting {
		w.serial++
		l.core.Propose(w.now, [][]byte{fmt.Appendf(nil, "%*d", w.rand.IntN(100), w.serial)})
	}
	l.core.Flush(w.now)
	if w.chance(0.1) {
		l.read()
	}
}

// setAside starts again on an empty disk, which only a node with a bad one may do.
func (l *life) setAside() {
	w := l.world
	if !l.suspect {
		w.failf("%s gave up a sound disk", l.addr)
	}
	w.Faults["log set aside"]++
	l.kill()
	l.disk, l.forked = newDisk(), false
	w.after(time.Millisecond, l.start)
}

func (l *life) read() { l.reads = append(l.reads, pendingRead{l.core.StartRead(), l.world.acked}) }

// trim also checkpoints, and scrubs, now and then.
func (l *life) trim() {
	l.after(500*time.Millisecond, (*life).trim)
	if l.world.chance(0.2) && l.machine.index <= l.core.Committed() {
		err := l.store.SaveCheckpoint(l.machine.index, func(w io.Writer) error {
			return binary.Write(w, binary.LittleEndian, l.machine.digest)
		})
		if !errors.Is(err, store.ErrNoSpace) {
			must(err)
		}
	}
	if l.world.chance(0.2) {
		l.scrub()
	}
	l.backfill()
	status := l.core.Status()
	must(l.store.Trim(l.world.now, min(status.Covered, status.Needed), min(l.applier.Applied, l.core.Committed())))
	if !l.joining() && l.caughtUpAt == 0 {
		l.caughtUpAt = l.world.acked + 1
	}
}

// joining is what the node's status tells an operator about it.
func (l *life) joining() bool {
	status := l.core.Status()
	return status.Joining || slices.ContainsFunc(status.Members, func(m replica.Member) bool { return m.Addr == l.addr && m.Joining })
}

func (l *life) dispatch() {
	w, out := l.world, l.core.Output()
	if leader, term := l.core.Leader(); leader == l.addr {
		w.checkLeader(leader, term)
	}
	for _, env := range out.Send {
		w.send(l.node, env)
	}
	if l.writes = append(l.writes, out.Writes...); len(l.writes) > 0 && !l.writing {
		l.writing = true
		l.after(w.between(100*time.Microsecond, 3*time.Millisecond)+l.diskDelay, (*life).write)
	}
	for _, answer := range out.Reads {
		for ; len(l.reads) > 0 && l.reads[0].round <= answer.Round; l.reads = l.reads[1:] {
			if w.Reads++; answer.Index < l.reads[0].atLeast {
				w.failf("%s read up to entry %d after %d was acknowledged", l.addr, answer.Index, l.reads[0].atLeast)
			}
		}
	}
	for more := true; more; {
		var err error
		more, err = l.applier.Step(l.store, l.core.Committed())
		must(err)
	}
}

func (l *life) write() {
	writes := l.writes
	if err := l.store.Write(l.world.now, replica.Updates(writes)); errors.Is(err, store.ErrNoSpace) {
		l.after(250*time.Millisecond, (*life).write)
	} else {
		must(err)
		l.writes, l.writing = nil, false
		l.core.Written(l.world.now, writes)
	}
}

func (n *node) running() bool { return n.life != nil && n.life.core != nil && !n.life.paused }

// sound reports whether the disk holds all that the node has ever promised.
func (n *node) sound() bool {
	if l := n.life; n.running() && l.caughtUpAt > 0 && l.machine.index >= l.caughtUpAt {
		n.suspect = false
	}
	return !n.suspect
}
