//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// restartWithDeadFlows plays a link that drops all of some flows, on one seed. Agents restart at 80 s.
func restartWithDeadFlows(t *testing.T, run lab.Virtual, later uint64) diary {
	t.Helper()
	run.Restart = restartAt(80)
	return ending{links: plain, small: true, events: []object{lossy(55, 0, "m1-n1", 1, 0.3)}, to: 140, later: later}.keep(t, run)
}

func TestKnownALinkThatDropsSomeFlowsLosesItsNameInAnUpgrade(t *testing.T) {
	t.Parallel()
	wrong := onSomeDay(0, 4, func(later uint64) error {
		s := &successor{Solver: solve.New(solve.Defaults()), at: 80, listed: true}
		d := restartWithDeadFlows(t, lab.Virtual{Solver: func() engine.Solver { return s }}, later)
		return d.wrongIf(d.find(79, naming("100.64.10.1")) != "" && d.find(139, naming("100.64.10.1")) == "", "it has lost its name")
	})
	knownbug.MayShow(t, `on day \d+ it has lost its name`, wrong)
}

func TestTheLinkAfterOneThatDropsSomeFlowsIsNotNamedAfterARestart(t *testing.T) {
	t.Parallel()
	d := restartWithDeadFlows(t, lab.Virtual{}, 8)
	healthy := func(v verdict.Verdict) bool { return v.State == verdict.Named && !naming("100.64.10.1")(v) }
	check(t, d.wrongIf(d.ever(80, healthy), "a healthy link is named"))
}
