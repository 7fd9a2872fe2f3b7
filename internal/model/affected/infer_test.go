package affected

import "testing"

func TestTrafficThatWasMovedEarlyGetsTheOnlyEgressThatCrossesTheFault(t *testing.T) {
	crossing, taken := Alternative{Egress: "a", CrossesFault: new(true)}, Alternative{Egress: "b", CrossesFault: new(false), InUse: true}
	for name, c := range map[string]struct {
		ways []Alternative
		want string
	}{
		"one crosses":         {[]Alternative{crossing, taken}, "a"},
		"another may":         {[]Alternative{crossing, taken, {Egress: "c"}}, ""},
		"none is shown to":    {[]Alternative{{Egress: "a"}, taken}, ""},
		"its way has no name": {[]Alternative{crossing}, ""},
	} {
		a := Advice{Alternatives: c.ways}
		if a.InferEgress(); a.Egress != c.want || len(a.Alternatives) != len(c.ways)-len(c.want) {
			t.Errorf("%s: %+v", name, a)
		}
	}
}
