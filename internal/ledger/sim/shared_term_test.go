package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/ledger/replica"
)

// forkAtABackup starts three voters twice from one backup, each time with the given dice. The first time they
// gain a voter, which is down for the second. It returns that voter, and whether both starts reached one term.
func (w *World) forkAtABackup(firstDice, secondDice uint64) (added *node, oneTerm bool) {
	o, added := newTurnover(w), w.nodes[3]
	o.expectService()
	for _, n := range o.voters {
		n.kill()
		n.backup = n.disk.copy()
	}
	backedUp := o.voters[0].lastOnDisk()
	for _, n := range o.voters {
		backedUp = backedUp.Later(n.lastOnDisk())
	}
	restore := func(dice uint64) (term uint64) {
		w.run(time.Second) // Messages on their way are lost.
		w.rand, w.leaders = rand.New(rand.NewPCG(dice, 0)), map[uint64]string{}
		for _, n := range o.voters {
			n.disk = n.backup.copy()
			n.start()
		}
		o.expectService()
		_, term = o.voters[0].life.core.Leader()
		return term
	}
	term := restore(firstDice)
	w.run(5 * time.Second)
	added.peers = append(slices.Clone(o.voters[0].peers), added.addr)
	added.start()
	o.change(added, replica.Voter)
	o.expectService()
	for _, n := range w.nodes {
		n.kill()
	}
	if added.forked = true; !w.forgetAfter(backedUp, added) {
		w.failf("the two histories have no common start")
	}
	return added, restore(secondDice) == term
}

// meetAfterARollback wants the voters that were rolled back to stop once the one that they lack returns.
func meetAfterARollback(t *testing.T, inOneTerm bool) (wrong error) {
	t.Helper()
	w, secondDice := NewWorld(1, 3, 1, nil), uint64(2)
	if inOneTerm {
		secondDice = 1
	}
	var added *node
	if err := w.Play(func(w *World) {
		var oneTerm bool
		if added, oneTerm = w.forkAtABackup(1, secondDice); oneTerm != inOneTerm {
			w.failf("the two starts reached one term: %v", oneTerm)
		}
	}); err != nil {
		t.Fatal(err)
	}
	return w.Play(func(w *World) {
		added.start()
		w.run(5 * time.Second)
		for _, n := range w.nodes[:3] {
			if waiting := n.life.core.Status().Waiting; !strings.Contains(waiting, "holds a later history") {
				w.failf("%s has not noticed the other history, and says %q", n.addr, waiting)
			}
		}
	})
}

func TestTwoHistoriesFromOneBackupAreToldApart(t *testing.T) {
	if err := meetAfterARollback(t, false); err != nil {
		t.Error(err)
	}
}

func TestTwoHistoriesThatReachOneTermAreToldApart(t *testing.T) {
	if err := meetAfterARollback(t, true); err != nil {
		t.Error(err)
	}
}
