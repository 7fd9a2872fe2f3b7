package web

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
	"hopscope/internal/serve/web/draw"
)

const maxMoves = 8

type incident struct {
	*verdict.Verdict
	// Dropped is set for a verdict that left the answer without clearing.
	Dropped bool
	// Affected is nil if no record is kept of all that it hurt.
	Affected *api.Reach
	Graph    *draw.Graph
	Route    []draw.Stop
	// Partial is set if the graph has only the evidence's own flows.
	Partial bool
	// Chart has the verdict's own symptom, and Other the one that it is not about.
	Chart, Other *draw.Chart
	Moves        []move
	Changes      []*verdict.Verdict
	// Steering says what to move. It is about all the rows if SteersAll, and else about the heaviest.
	Steering  []affected.Move
	SteersAll bool
}

// Unseen reports whether the verdict is open with nothing to show how its place is.
func (d *incident) Unseen() bool {
	return report.StageOf(d.Verdict) == report.Unseen || d.Open() && d.State == verdict.Undetermined && d.KeepsPlace()
}

// move is a route changing onto or off a link.
type move struct {
	Time clock.Time
	Link verdict.Link
	Onto bool
}

// findVerdict serves a fault that is over even on stale evidence.
func findVerdict(v *server.View, id string) (verdict.Verdict, error) {
	if found, ok := v.Verdict(id); ok && !found.Open() {
		return found, nil
	}
	return v.FreshVerdict(id)
}

func showIncident(p *page, r *http.Request, v *server.View) error {
	found, err := findVerdict(v, r.PathValue("id"))
	if err != nil {
		return err
	}
	listed := slices.ContainsFunc(v.Verdicts, func(other verdict.Verdict) bool { return other.ID == found.ID })
	data := &incident{Verdict: &found, Dropped: v.Dropped(&found), Affected: v.Reach(&found)}
	data.Steering, data.SteersAll, _ = v.Moves(r.Context(), &found) // The page does without it.
	for i := range v.Changes {
		if v.Changes[i].ID == found.ID {
			data.Changes = append(data.Changes, &v.Changes[i])
		}
	}
	if found.Evidence != nil {
		// A busy engine costs the page its context, but never the verdict.
		around, err := v.Around(r.Context(), &found)
		if err != nil {
			around = &api.Surroundings{}
		}
		if !listed {
			around = &api.Surroundings{Paths: api.Paths{Hops: around.Hops}} // Today's routes say nothing of a past fault.
		}
		if data.illustrate(around); data.Graph != nil && r.FormValue("paused") == "" {
			data.Graph.Crop() // The culprit must be in view at once.
		}
	}
	p.Past = incidentPast(r, v, &found)
	p.Template, p.Title, p.Data = "incident", found.ID+" "+report.State(&found)+": "+report.Symptom(&found), data
	return nil
}

func (d *incident) illustrate(around *api.Surroundings) {
	picture := draw.Picture{Flows: slices.Clone(d.Evidence.Flows), Hops: around.Hops, Places: append([]verdict.Place{d.Place}, d.Candidates...)}
	picture.Add(around.Flows)
	d.Route, d.Graph, d.Partial = picture.Route(), picture.Graph(), len(around.Flows) == 0
	d.Moves = moves(linksOnTheWay(around.Links, d.Evidence.Flows), d.Began())
	if len(d.Evidence.Series) > 0 {
		d.chart(around.Series)
	}
}

func (d *incident) chart(live []api.TimeSlice) {
	series := d.Evidence.Series
	frame := draw.Frame{From: series[0].Time, To: max(d.Evidence.To, series[len(series)-1].Time.Add(time.Second))}
	for _, m := range d.Moves {
		frame.Events = append(frame.Events, draw.Event{Time: m.Time, Label: "A route changed at " + report.Link(m.Link)})
	}
	percent := func(bad, sent uint64) float64 { return 100 * float64(bad) / float64(max(sent, 1)) }
	var own, other []draw.Point
	unit := "%"
	for _, s := range series {
		point := draw.Point{Time: s.Time, Value: percent(s.Lost, s.Sent), Probes: s.Sent, Seconds: s.Seconds}
		if d.Symptom == verdict.Delay {
			point.Value, unit = s.AddedDelayMs, " ms"
		}
		own = append(own, point)
	}
	for _, s := range live {
		bad := s.Slow
		if d.Symptom == verdict.Delay {
			bad = s.Lost
		}
		other = append(other, draw.Point{Time: s.Time, Value: percent(bad, s.Sent), Probes: s.Sent})
	}
	d.Chart, d.Other = frame.Chart(own, unit, d.Began()), frame.Chart(other, "%", frame.To)
}

// linksOnTheWay keeps the links of the crossing flows. On a large map some route is
// always changing, and one elsewhere would pass for the cause.
func linksOnTheWay(links []api.MapLink, flows []verdict.FlowEvidence) []api.MapLink {
	return slices.DeleteFunc(slices.Clone(links), func(l api.MapLink) bool {
		return !slices.ContainsFunc(flows, func(f verdict.FlowEvidence) bool {
			return f.Crosses && slices.Contains(f.Path, l.Far) && slices.Contains(f.Path, l.Near)
		})
	})
}

// moves lists the route changes closest to a time, newest first.
func moves(links []api.MapLink, near clock.Time) (all []move) {
	for _, l := range links {
		all = append(all, move{l.Joined, l.Link, true}, move{l.Left, l.Link, false})
	}
	all = slices.DeleteFunc(all, func(m move) bool { return m.Time == 0 })
	slices.SortStableFunc(all, func(a, b move) int { return cmp.Compare(a.Time.Sub(near).Abs(), b.Time.Sub(near).Abs()) })
	all = all[:min(len(all), maxMoves)]
	slices.SortStableFunc(all, func(a, b move) int { return cmp.Compare(b.Time, a.Time) })
	return all
}
