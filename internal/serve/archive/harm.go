package archive

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

const (
	// baselineSteps before an incident show what its links' probes lose elsewhere.
	baselineSteps = 12
	// An incident is charged up to headroom times its measured size, plus slackProbes. More than that is some other fault's doing.
	headroom, slackProbes = 1.5, 3
)

// harm returns, for each step, the probes that a network's own incidents lost and the delay that they added.
func (t tx) harm(g grid, now Present, asn uint32) ([]series.Cell, error) {
	incidents, err := t.incidents(now, asn, api.Period{To: g.To})
	harm := make([]series.Cell, g.index(g.To-1)+1)
	for i := 0; err == nil && i < len(incidents); i++ {
		if incidents[i].To > g.From {
			err = t.charge(g, now, &incidents[i], incidents[:i], harm)
		}
	}
	return harm, err
}

// charge adds what probes across an incident's links suffered while it lasted, beyond what they did before.
func (t tx) charge(g grid, now Present, in *api.Incident, earlier []api.Incident, harm []series.Cell) error {
	// The finer the level, the less of other times is taken for the incident's.
	l := t.finest(max(in.From.Add(-baselineSteps*series.Wide), 0), in.To)
	for l < g.level && in.To.Sub(in.From)/widths[l] > usualPoints {
		l++
	}
	g.level = min(l, g.level)
	v, width := &in.Verdict, widths[g.level]
	began := floor(in.From, width)
	during := grid{api.Period{From: max(began, g.From), To: min(ceiling(in.To, width), g.To), Step: width}, g.level}
	before := grid{api.Period{From: max(began.Add(-baselineSteps*width), 0), To: began, Step: width}, g.level}
	for _, l := range entrances(v.Links, now) {
		calm, err := t.sum(before, now.link(l.Near, l.Far))
		if err != nil {
			return err
		}
		cells, err := t.sum(during, now.link(l.Near, l.Far))
		if err != nil {
			return err
		}
		blankEnded(calm, before, earlier, in.From)
		baseline := usualLoss(calm)
		if left, tooHigh := leftOver(in, during, cells, baseline); tooHigh {
			// Some other fault filled the time before, and has ended.
			long := grid{api.Period{From: max(floor(began, time.Hour).Add(-day), 0), To: floor(began, time.Hour), Step: time.Hour}, hours}
			if calm, err = t.sum(long, now.link(l.Near, l.Far)); err != nil {
				return err
			}
			if usualLoss(calm) < baseline/headroom {
				baseline = left
			}
		}
		for i, c := range cells {
			sum, sent := &harm[g.index(during.From.Add(time.Duration(i)*width))], float64(c.Sent)
			// A long step may hold other faults too, before the incident or after it.
			met := sent
			if g.level > minutes {
				met *= during.partIn(i, in.Spell)
			}
			if v.Symptom == verdict.Delay {
				sum.Added += min(max(c.Added, 0), int64(headroom*v.AddedDelayMs*1000*met))
			} else {
				usual := baseline * sent
				if plainlyAbove(usual, float64(c.Lost)) {
					usual = 0 // The time before had some other fault, which has ended.
				}
				sum.Lost += uint64(math.Round(min(max(float64(c.Lost)-usual, 0), headroom*v.Loss*met+slackProbes)))
			}
		}
	}
	return nil
}

// blankEnded takes out of a baseline the steps of incidents that had ended by a time.
func blankEnded(calm []series.Cell, before grid, earlier []api.Incident, by clock.Time) {
	for i := range calm {
		from := before.From.Add(time.Duration(i) * before.Step)
		// One that goes on stays in the baseline, or its loss would be charged twice.
		if slices.ContainsFunc(earlier, func(e api.Incident) bool { return e.From < from.Add(before.Step) && from < e.To && e.To <= by }) {
			calm[i] = series.Cell{}
		}
	}
}

// leftOver returns the share of probes that were lost beyond an incident's measured size, and whether a baseline leaves it under half of that size.
func leftOver(in *api.Incident, during grid, cells []series.Cell, baseline float64) (share float64, tooHigh bool) {
	if in.Verdict.Only != 0 {
		return 0, false // Its size is a share of one kind of probe, and the cells hold all kinds.
	}
	var sent, lost, own float64
	for i, c := range cells {
		expected := in.Verdict.Loss * float64(c.Sent) * during.partIn(i, in.Spell)
		if expected > 0 && plainlyAbove(float64(c.Lost), baseline*float64(c.Sent)+expected/2) {
			return 0, false // It had that size then, and eased.
		}
		sent, lost, own = sent+float64(c.Sent), lost+float64(c.Lost), own+expected
	}
	return max(lost-own, 0) / max(sent, 1), plainlyAbove(baseline*sent+own/2, lost)
}

// partIn returns the share of a step that lies within a spell which it overlaps.
func (g grid) partIn(step int, s verdict.Spell) float64 {
	from := g.From.Add(time.Duration(step) * g.Step)
	return float64(min(from.Add(g.Step), s.To)-max(from, s.From)) / float64(g.Step)
}

// plainlyAbove reports whether chance does not explain how far one count of lost probes exceeds another.
func plainlyAbove(more, less float64) bool { return more-less > 4*math.Sqrt(more)+slackProbes }

// usualLoss pools the steps, from the calmest up, but for those that lost plainly more.
func usualLoss(steps []series.Cell) float64 {
	share := func(c series.Cell) float64 { return float64(c.Lost) / float64(max(c.Sent, 1)) }
	slices.SortStableFunc(steps, func(a, b series.Cell) int { return cmp.Compare(share(a), share(b)) })
	var pool series.Cell
	for _, c := range steps {
		if probes := float64(min(c.Sent, pool.Sent)); !plainlyAbove(share(c)*probes, share(pool)*probes) {
			pool.Add(c)
		}
	}
	return share(pool)
}

// entrances leaves out the links that another of them leads to, since the same probes cross both.
func entrances(links []verdict.Link, now Present) []verdict.Link {
	return slices.DeleteFunc(slices.Clone(links), func(l verdict.Link) bool {
		return slices.ContainsFunc(links, func(before verdict.Link) bool {
			return now.Router(before.Far) == now.Router(l.Near) && now.Router(before.Near) != now.Router(l.Far)
		})
	})
}
