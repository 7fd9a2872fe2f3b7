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
		many := func(is func(*witness) bool) int { return len(keep(crossing, is)) }
		fmt.Fprintf(&b, "\n      %.2f group %08x %s, placed %v, %.3f on %.2f over %.4f, %.0f ms: %d of %d cross, %d report, %d suffered, %d covered, %d estimated, %d doubted, %d by hop, %d excused, %d retraced;",
			second(in.ReadAt), g.ID, [...]string{readHurt: "hurt", readCalm: "calm", readUnseen: "unseen", readWell: "well"}[g.Sight], g.Placed, g.Rate, g.Share, g.Baseline, g.AddedMs,
			len(crossing), len(g.Members), many(func(w *witness) bool { return g.reports(w, in.ReadAt) }), many(func(w *witness) bool { return w.Suffered }),
			many(func(w *witness) bool { return w.Cover > 0 }), many(func(w *witness) bool { return w.Estimated }), many((*witness).inDoubt), many(func(w *witness) bool { return w.Excuse == pastHop }), many(func(w *witness) bool { return w.Excuse > pastHop }),
			many(func(w *witness) bool { return w.Flow != nil && w.Flow.Traced >= g.Calm }))
		var all, hops count
		for _, w := range crossing {
			own, hop := w.counts().from(in.ReadAt.Add(-2*lately)).sum(), w.Hop.from(in.ReadAt.Add(-2*lately)).sum()
			all.add(own)
			if hops.add(hop); own.Bad > 1 {
				fmt.Fprintf(&b, " %v>%v %v (%v)", w.Tuple.Src, w.Tuple.Dst, own, hop)
			}
		}
		fmt.Fprintf(&b, " all %v (hops %v), %d routers past a step of %.1f ms", all, hops, g.PastStep, g.SizeMs)
		away := keep(g.Members, func(w *witness) bool { return w.Left != 0 && w.Flow != nil })
		for _, w := range away[:min(len(away), tracedEnough)] {
			fmt.Fprintf(&b, "\n      %.2f   of %d away, one left %v at %d-%d for %v", second(in.ReadAt), len(away), w.Path, w.From, w.To, pathOf(w.Flow))
		}
	}
	return b.String()
}

func (c count) String() string { return fmt.Sprintf("%.0f/%.0f", c.Bad, c.Sent) }
