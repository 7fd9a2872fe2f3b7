package incident

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// scarcelyProbed returns a far worse witness with a probe every 4 s, of which the first so many were lost, and the time of its last.
func scarcelyProbed(lost, answered int) (w *witness, now clock.Time) {
	w = &witness{Flow: &seam.Flow{Live: true}, Worse: true}
	w.Agent = "a"
	for i := range lost + answered {
		c := count{Sent: 1}
		if now = now.Add(4 * time.Second); i < lost {
			c.Bad = 1
		}
		w.Counts.add(now, c)
	}
	return w, now
}

func TestAFlowThatDiesPastTheStretchIsNoDeadMember(t *testing.T) {
	for name, c := range map[string]struct {
		asked time.Duration
		hop   count
		kills bool
	}{
		"the hop answers":                  {time.Minute, count{Sent: 1}, false},
		"the hop is silent":                {time.Minute, count{Sent: 1, Bad: 1}, true},
		"the hop is not asked":             {time.Minute, count{}, true},
		"the hop answered before the loss": {time.Second, count{Sent: 1}, true},
	} {
		w, _ := scarcelyProbed(40, 0)
		w.Hop.add(clock.Time(0).Add(c.asked), c.hop)
		g := &group{}
		g.Rate = 0.03
		if g.noteKilled([]*witness{w}, nil); g.Kills != c.kills || worse(w) != c.kills {
			t.Errorf("%s: the stretch kills: %v, and the flow is read apart: %v; want %v", name, g.Kills, worse(w), c.kills)
		}
	}
}

func TestScarceProbesProveAWorseFlowsCalmInTheEnd(t *testing.T) {
	for answered, want := range map[int]bool{5: true, 25: false} {
		w, now := scarcelyProbed(10, answered)
		g := &group{}
		g.Baseline = usualLoss
		if got := g.worseUnproved([]*witness{w}, w.Counts[10].At, now); got != want {
			t.Errorf("unproved after %d answers: %v, want %v", answered, got, want)
		}
	}
}
