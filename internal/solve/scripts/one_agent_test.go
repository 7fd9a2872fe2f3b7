//go:build long

package scripts

import (
	"fmt"
	"testing"
)

// All sites cross a lossy trunk, until all are steered round it but one that has a single agent. All of that agent's flows then suffer, as a sick one's would.
func TestLossThatNarrowsToOneAgentKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]string{"on the way out": "a", "on the way back": "b"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &life{seconds: 150, events: []object{between(35, forGood, loss("a-b", from, 0.1))}}
			for i := range 4 {
				s, agents := fmt.Sprint("s", i), []string{fmt.Sprintf("198.18.%d.1", i)}
				if l.link(s, "a"); i > 0 {
					spare := l.link(s, "c")
					spare["cost_ab"], spare["cost_ba"] = 5, 5
					agents, l.events = append(agents, fmt.Sprintf("198.18.%d.2", i)), append(l.events, costedOut(75, forGood, s+"-a"))
				}
				l.sites = append(l.sites, object{"id": fmt.Sprint("site", i), "router": s, "gateway": fmt.Sprintf("198.18.%d.254", i), "agents": agents})
			}
			l.link("a", "b")
			l.link("b", "z")
			l.link("c", "z")
			for _, e := range []string{"e0", "e1"} {
				l.link("z", e)
				l.watch(e, 10)
			}
			l.run(t, func(t *testing.T, d diary) { d.isOpen(t, true, 70, 150) })
		})
	}
}
