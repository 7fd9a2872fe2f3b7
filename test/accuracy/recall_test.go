//go:build long

package accuracy

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// A successor drops its verdict at a second and then inherits it, as in an upgrade from a checkpoint that is older than the verdict.
type successor struct {
	*solve.Solver
	at   float64
	left verdict.Verdict
	// clearedAt is the second in which it cleared what it inherited.
	clearedAt float64
}

func (s *successor) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	now := cut.Now.Sub(lab.VirtualStart).Seconds()
	if now == s.at {
		s.Keep(func(*verdict.Verdict) bool { return false })
	}
	if now >= s.at && s.clearedAt == 0 {
		cut.Inherited = []verdict.Verdict{s.left}
	}
	verdicts, orders := s.Solver.Step(cut)
	if i := slices.IndexFunc(verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Named }); i >= 0 && now < s.at {
		s.left = verdicts[i]
		s.left.ID = "old"
	}
	if slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.ID == "old" && isCleared(v) }) {
		s.clearedAt = cmp.Or(s.clearedAt, now)
	}
	return verdicts, orders
}

// inheritDeadFlows plays a day on which a link drops all of some flows, and returns when its inherited verdict was cleared, or 0.
// Agents restart as it is inherited.
func inheritDeadFlows(t *testing.T, later uint64, repair float64, listed bool) float64 {
	t.Helper()
	s := &successor{Solver: solve.New(solve.Defaults()), at: 80}
	run := lab.Virtual{Solver: func() engine.Solver { return s }, Restart: restartAt(s.at)}
	if !listed {
		run.Inspect = func(clock.Time, *engine.Engine) { s.left.Evidence = nil }
	}
	d := ending{links: plain, small: true, events: []object{lossy(55, repair, "m1-n1", 1, 0.3)}, to: repair + 50, later: later}.keep(t, run)
	if s.left.ID == "" {
		t.Fatalf("the link was not named in time:%s", d.story)
	}
	return s.clearedAt
}

func TestAnInheritedVerdictOnSomeDeadFlowsOutlastsARestartOfTheAgents(t *testing.T) {
	t.Parallel()
	const repair = 150
	if at := inheritDeadFlows(t, 0, repair, true); at < repair {
		t.Errorf("cleared at %.0f s, and repaired at %d s", at, repair)
	}
}

// Flows that are not listed cannot be asked for. Nor can those of IPv6, whose labels are not listed.
func TestKnownAnInheritedVerdictThatListsNoDeadFlowIsClearedOnceAgentsRestart(t *testing.T) {
	t.Parallel()
	const repair = 120
	var wrong error
	if at := inheritDeadFlows(t, 0, repair, false); at > 0 && at < repair {
		wrong = fmt.Errorf("cleared at %.0f s, and repaired at %d s", at, repair)
	}
	knownbug.Shows(t, wrong)
}

// Real processes showed it in one upgrade, after the name had come back. No day in virtual time has yet.
func TestKnownALinkThatDropsSomeFlowsMayBeClearedSoonAfterAgentsRestart(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, onSomeDay(0, 1, func(later uint64) error {
		d := ending{links: plain, small: true, events: []object{lossy(55, 0, "m1-n1", 1, 0.3)}, to: 120, later: later}.keep(t, lab.Virtual{Restart: restartAt(80)})
		return d.wrongIf(d.ever(80, isCleared), "loss that lasts is cleared")
	}))
}
