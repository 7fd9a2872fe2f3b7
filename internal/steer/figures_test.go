package steer

import (
	"slices"
	"testing"
)

// BenchmarkWithdrawal gives the seconds in which a move for 3% loss is undone, by the loss of its new way. Each iteration has a fresh seed.
func BenchmarkWithdrawal(b *testing.B) {
	for name, loss := range map[string]float64{"4%": 0.04, "6%": 0.06, "10%": 0.1, "100%": 1} {
		b.Run(name, func(b *testing.B) {
			var took []int
			for seed := uint64(0); b.Loop(); seed++ {
				w := newWorld(b, seed, onlyToB(), 12)
				moved(w)
				w.lose("b", loss)
				took = append(took, w.reaches("a", all, 300))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2]), "median-s")
			b.ReportMetric(float64(took[len(took)*9/10]), "p90-s")
			b.ReportMetric(float64(took[len(took)-1]), "worst-s")
		})
	}
}
