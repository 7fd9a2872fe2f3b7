//go:build long

package scripts

import "testing"

// silence makes some routers answer no trace.
func (l *life) silence(ids ...string) *life {
	for _, r := range l.routers {
		for _, id := range ids {
			r["silent"] = r["silent"] == true || r["id"] == id
		}
	}
	return l
}

func TestADrainIsNoRepairOfADeadMember(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		link, from string
		silent     []string
	}{
		"on a way out":           {"a-m1", "a", nil},
		"on a way back":          {"m1-n1", "n1", nil},
		"between silent routers": {"m1-n1", "m1", []string{"m0", "m1", "m2", "m3", "n0", "n1", "n2", "n3"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(230, between(35, 150, with(loss(c.link, c.from, 1), "flow_share", 0.25)), costedOut(80, 170, c.link))
			l.silence(c.silent...).run(t, lasts(79, 150))
		})
	}
}
