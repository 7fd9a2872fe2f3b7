//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

const upgradeFrom, upgradeUntil = 75, 126

// A handedOver solver goes on from its last verdicts once the cluster is back, as stored changes them if it is set.
type handedOver struct {
	*solve.Solver
	stored func(*verdict.Verdict)
	left   []verdict.Verdict
	done   bool
}

func (s *handedOver) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if !s.done && cut.Now.Sub(lab.VirtualStart).Seconds() >= upgradeUntil {
		s.done, cut.Afresh, cut.Inherited, cut.Suffix = true, true, slices.Clone(s.left), ".1"
		for i := 0; s.stored != nil && i < len(s.left); i++ {
			s.stored(&cut.Inherited[i])
		}
	}
	verdicts, orders := s.Solver.Step(cut)
	s.left = verdicts
	return verdicts, orders
}

// upgradeWithAgents plays a day on which m1-n1 is named, and agents lose their flows while the cluster is down for an upgrade. It returns that verdict's id too.
func upgradeWithAgents(t *testing.T, stored func(*verdict.Verdict), events ...object) (diary, string) {
	t.Helper()
	d := ending{links: plain, small: true, events: events, to: 190}.keep(t, lab.Virtual{
		Solver:  func() engine.Solver { return &handedOver{Solver: solve.New(solve.Defaults()), stored: stored} },
		Down:    func(second float64) bool { return second > upgradeFrom && second < upgradeUntil },
		Restart: restartAt(upgradeUntil - 6),
	})
	id := d.find(upgradeFrom-1, naming("100.64.10.1"))
	if id == "" {
		t.Fatalf("the link was not named in time:%s", d.story)
	}
	return d, id
}

func faultsOnTheWayOut() map[string]object {
	return map[string]object{"dead": lossy(40, 0, "m1-n1", 1, 0), "slow": delayed("m1-n1", 30)}
}

func TestANameComesBackAfterAnUpgradeInWhichAgentsRestart(t *testing.T) {
	t.Parallel()
	for name, fault := range faultsOnTheWayOut() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, id := upgradeWithAgents(t, nil, fault)
			back := func(v verdict.Verdict) bool { return v.ID == id && naming("100.64.10.1")(v) && len(v.Links) <= 2 }
			check(t, d.wrongIf(!d.always(upgradeUntil+30, back), "it lacks its name"))
		})
	}
}

func TestAFaultThatTurnsRoundDuringAnUpgradeInheritsNoDirection(t *testing.T) {
	t.Parallel()
	for name, out := range faultsOnTheWayOut() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			back := faultsOnTheWayOut()[name]
			out["until_s"], back["at_s"], back["from"] = 100, 100, "n1"
			d, _ := upgradeWithAgents(t, nil, out, back)
			outOnly := func(v verdict.Verdict) bool { return naming("100.64.10.1")(v) && !lists(v, "100.64.9.1") }
			check(t, d.wrongIf(d.ever(upgradeUntil, outOnly), "the repaired direction is named"))
		})
	}
}

func TestAFaultThatMovesOnDuringAnUpgradeInheritsNoPlace(t *testing.T) {
	t.Parallel()
	d, _ := upgradeWithAgents(t, nil, lossy(40, 100, "m1-n1", 1, 0), lossy(100, 0, "n1-z", 1, 0))
	repaired := func(v verdict.Verdict) bool { return v.State == verdict.Named && !lists(v, "100.64.11.1") }
	check(t, d.wrongIf(d.ever(upgradeUntil, repaired), "the repaired link is named"))
}

func TestKnownANameWithNoProvedDirectionIsLostInAnUpgradeInWhichAgentsRestart(t *testing.T) {
	t.Parallel()
	bothWays := func(v *verdict.Verdict) {
		l := v.Links[0]
		v.Place = verdict.Place{Scope: verdict.ScopeSegment, Links: []verdict.Link{l, {Near: l.Far, Far: l.Near}}}
	}
	d, _ := upgradeWithAgents(t, bothWays, faultsOnTheWayOut()["dead"])
	knownbug.MayShow(t, `it lacks its name`, d.wrongIf(d.find(189, naming("100.64.10.1")) == "", "it lacks its name"))
}
