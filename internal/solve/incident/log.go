package incident

import (
	"fmt"
	"math"
	"strings"

	"hopscope/internal/model/clock"
)

// String describes the last reading, for whoever asks why a verdict did or did not end.
func (in *Incident) String() string {
	var b strings.Builder
	second := func(t clock.Time) float64 { return math.Mod(t.Seconds(), 3600) }
	fmt.Fprintf(&b, "%.2f %s %s: last hurt %.1f, pause %.1f s", second(in.ReadAt), in.Verdict.ID,
		[...]string{Hurt: "hurt", HoldDown: "hold-down", Unseen: "unseen", Cleared: "cleared", Closed: "closed"}[in.Phase], second(in.LastHurt), in.Pause.Seconds())
	for _, g := range in.Groups {
		crossing := keep(g.Members, (*witness).crosses)
		count := func(is func(*witness) bool) int { return len(keep(crossing, is)) }
		fmt.Fprintf(&b, "\n      %.2f group %08x %s, placed %v, %.3f on %.2f over %.4f, %.0f ms: %d of %d cross, %d report, %d suffered, %d covered, %d estimated, %d doubted, %d retraced;",
			second(in.ReadAt), g.ID, [...]string{readHurt: "hurt", readCalm: "calm", readUnseen: "unseen", readWell: "well"}[g.Sight], g.Placed, g.Rate, g.Share, g.Baseline, g.AddedMs,
			len(crossing), len(g.Members), count(func(w *witness) bool { return g.reports(w, in.ReadAt) }), count(func(w *witness) bool { return w.Suffered }),
			count(func(w *witness) bool { return w.Cover > 0 }), count(func(w *witness) bool { return w.Estimated }), len(g.Doubted),
			count(func(w *witness) bool { return w.Flow != nil && w.Flow.Traced >= g.Calm }))
		for _, w := range crossing {
			if c := w.counts().from(in.ReadAt.Add(-2 * lately)).sum(); c.Bad > 0 {
				fmt.Fprintf(&b, " %.0f/%.0f", c.Bad, c.Sent)
			}
			if c := w.Hop.from(in.ReadAt.Add(-2 * lately)).sum(); c.Sent > 0 {
				fmt.Fprintf(&b, " (hop %.0f/%.0f)", c.Bad, c.Sent)
			}
		}
	}
	return b.String()
}
