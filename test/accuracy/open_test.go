//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// noneLargeAndUnnamed reports that no verdict without a name is of the kind that pages if it lasts.
func noneLargeAndUnnamed(vs []verdict.Verdict) bool { return !standing()(vs) }

func noneCleared(vs []verdict.Verdict) bool {
	return !slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Cleared })
}

func TestADelayTwiceTheSizeOfANamedOneKeepsItsID(t *testing.T) {
	t.Parallel()
	second := object{"at_s": 80, "kind": "link_delay", "link": "m2-n2", "from": "n2", "added_ms": 60}
	ids := map[string]bool{}
	// One id for each fault, and one to spare for an echo.
	fewIDs := func(vs []verdict.Verdict) bool {
		for _, v := range vs {
			ids[v.ID] = true
		}
		return len(ids) <= 3
	}
	first := object{"at_s": 40, "kind": "link_delay", "link": "m1-n1", "added_ms": 30}
	check(t, ending{links: plain, events: []object{first, second}, from: 80, to: 125, want: fewIDs, later: 1}.run(t))
}

func TestARepairedOutageClearsBesideANamedLoss(t *testing.T) {
	t.Parallel()
	events := []object{bothWays(30, 0, "m1-z", 0.3), bothWays(50, 70, "z-e0", 1)}
	check(t, onSomeDay(3, 8, func(later uint64) error {
		d := ending{links: threeBranches, small: true, events: events, to: 150, later: later}.keep(t, lab.Virtual{})
		loss := d.find(49, naming(viaM1[1]))
		outage := d.find(70, func(v verdict.Verdict) bool { return v.ID != loss && v.State == verdict.Undetermined && v.Loss > 0.9 })
		return d.wrongIf(d.always(70, stillOpen(loss)) && d.always(70, stillOpen(outage)), "the outage's own verdict is open 80 s after its repair")
	}))
}

func TestANamedDelaysEchoGetsNoVerdictOfItsOwn(t *testing.T) {
	t.Parallel()
	slow := object{"at_s": 40, "kind": "link_delay", "link": "a-m1", "added_ms": 30}
	sc := ending{links: plain, events: []object{slow}, to: 100, later: 9}.scenario(t)
	sc.ProbesPerAgentPerS = 70
	var wrong error
	run := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) {
		if wrong == nil && someNamed(a.Verdicts) && !noneLargeAndUnnamed(a.Verdicts) {
			wrong = fmt.Errorf("at %.0f s one delay has a second, large verdict", a.Watermark.Sub(lab.VirtualStart).Seconds())
		}
	}}
	_, err := run.Run(t.Context())
	check(t, err)
	check(t, wrong)
}

func TestALinkThatDropsSomeFlowsKeepsItsVerdictBesideADeadOne(t *testing.T) {
	t.Parallel()
	events := []object{lossy(15, 0, "m3-n3", 1, 0), lossy(35, 65, "m1-n1", 0.5, 0), lossy(65, 0, "m1-n1", 1, 0.15)}
	check(t, ending{links: plain, events: events, from: 65, to: 110, want: noneCleared}.run(t))
}

func flapsOf3In15(later uint64) ending {
	var events []object
	for at := 37.0; at < 110; at += 15 {
		events = append(events, lossy(at, at+3, "m1-n1", 1, 0))
	}
	return ending{links: plain, events: events, from: 37, to: 100, want: noneCleared, later: later}
}

func TestFlapsOf3SecondsIn15KeepTheirVerdict(t *testing.T) {
	t.Parallel()
	check(t, flapsOf3In15(13).run(t))
}

func TestFlapsWhoseFirstOutageNoWitnessSawKeepTheirVerdict(t *testing.T) {
	t.Parallel()
	check(t, flapsOf3In15(115).run(t))
	check(t, flapsOf3In15(1009).run(t))
}

func TestFlapsHaveAVerdictAfter40Seconds(t *testing.T) {
	t.Parallel()
	const begins = 35
	e := slowing(begins, begins+90, begins+40)
	e.to, e.repaired, e.later = e.from+10, false, 44
	check(t, e.run(t))
}

func TestHeavyLossJustAfterAnotherFaultIsNamedIn40Seconds(t *testing.T) {
	t.Parallel()
	events := []object{lossy(35, 0, "m3-n3", 0.5, 0), lossy(40, 0, "m1-n1", 0.5, 0)}
	bothNamed := func(vs []verdict.Verdict) bool {
		i := slices.IndexFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Named })
		return i >= 0 && someNamed(vs[i+1:])
	}
	check(t, ending{links: plain, events: events, from: 80, to: 82, want: bothNamed}.run(t))
}

func TestHeavyLossInAFleetsFirstMinuteIsNamedIn40Seconds(t *testing.T) {
	t.Parallel()
	check(t, ending{links: plain, events: []object{lossy(20, 0, "m1-n1", 0.5, 0)}, from: 60, to: 62, want: someNamed, later: 2}.run(t))
}

// putBack has a branch that is dead from 30 to 120 s drained for a while.
func putBack(drained, back float64) ending {
	return ending{links: narrow, events: []object{lossy(30, 120, "a-m1", 1, 0), costed(drained, back, "a-m1", 9, 9)}}
}

func TestADeadBranchThatIsPutBackIsNoLongerCalledDrained(t *testing.T) {
	t.Parallel()
	e := putBack(55, 85)
	e.from, e.to, e.want = 115, 119, func(vs []verdict.Verdict) bool {
		return !slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.ReasonCode == verdict.Drained })
	}
	check(t, e.run(t))
}

func TestADeadBranchThatWasPutBackLeavesNoVerdictAfterItsRepair(t *testing.T) {
	t.Parallel()
	e := putBack(52, 62)
	e.from, e.to, e.want = 160, 165, noneOpen
	check(t, e.run(t))
	e.later = 2018 // The drain passed for a pause.
	check(t, e.run(t))
}
