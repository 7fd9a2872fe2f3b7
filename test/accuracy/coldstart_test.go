//go:build long

package accuracy

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/verdict"
)

// In each network one host gives two replies a second. It answers the first probes from its burst, and is then swamped.
func TestALimitedHostIsNotNamedAsAFleetStarts(t *testing.T) {
	t.Parallel()
	for family, seed := range map[string]uint64{"clos": 15062, "mesh": 16021, "internet": 16075} {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			net, err := gen.Realistic.New(family, "small", seed)
			check(t, err)
			class, err := gen.ClassNamed("plain")
			check(t, err)
			check(t, class.Stage(net, gen.Options{WarmS: 80, Decoys: 3}))
			until := 40.0
			_, err = lab.Virtual{Scenario: net.Scenario, Cores: 1, Until: &until, Answered: func(a verdict.Answer) {
				if someNamed(a.Verdicts) {
					t.Fatalf(pooled.FalseBlame+": a place is named at %v", a.Watermark.Sub(lab.VirtualStart))
				}
			}}.Run(t.Context())
			check(t, err)
		})
	}
}

func TestKnownAHostThatDiesAsAFleetStartsHasNoName(t *testing.T) {
	t.Parallel()
	dies := object{"at_s": 45, "kind": "target_loss", "prefix": "10.1.3.0/24", "loss": 1}
	sc := ending{links: threeBranches, small: true, hosted: 32, events: []object{dies}, to: 90}.scenario(t)
	sc.ProbesPerAgentPerS = 50
	var last []verdict.Verdict
	_, err := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) { last = a.Verdicts }}.Run(t.Context())
	if check(t, err); !someNamed(last) {
		err = fmt.Errorf("the verdicts are %+v", last)
	}
	knownbug.Shows(t, `the verdicts are \[(]|{ID:v-1 State:undetermined)`, err)
}
