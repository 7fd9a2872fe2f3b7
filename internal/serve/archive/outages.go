package archive

import (
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// No verdict is judged while the cluster is down, so one that is open on both sides of an outage says nothing of the time between.
// Only what agents spooled can show that the harm went on.

// faint is the share of an incident's size below which a step does not show it.
const faint = 0.25

// unshownInOutages returns the times within outages for which an incident's links had no probes, or were plainly sound.
func (t tx) unshownInOutages(now Present, in *api.Incident) (gaps []verdict.Spell, _ error) {
	for _, outage := range now.Outages {
		from, to := max(outage.From, in.From), min(outage.To, in.To)
		if from >= to {
			continue
		}
		g, steps, err := t.finestAcross(now, in.Verdict.Links, from, to)
		if err != nil {
			return nil, err
		}
		for _, gap := range unshown(g, steps, &in.Verdict) {
			gaps = append(gaps, verdict.Spell{From: max(gap.From, from), To: min(gap.To, to)})
		}
	}
	return gaps, nil
}

// finestAcross returns the finest steps that hold all the probes which entered some links in a time.
func (t tx) finestAcross(now Present, links []verdict.Link, from, to clock.Time) (g grid, steps []series.Cell, _ error) {
	around := api.Period{From: floor(from, widths[tenMinutes]), To: ceiling(to, widths[tenMinutes])}
	var most uint64
	for _, l := range []level{tenMinutes, minutes, tenSeconds} {
		around.Step = widths[l]
		whole := grid{around, l}
		cells, err := t.across(whole, now, links)
		if err != nil {
			return g, nil, err
		}
		var sum series.Cell
		for _, c := range cells {
			sum.Add(c)
		}
		if l == tenMinutes {
			most = sum.Sent
		}
		if sum.Sent >= most {
			g = grid{api.Period{From: floor(from, whole.Step), To: ceiling(to, whole.Step), Step: whole.Step}, l}
			steps = cells[whole.index(g.From):whole.index(g.To)]
		}
	}
	return g, steps, nil
}

// across adds up the probes that entered some links.
func (t tx) across(g grid, now Present, links []verdict.Link) ([]series.Cell, error) {
	steps := make([]series.Cell, g.index(g.To-1)+1)
	for _, l := range entrances(links, now) {
		link := now.link(l.Near, l.Far)
		cells, err := t.sum(g, link)
		if err == nil && g.level < tenMinutes {
			err = t.addKept(g, link, cells)
		}
		if err != nil {
			return nil, err
		}
		for i, c := range cells {
			steps[i].Add(c)
		}
	}
	return steps, nil
}

// unshown returns each run of steps that lack a verdict's harm, unless chance explains that.
func unshown(g grid, steps []series.Cell, v *verdict.Verdict) (gaps []verdict.Spell) {
	shows := func(c series.Cell) bool {
		if v.Symptom == verdict.Delay {
			return float64(c.Added) > faint*v.AddedDelayMs*1000*float64(c.Sent)
		}
		return float64(c.Lost) > faint*v.Loss*float64(c.Sent)
	}
	startOf := func(step int) clock.Time { return g.From + clock.Time(step)*clock.Time(g.Step) }
	for first := 0; first < len(steps); first++ {
		var sum series.Cell
		end := first
		for ; end < len(steps) && !shows(steps[end]); end++ {
			sum.Add(steps[end])
		}
		unseen := slices.ContainsFunc(steps[first:end], func(c series.Cell) bool { return c.Sent == 0 })
		sound := v.Symptom == verdict.Delay || plainlyAbove(v.Loss*float64(sum.Sent), float64(sum.Lost))
		if end > first && (unseen || sound) {
			gaps = append(gaps, verdict.Spell{From: startOf(first), To: startOf(end)})
		}
		first = end
	}
	return gaps
}
