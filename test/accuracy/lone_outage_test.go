//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/model/verdict"
)

// One outage of 2 s is over before any probe can be ordered, and the link is then well.
func TestShortOutagesReopenAClearedVerdictIfTheyGoOn(t *testing.T) {
	t.Parallel()
	events := append(flaps(70), lossy(120, 122, "m1-n1", 1, 0))
	sameID := func(vs []verdict.Verdict) bool { return len(vs) == 1 && vs[0].ID == "v-1" }
	check(t, ending{links: plain, events: events, from: 120, to: 132, want: sameID, blameless: true}.run(t))
	for at := 128.0; at < 190; at += 8 {
		events = append(events, lossy(at, at+2, "m1-n1", 1, 0))
	}
	reopened := func(vs []verdict.Verdict) bool { return sameID(vs) && someOpen(vs) }
	check(t, ending{links: plain, events: events, from: 180, to: 190, want: reopened, blameless: true}.run(t))
}
