package alert

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// In a history from before verdicts were closed, one could leave the list with no last word. How it ended is then inferred.

// vanishedFor is how long the warning about such a verdict stands.
const vanishedFor = time.Hour

func (h *history) endVanished(r Reading) {
	var vanished []*episode
	for _, e := range h.episodes {
		if e.ends == 0 && !e.listed {
			last, _ := r.Last(e.claim.ID)
			if e.lost == 0 && e.latest.State == e.claim.State && !last.OutOfSight() {
				vanished = append(vanished, e)
			}
			e.lost = cmp.Or(e.lost, max(last.Watermark, e.latest.Watermark))
			e.end(max(last.Watermark, e.lost).Add(vanishedFor), outcomeUnconfirmed)
		}
	}
	for _, e := range slices.DeleteFunc(vanished, func(e *episode) bool { return !e.outlived(h.episodes, e.lost) }) {
		e.lost, e.ends, e.outcome = 0, e.lost, outcomeMerged
	}
}

// outlived reports whether some other fault that could have taken it in was alerted by about then, and went on.
func (e *episode) outlived(episodes []*episode, then clock.Time) bool {
	return slices.ContainsFunc(episodes, func(o *episode) bool {
		stopped := cmp.Or(o.lost, o.ends)
		return mayAbsorb(o.claim, e.claim) && o.starts() <= then.Add(patience) && (stopped == 0 || stopped > then.Add(quietFor))
	})
}

// mayAbsorb asks more for harm with no name, which can also go for other reasons: it must have begun with the other, or suspect its link.
func mayAbsorb(other, v *verdict.Verdict) bool {
	suspected := func(l verdict.Link) bool {
		return slices.ContainsFunc(v.Candidates, func(p verdict.Place) bool {
			return slices.ContainsFunc(p.Links, func(c verdict.Link) bool { return c.Far == l.Far })
		})
	}
	return other.Symptom == v.Symptom &&
		(v.State == verdict.Named || other.Since.Sub(v.Since).Abs() <= patience || slices.ContainsFunc(other.Links, suspected))
}
