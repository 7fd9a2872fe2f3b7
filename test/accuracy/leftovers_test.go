//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

func isOpen(v verdict.Verdict) bool { return v.Open() }

func isCleared(v verdict.Verdict) bool { return v.State == verdict.Cleared }

func TestLossThatNarrowsAsAgentsRestartKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	events := []object{lossy(30, 55, "m1-n1", 0.5, 0), lossy(55, 0, "m1-n1", 0.5, 0.1)}
	check(t, onSomeDay(0, 8, func(later uint64) error {
		d := ending{links: plain, small: true, events: events, to: 85, later: later}.keep(t, lab.Virtual{Restart: restartAt(55)})
		return d.wrongIf(d.ever(55, isCleared), "loss that lasts is cleared")
	}))
}

func TestLossThatNarrowsBesideAHeavyFaultKeepsItsVerdictInASmallFleet(t *testing.T) {
	t.Parallel()
	events := []object{lossy(25, 0, "m3-n3", 0.5, 0), lossy(35, 65, "m1-n1", 0.5, 0), lossy(65, 0, "m1-n1", 0.5, 0.1)}
	check(t, onSomeDay(4, 3, func(later uint64) error {
		d := ending{links: plain, small: true, events: events, to: 100, later: later}.keep(t, lab.Virtual{})
		return d.wrongIf(d.ever(65, isCleared), "loss that lasts is cleared")
	}))
}

func TestARepairedLinkClearsBesideHeavyLossOnItsWayBack(t *testing.T) {
	t.Parallel()
	back := lossy(45, 0, "a-m0", 0.2, 0)
	back["from"] = "m0"
	check(t, onSomeDay(0, 4, func(later uint64) error {
		d := ending{links: threeBranches, small: true, events: []object{lossy(30, 60, "a-m1", 0.3, 0), back}, to: 110, later: later}.keep(t, lab.Virtual{})
		return d.wrongIf(d.always(60, stillOpen(d.find(44, naming(viaM1[0])))), "the link's verdict is open 50 s after its repair")
	}))
}

func TestALinkThatDiesDuringARestartIsSuspected(t *testing.T) {
	t.Parallel()
	events := []object{lossy(30, 62, "a-m1", 1, 0), lossy(62, 0, "m1-z", 1, 0)}
	d := ending{links: threeBranches, small: true, events: events, to: 120}.keep(t, lab.Virtual{Paused: allStop, Restart: restartAt(64)})
	suspecting := func(far string) func(verdict.Verdict) bool {
		return func(v verdict.Verdict) bool {
			return isOpen(v) && slices.ContainsFunc(v.Whereabouts(), func(p verdict.Place) bool { return lists(verdict.Verdict{Place: p}, far) })
		}
	}
	check(t, d.wrongIf(d.always(62, suspecting(viaM1[0])) && !d.ever(62, suspecting(viaM1[1])), "only the repaired link is suspected"))
}

func TestADeadLinkThatIsDrainedAfterARestartIsSaidToBeDrained(t *testing.T) {
	t.Parallel()
	events := []object{lossy(30, 0, "a-m1", 1, 0), costed(80, 0, "a-m1", 9, 9)}
	d := ending{links: threeBranches, small: true, events: events, to: 130}.keep(t, lab.Virtual{Restart: restartAt(55)})
	drained := func(v verdict.Verdict) bool { return v.ReasonCode == verdict.Drained && v.Loss > 0.9 }
	check(t, d.wrongIf(d.find(130, drained) == "", "a drained link is not said to be, or its loss is too low"))
}

// If traffic has not moved, both are named within 10 s.
func TestKnownOneOfTwoBranchesThatDieAfterAMoveHasNoName(t *testing.T) {
	t.Parallel()
	events := []object{costed(0, 30, "a-m1", 9, 9), lossy(60, 0, "a-m1", 1, 0), lossy(60, 0, "a-m0", 1, 0)}
	knownbug.Shows(t, `on day \d+ the older branch has no name`, onSomeDay(1, 10, func(later uint64) error {
		d := ending{links: threeBranches, small: true, events: events, to: 120, later: later}.keep(t, lab.Virtual{})
		return d.wrongIf(d.ever(60, naming(viaM1[0])) && !d.ever(60, naming(viaM0[0])), "the older branch has no name after a minute")
	}))
}

func TestAHostThatLosesNearlyAllHasAVerdict(t *testing.T) {
	t.Parallel()
	losing := func(loss float64, later uint64) diary {
		sick := object{"at_s": 80, "kind": "target_loss", "prefix": "10.1.5.0/24", "loss": loss}
		return ending{links: threeBranches, small: true, events: []object{sick}, to: 140, later: later}.keep(t, lab.Virtual{})
	}
	dead := losing(1, 0)
	check(t, dead.wrongIf(!dead.ever(80, isOpen), "even a dead host has no verdict"))
	check(t, onSomeDay(0, 4, func(later uint64) error {
		d := losing(0.93, later)
		return d.wrongIf(!d.ever(80, isOpen), "a host that has lost 93% for a minute has no verdict")
	}))
}
