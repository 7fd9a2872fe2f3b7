package score

import (
	"fmt"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// A track is one verdict through a history, and what it was about at each step.
type track struct {
	id       string
	versions []version
}

// A version is a verdict as one line has it.
type version struct {
	// Verdict is nil if the line no longer lists a verdict that was open.
	*verdict.Verdict
	// read runs from its line to the next. A history has no line for a verdict that just goes, so that may have been sooner.
	read span
	// about is what it may be about, by the strongest tie that it has. A version that is not open has that of the one before.
	about []*episode
	tie   tie
}

// A tie is how a verdict is known to be about an episode. Each is stronger than the one before.
type tie int

const (
	untied tie = iota
	// byTime means only that the episode was going on.
	byTime
	// bySuspects means that one of its candidates covers it.
	bySuspects
	// byName means that the last place that it named does.
	byName
)

func (v *version) open() bool { return v.Verdict != nil && v.Open() }

// only reports whether the version is about this episode and no other.
func (v *version) only(ep *episode) bool { return len(v.about) == 1 && v.about[0] == ep }

// at returns the version that stands at a time, or nil before the first.
func (t *track) at(atS float64) *version {
	after, _ := slices.BinarySearchFunc(t.versions, atS, func(v version, atS float64) int { return 2*count(v.read.from > atS) - 1 })
	if after == 0 {
		return nil
	}
	return &t.versions[after-1]
}

// tracker ties a history's verdicts to a scenario's episodes.
type tracker struct {
	*Judge
	episodes []*episode
	tracks   []*track
	byID     map[string]*track
	// covering remembers what each place covers.
	covering map[string]map[*episode]fit
}

// A fit is how well a place covers an episode.
type fit int

const (
	misfit fit = iota
	// byEnds means only that the fault hurts some of the sites and prefixes that are listed.
	byEnds
	fits
)

func (j *Judge) track(history []verdict.Line) *tracker {
	t := &tracker{Judge: j, episodes: episodesOf(j.view.Scenario.Events), byID: map[string]*track{}, covering: map[string]map[*episode]fit{}}
	for n := range history {
		line, read := &history[n], span{history[n].AtS, history[min(n+1, len(history)-1)].AtS}
		listed := map[*track]*verdict.Verdict{}
		for i := range line.Verdicts {
			v := &line.Verdicts[i]
			if t.byID[v.ID] == nil {
				t.byID[v.ID] = &track{id: v.ID}
				t.tracks = append(t.tracks, t.byID[v.ID])
			}
			listed[t.byID[v.ID]] = v
		}
		for _, tr := range t.tracks {
			var before version
			if len(tr.versions) > 0 {
				before = tr.versions[len(tr.versions)-1]
			}
			next := version{listed[tr], read, before.about, before.tie}
			if next.open() {
				// One that was only not read for a while, and gives its last name, is still about what it named.
				if !before.open() && (before.Verdict != nil || next.LastNamed == nil) {
					next.about, next.tie = nil, untied
				}
				t.tieUp(&next)
			}
			if next.Verdict != nil || before.open() {
				tr.versions = append(tr.versions, next)
			}
		}
		t.passOnMerged(line)
	}
	return t
}

// tieUp renews what an open version is about. It keeps the tie that it has inherited unless it finds one as strong.
func (t *tracker) tieUp(v *version) {
	places, strength := v.Candidates, bySuspects
	switch {
	case v.State == verdict.Named:
		places, strength = []verdict.Place{v.Place}, byName
	case v.LastNamed != nil:
		places, strength = []verdict.Place{v.LastNamed.Place}, byName
	}
	var around, covered, agents []*episode
	best, gauges := byEnds, make([]func(*episode) fit, len(places))
	for i := range places {
		gauges[i] = t.gauge(&places[i])
	}
	for _, ep := range t.episodes {
		if !ep.mayCause(v.Symptom, v.read) {
			continue
		}
		if around = append(around, ep); ep.Kind == scenario.AgentLoss {
			agents = append(agents, ep)
			continue
		}
		fit := misfit
		for _, gauge := range gauges {
			fit = max(fit, gauge(ep))
		}
		if fit > best {
			best, covered = fit, nil
		}
		if fit == best {
			covered = append(covered, ep)
		}
	}
	switch {
	case len(covered) > 0 && strength == byName:
		v.about, v.tie = covered, byName
	case len(covered) > 0 && v.tie <= bySuspects:
		// A sick agent gets any link suspected.
		v.about, v.tie = slices.Concat(covered, agents), bySuspects
	case len(around) > 0 && v.tie <= byTime && v.State != verdict.Named:
		v.about, v.tie = around, byTime
	}
}

// gauge returns how well a place covers each episode.
func (t *tracker) gauge(p *verdict.Place) func(*episode) fit {
	key := fmt.Sprint(*p)
	if t.covering[key] == nil {
		t.covering[key] = map[*episode]fit{}
	}
	known := t.covering[key]
	return func(ep *episode) fit {
		if _, ok := known[ep]; !ok {
			known[ep] = t.fit(p, ep)
		}
		return known[ep]
	}
}

func (t *tracker) fit(p *verdict.Place, ep *episode) fit {
	switch outcome, _ := t.weigh(t.resolve(p, span{ep.AtS, ep.end()}), ep.Event, ep.AtS); {
	case p.Scope == "" || outcome == FalseBlame:
		return misfit
	case outcome == Vague && len(p.Links)+len(p.Routers) == 0 && ep.isFault():
		return byEnds
	}
	return fits
}

// heir returns the open version that has taken in a merged one, if there is one.
func (t *tracker) heir(v *verdict.Verdict, atS float64) *version {
	for hops := 0; v != nil && t.byID[v.MergedInto] != nil && hops < len(t.tracks); hops++ {
		next := t.byID[v.MergedInto].at(atS)
		if next.open() {
			return next
		}
		v = next.Verdict
	}
	return nil
}

// standsFor reports whether a version, which may be nil, can go on for one that was merged into it: it is not placed at other faults only.
func (v *version) standsFor(merged *version) bool {
	return v != nil && (v.tie <= byTime || slices.ContainsFunc(merged.about, func(ep *episode) bool { return slices.Contains(v.about, ep) }))
}

// passOnMerged gives each verdict that has taken another in the tie of that one, if that is the stronger.
func (t *tracker) passOnMerged(line *verdict.Line) {
	for i := range line.Verdicts {
		if heir := t.heir(&line.Verdicts[i], line.AtS); heir != nil {
			if merged := t.byID[line.Verdicts[i].ID].at(line.AtS); merged.tie > heir.tie && heir.standsFor(merged) {
				heir.about, heir.tie = merged.about, merged.tie
			}
		}
	}
}
