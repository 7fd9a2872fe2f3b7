//go:build long

package accuracy

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// In threeBranches, the links through m0 and through m1 lead into these addresses.
var viaM0, viaM1 = []string{"100.64.6.1", "100.64.7.1"}, []string{"100.64.8.1", "100.64.9.1"}

// namesOnly wants each name to hold a link of the branch.
func namesOnly(branch []string) func([]verdict.Verdict) bool {
	onBranch := func(l verdict.Link) bool { return slices.Contains(branch, l.Far.String()) }
	return func(vs []verdict.Verdict) bool {
		return !slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
			return v.State == verdict.Named && !slices.ContainsFunc(v.Links, onBranch)
		})
	}
}

func lists(v verdict.Verdict, far string) bool {
	return slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Far.String() == far })
}

// Traffic moves from m1 to m0 and back while no batch arrives. Then m1's link dies.
func TestADrainedBranchIsNotNamedAfterTwoMovesInACut(t *testing.T) {
	t.Parallel()
	events := []object{costed(0, 35, "a-m0", 9, 9), costed(35, 50, "a-m1", 9, 9), costed(50, 0, "a-m0", 9, 9), lossy(62, 0, "a-m1", 1, 0)}
	cut := func(second float64) bool { return second >= 32 && second < 75 }
	sc := ending{links: threeBranches, small: true, events: events, to: 110, later: 2}.scenario(t)
	sc.ProbesPerAgentPerS = 70
	var wrong error
	named := false
	run := lab.Virtual{Scenario: sc, Cores: 1, Down: cut, Answered: func(a verdict.Answer) {
		drained := func(v verdict.Verdict) bool { return v.State == verdict.Named && lists(v, viaM0[1]) }
		if named = someNamed(a.Verdicts); wrong == nil && (!namesOnly(viaM1)(a.Verdicts) || slices.ContainsFunc(a.Verdicts, drained)) {
			wrong = fmt.Errorf("at %.0f s a healthy branch is named: "+pooled.FalseBlame, a.Watermark.Sub(lab.VirtualStart).Seconds())
		}
	}}
	_, err := run.Run(t.Context())
	check(t, err)
	if check(t, wrong); !named {
		knownbug.MayShow(t, `the dead link has no name`, errors.New("the dead link has no name"))
	}
}

// The second link's flows outlived the first, so they had not been moved onto that.
func TestABranchThatDiesAfterANewOneIsNamedToo(t *testing.T) {
	t.Parallel()
	events := []object{costed(0, 30, "a-m1", 9, 9), lossy(60, 0, "a-m1", 1, 0), lossy(90, 0, "a-m0", 1, 0)}
	check(t, ending{links: threeBranches, small: true, blameless: true, events: events, from: 100, to: 102, later: 2, want: func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Named && lists(v, viaM0[0]) })
	}}.run(t))
}

func TestAFirewallAndARehashGetNoHealthyLinkNamed(t *testing.T) {
	t.Parallel()
	events := []object{lossy(0, 0, "a-m0", 1, 0.1), rehashed(60, "a")}
	check(t, ending{links: threeBranches, small: true, events: events, to: 100, want: namesOnly(viaM0)}.run(t))
}

// besideSilence plays a day on which m1 answers nothing.
func besideSilence(t *testing.T, later uint64, events ...object) (named bool, problems []string) {
	sc := ending{links: threeBranches, small: true, events: events, to: 100, later: later}.scenario(t)
	sc.Routers[slices.IndexFunc(sc.Routers, func(r scenario.Router) bool { return r.ID == "m1" })].Silent = true
	result, err := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) { named = named || someNamed(a.Verdicts) }}.Run(t.Context())
	check(t, err)
	report := score.NewJudge(sc).Score(result.History.Lines)
	return named, report.Problems()
}

// Its flows worked after they had moved, so the hole in their paths is no sign that they went elsewhere.
func TestALinkIntoSilenceThatDiesAfterARehashIsNamed(t *testing.T) {
	t.Parallel()
	if named, problems := besideSilence(t, 200, rehashed(55, "a"), lossy(60, 0, "a-m1", 1, 0)); !named || wrongClaims(problems) != nil {
		t.Errorf("named: %v; %v", named, problems)
	}
}

func TestAFirewallAndARehashGetNoWrongNameBesideSilence(t *testing.T) {
	t.Parallel()
	for _, later := range []uint64{232, 1173} {
		_, problems := besideSilence(t, later, lossy(0, 0, "a-m0", 1, 0.1), rehashed(60, "a"))
		check(t, wrongClaims(problems))
	}
}

func TestKnownALinkThatDropsHalfItsFlowsHasNoNameBesideADrainedOne(t *testing.T) {
	t.Parallel()
	events := []object{costed(15, 0, "a-m2", 9, 9), lossy(40, 0, "a-m0", 1, 0.5)}
	knownbug.MayShow(t, `at 8[0-5] s the verdicts are not as wanted.* undetermined loss`, ending{links: threeBranches, small: true, blameless: true, events: events, from: 80, to: 85, want: someNamed}.run(t))
}

func TestAHealthyBranchThatIsDrainedBesideADeadOneIsNotNamed(t *testing.T) {
	t.Parallel()
	events := []object{lossy(30, 0, "a-m1", 1, 0), costed(45, 0, "a-m0", 9, 9)}
	check(t, ending{links: threeBranches, small: true, events: events, to: 80, want: namesOnly(viaM1)}.run(t))
}

// The flows that left the repaired link die at the firewall, and their traces stop where they did before.
func TestALinkThatIsRepairedAndDrainedBesideAFirewallLosesItsName(t *testing.T) {
	t.Parallel()
	events := []object{lossy(0, 0, "a-m0", 1, 0.2), lossy(20, 47, "a-m1", 1, 0), costed(47, 0, "a-m1", 9, 9)}
	check(t, ending{links: threeBranches, small: true, events: events, from: 110, to: 115, want: namesOnly(viaM0)}.run(t))
}
