//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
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
					t.Fatalf("a place is named at %v", a.Watermark.Sub(lab.VirtualStart))
				}
			}}.Run(t.Context())
			check(t, err)
		})
	}
}
