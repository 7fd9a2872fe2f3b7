//go:build long

package scripts

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

// Every flow crosses one link on the way out, and no sibling can rule that out. TestNoFaultReadsAsAllClear has a seed that gets the name.
func TestKnownOneBranchOfAWayBackStaysUndetermined(t *testing.T) {
	t.Parallel()
	sc := network(t, "in>out out>b1 out>b2 out>b3 out>b4 b1>in b2>in b3>in b4>in"+edges, between(60.5, 125, loss("b2-in", "b2", 0.03)))
	sc.Seed, sc.DurationS, sc.ProbesPerAgentPerS = 3, 155, 300
	_, lines := live(t, sc)
	got := shown(lines)
	if len(got) == 0 {
		t.Fatal("it has no verdict")
	}
	var wrong error
	if got[0].Scope != verdict.ScopeReturnPath {
		wrong = fmt.Errorf("it is %s: %s", got[0].State, got[0].Reason)
	}
	knownbug.MayShow(t, `it is undetermined`, wrong)
}
