package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/ledger/replica"
)

func TestTurnover(t *testing.T) {
	world := func(seed uint64, log io.Writer) *World { return NewWorld(seed, 3, 2, log) }
	sweep(t, world, turnOver, (*seeds+1)/2, "added", "added again", "listed first", "removed", "left in --peers", "wipe", "power loss", "rolled back")
}

// A disk that was empty at its last start must still know that the removal came before that.
func TestAVoterThatIsAddedAgainGuardsAgainstOldDisks(t *testing.T) {
	served := func(wiped bool) (wrong error) {
		if err := NewWorld(1, 3, 0, nil).Play(func(w *World) {
			o := newTurnover(w)
			again := o.voters[2]
			o.change(again, replica.Outside)
			again.kill()
			o.voters = o.voters[:2]
			o.expectService()
			for _, n := range o.voters {
				if n.kill(); wiped {
					n.disk = newDisk()
				}
				n.peers = again.peers[:2]
				n.start()
				o.expectService()
			}
			for _, n := range o.voters {
				n.peers, n.backup = again.peers, n.disk.copy()
			}
			again.start()
			o.change(again, replica.Voter)
			wrong = o.rollBack(again)
		}); err != nil {
			t.Fatal(err)
		}
		return wrong
	}
	if err := served(false); err != nil {
		t.Fatal(err)
	}
	if err := served(true); err != nil {
		t.Fatal(err)
	}
}

// afterAVoterCameAndWent copies the disks once a voter has been added and removed since the others' last start. They list it for their next.
func afterAVoterCameAndWent(t *testing.T, goOn func(o *turnover, gone *node)) {
	t.Helper()
	if err := NewWorld(1, 3, 0, nil).Play(func(w *World) {
		o := newTurnover(w)
		gone := o.voters[2]
		o.voters = o.voters[:2]
		remove := func() {
			o.change(gone, replica.Outside)
			gone.kill()
			o.expectService()
		}
		remove()
		for _, n := range o.voters {
			n.kill()
			n.peers = gone.peers[:2]
			n.start()
			o.expectService()
		}
		gone.start()
		o.change(gone, replica.Voter)
		remove()
		for _, n := range o.voters {
			n.peers, n.backup = gone.peers, n.disk.copy()
		}
		goOn(o, gone)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestAVoterThatCameAndWentHoldsUpNoRestart(t *testing.T) {
	afterAVoterCameAndWent(t, func(o *turnover, _ *node) {
		for _, n := range o.voters {
			n.kill()
			n.disk = n.backup
			o.after(time.Second, n.start)
		}
		o.expectService()
	})
}

// The nodes start from the very disks and flags of the test above, and hear as little.
func TestKnownAVoterAddedTwiceBetweenTwoStartsDoesNotGuardAgainstOldDisks(t *testing.T) {
	var wrong error
	afterAVoterCameAndWent(t, func(o *turnover, again *node) {
		again.start()
		o.change(again, replica.Voter)
		wrong = o.rollBack(again)
	})
	knownbug.Shows(t, `old disks elected a leader without n2`, wrong)
}

// turnover is an operator who changes the voters by the manual.
type turnover struct {
	*World
	voters []*node
	// sawGo has, for each former voter, the processes that ran when it was removed.
	sawGo map[*node][]*life
}

func newTurnover(w *World) *turnover {
	w.run(2 * time.Second)
	return &turnover{w, w.used(), map[*node][]*life{}}
}

// turnOver wants every restart with all voters up to serve, and no disks from before a voter was listed to serve without it.
func turnOver(w *World) {
	o := newTurnover(w)
	steps := []func(){o.add, o.add, o.remove, o.remove, o.restartOne, o.restartAll}
	for range 10 {
		if o.expectService(); w.violation != nil {
			return
		}
		steps[w.rand.IntN(len(steps))]()
	}
	o.restartAll()
	o.expectService()
}

func (o *turnover) expectService() {
	o.expectRecovery()
	o.run(o.between(0, time.Second))
}

func (o *turnover) pick(of []*node) *node { return of[o.rand.IntN(len(of))] }

func (o *turnover) add() {
	spares := slices.DeleteFunc(slices.Clone(o.nodes), func(n *node) bool { return slices.Contains(o.voters, n) })
	if len(spares) == 0 {
		return
	}
	fresh, listedFirst, guarded := o.pick(spares), o.chance(0.3), true
	o.count("added", true)
	o.count("added again", fresh.peers != nil)
	o.count("listed first", listedFirst)
	if fresh.peers = []string{fresh.addr}; o.chance(0.5) {
		fresh.disk = newDisk()
	}
	for _, n := range o.voters {
		fresh.list(n.addr)
	}
	fresh.start()
	for _, n := range o.voters {
		guarded = guarded && o.isNewTo(n, fresh)
		if n.list(fresh.addr); listedFirst {
			n.kill()
			n.start()
			o.expectService()
		}
		n.backup = n.disk.copy()
	}
	o.change(fresh, replica.Voter)
	if guarded && o.chance(0.5) {
		if err := o.rollBack(fresh); err != nil {
			o.failf("%v", err)
		}
	}
	o.voters = append(o.voters, fresh)
}

// isNewTo reports whether a disk can tell a voter that is listed now from one that is gone and was left in --peers.
func (o *turnover) isNewTo(n, fresh *node) bool {
	last := n.life.store.Owner()
	return !slices.Contains(last.Peers, fresh.addr) && (o.sawGo[fresh] == nil || !slices.Contains(o.sawGo[fresh], n.life))
}

// list puts a voter in --peers for the next start.
func (n *node) list(addr string) {
	n.peers = slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(n.peers), addr))))
}

func (o *turnover) remove() {
	if len(o.voters) == 2 {
		return
	}
	gone := o.pick(o.voters)
	o.change(gone, replica.Outside)
	gone.kill()
	o.voters = slices.DeleteFunc(o.voters, func(n *node) bool { return n == gone })
	o.count("removed", true)
	tidiness := float64(o.rand.IntN(3)) / 2
	for _, n := range o.voters {
		if o.sawGo[gone] = append(o.sawGo[gone], n.life); o.chance(tidiness) {
			n.peers = slices.DeleteFunc(slices.Clone(n.peers), func(addr string) bool { return addr == gone.addr })
		}
		o.count("left in --peers", slices.Contains(n.peers, gone.addr))
	}
}

func (o *turnover) change(n *node, role replica.Role) {
	o.tracef("make %s %s", n.addr, role)
	for range 200 {
		if leader := o.leader(); leader != nil {
			if leader.life.core.RoleOf(n.addr) == role {
				return
			}
			leader.life.after(0, func(l *life) { l.core.Change("", n.addr, role) })
		}
		o.run(100 * time.Millisecond)
	}
	o.failf("%s did not become %s", n.addr, role)
}

func (o *turnover) restartOne() {
	n := o.pick(o.voters)
	if n.kill(); o.chance(0.3) {
		n.disk = newDisk()
		o.count("wipe", true)
	}
	n.start()
}

func (o *turnover) restartAll() {
	o.count("power loss", true)
	for _, n := range o.voters {
		n.losePower()
		o.after(o.between(0, time.Second), n.start)
	}
}

// rollBack runs the earlier voters on their old disks while the new one is down, and then gives them their own again.
func (o *turnover) rollBack(added *node) error {
	o.count("rolled back", true)
	swap := func() {
		for _, n := range o.voters {
			n.kill()
			n.disk, n.backup = n.backup, n.disk
		}
		o.run(time.Second) // A message still on its way would tell them of the new voter.
		for _, n := range o.voters {
			n.start()
		}
	}
	added.kill()
	swap()
	if o.runUntil(5*time.Second, func() bool { return o.leader() != nil }) {
		return fmt.Errorf("old disks elected a leader without %s", added.addr)
	}
	swap()
	added.start()
	return nil
}
