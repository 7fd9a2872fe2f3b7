package score

import (
	"maps"
	"slices"

	"hopscope/internal/model/verdict"
)

// The candidates that place a fault span at most maxPlacedRouters, and its verdict gives at most maxPlacedNetworks.
const maxPlacedRouters, maxPlacedNetworks = 8, 2

// A placing is the first version of a verdict that places a fault.
type placing struct {
	episode *episode
	atS     float64
}

// judgePlaced marks the faults that an undetermined verdict of their own has placed. faults has an entry for each of the scenario's events.
func (t *tracker) judgePlaced(faults []Fault) {
	for _, tr := range t.tracks {
		own, ok := t.ownPlacing(tr)
		if !ok {
			continue
		}
		i := t.eventAt(own.episode, own.atS)
		f, took := &faults[i], max(0, own.atS-t.view.Scenario.Events[i].AtS)
		if !f.Found && (!f.Placed || took < f.PlacedS) {
			f.Placed, f.PlacedS = true, took
		}
	}
}

// ownPlacing returns the fault that a verdict places. A verdict that places or names another at any time is no fault's own.
func (t *tracker) ownPlacing(tr *track) (own placing, ok bool) {
	for i := range tr.versions {
		v := &tr.versions[i]
		ep := t.placedBy(v)
		switch {
		case ep == nil:
		case own.episode == nil:
			own = placing{ep, v.read.from}
		case own.episode != ep:
			return own, false
		}
	}
	namesAnother := func(v version) bool { return v.tie == byName && !slices.Contains(v.about, own.episode) }
	return own, own.episode != nil && !slices.ContainsFunc(tr.versions, namesAnother)
}

// placedBy returns the one fault that a version places, or nil.
func (t *tracker) placedBy(v *version) *episode {
	if !v.open() || v.State != verdict.Undetermined || len(v.ASNs) == 0 || len(v.ASNs) > maxPlacedNetworks {
		return nil
	}
	var listed []*episode
	for _, ep := range t.episodes {
		covers := func(p verdict.Place) bool { return t.gauge(&p)(ep) == fits }
		if ep.isFault() && symptom(ep.Event) == v.Symptom && v.read.meets(span{ep.AtS, ep.end()}) && slices.ContainsFunc(v.Candidates, covers) {
			listed = append(listed, ep)
		}
	}
	if len(listed) != 1 || !t.liesIn(listed[0], v.ASNs) || !t.areNarrow(v.Candidates, span{listed[0].AtS, listed[0].end()}) {
		return nil
	}
	return listed[0]
}

// areNarrow reports whether some places span few enough routers. A way back or a target has no bounds.
func (j *Judge) areNarrow(places []verdict.Place, during span) bool {
	routers := map[int]bool{}
	for i := range places {
		if len(places[i].Links)+len(places[i].Routers) == 0 {
			return false
		}
		pl := j.resolve(&places[i], during)
		maps.Copy(routers, pl.named)
		maps.Copy(routers, pl.touched)
		maps.Copy(routers, pl.accused)
	}
	return len(routers) <= maxPlacedRouters
}
