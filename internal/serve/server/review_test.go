package server

import (
	"errors"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestEvidenceThatComesAfterTheLastSurveyGetsItsRows(t *testing.T) {
	const across, around = "0.5 1.1 2.1 9.1 5", "0.5 8.1 5"
	// These pass routers 1 and 4, as the flow of ams across the link does.
	const holed, sibling = "0.5 1.1 * 4.1 9.1 5", "0.5 1.1 3.1 4.3 9.1 5"
	type trace struct {
		minute time.Duration
		path   string
	}
	// The fault lasts from minute 2 to 6, and it is now minute 10.
	for name, c := range map[string]struct {
		late       []trace
		open, hurt bool
		// A fault that recurs pauses from minute 2.5 to 5. One that forgets has had more spells in that time.
		recurs, forgets bool
	}{
		"it moved onto the link":             {late: []trace{{4, across}}, hurt: true},
		"it came and went":                   {late: []trace{{3, across}, {4, around}}, hurt: true},
		"its backlog follows its news":       {late: []trace{{9, around}, {3, across}, {4, around}}, hurt: true},
		"the verdict is still open":          {late: []trace{{9, around}, {3, across}, {4, around}}, open: true, hurt: true},
		"it came only after the repair":      {late: []trace{{8, across}}},
		"it had left before the fault":       {late: []trace{{0, across}, {1, around}}},
		"its trace has a hole at the link":   {late: []trace{{3, holed}, {4, around}}, hurt: true},
		"it stays on a path with a hole":     {late: []trace{{4, holed}}, hurt: true},
		"it took a branch beside the link":   {late: []trace{{3, sibling}, {4, around}}, open: true, hurt: true},
		"it came beside it after the repair": {late: []trace{{8, holed}}},
		"it came only between two spells":    {late: []trace{{3, across}, {4, around}}, recurs: true},
		"it stayed into the second spell":    {late: []trace{{3, across}, {6, around}}, recurs: true, hurt: true},
		"it came in a forgotten spell":       {late: []trace{{3, across}, {4, around}}, recurs: true, forgets: true, hurt: true},
		"it never came":                      {late: []trace{{4, around}}},
	} {
		t.Run(name, func(t *testing.T) {
			m, v, start := diamond(t), lossy(), clock.Now().Add(-10*time.Minute)
			m.ages["lon"], v.Since = 11*time.Minute, start.Add(2*time.Minute)
			if c.recurs {
				v.Recurrences, v.Spells = 1, []verdict.Spell{{From: v.Since, To: start.Add(150 * time.Second)}, {From: start.Add(5 * time.Minute)}}
			}
			if c.forgets {
				v.Recurrences++
			}
			node, before, ended := m.cluster[0], m.view(v), v
			if !c.open {
				ended.State = verdict.Cleared
				node.logAffected(t.Context(), []affected.Update{affected.Final(v.ID, before.Affected[v.ID])}, 1)
			}
			for _, late := range c.late {
				m.ages["lon"], m.paths["lon"][0] = (10-late.minute)*time.Minute, late.path
				m.report()
			}
			m.ages["lon"] = 0
			arrears := affected.Arrears{Late: m.view().Time}
			if !c.open {
				arrears = affected.Arrears{Ends: map[string]affected.End{v.ID: {Until: start.Add(6 * time.Minute), Late: arrears.Late}}}
			}
			look := func() *View {
				view := m.view()
				view.Verdicts, view.Changes, view.Arrears, view.Lagging = []verdict.Verdict{ended}, []verdict.Verdict{v, ended}, arrears, nil
				return view
			}
			if view := look(); !c.open && (view.Reach(&ended).Whole || !(Matcher{view: view}).MayHurt(&ended, []string{"lon"})) {
				t.Error("it is whole, or clears the site, before its review")
			}
			eventually(t, "the review", func() bool {
				view := look()
				node.reviewNext(t.Context(), view, map[string]clock.Time{})
				return !view.Affected[v.ID].Owes(max(arrears.Late, arrears.Ends[v.ID].Late))
			})
			view := look()
			if reach := view.Reach(&ended); slices.Contains(reach.Sites, "lon") != c.hurt || view.Affected[v.ID].Whole() == c.hurt || !c.open && reach.Whole == c.hurt {
				t.Errorf("got %+v", reach)
			}
		})
	}
}

func TestAListIsNotWholeWhileASiteOwesEvidenceOfItsTime(t *testing.T) {
	v, now := lossy(), clock.Now()
	ended := v
	ended.State = verdict.Cleared
	record := affected.Updates(nil, &v, new(affected.Set), now)[0].Apply(nil)
	view := &View{Now: now, Affected: map[string]*affected.Record{v.ID: record}}
	view.Arrears.Ends = map[string]affected.End{v.ID: {Until: now.Add(-30 * time.Second)}}
	spares := func(site string) bool { return !Matcher{view: view}.MayHurt(&ended, []string{site}) }
	if spares("ams") {
		t.Error("a list whose last survey never came clears a site")
	}
	record.Pending = false
	for silent, want := range map[time.Duration][2]bool{20 * time.Second: {true, true}, 28 * time.Second: {false, true}, 40 * time.Second: {false, false}} {
		view.Lagging = []state.SiteTime{{Site: "lon", Newest: now.Add(-silent)}}
		if got := [2]bool{view.Reach(&v).Whole, view.Reach(&ended).Whole}; got != want || spares("lon") != want[1] || !spares("ams") {
			t.Errorf("after %v of silence, open and ended are whole: %v", silent, got)
		}
	}
}

func TestKnownAListIsWholeWhileOneOfASitesAgentsIsCutOff(t *testing.T) {
	m, v := diamond(t), lossy()
	v.Since = clock.Now().Add(-time.Minute)
	cutOff := testBatch("lon-2", 1, 2*time.Minute)
	cutOff.Hello.Site = "lon"
	m.do(post(cutOff), nil)
	view := m.view(v)
	// A slow run must not make a site that reports look silent.
	view.Lagging = slices.DeleteFunc(slices.Clone(view.Lagging), func(s state.SiteTime) bool { return s.Newest > v.Since })
	var wrong error
	if view.Reach(&v).Whole {
		wrong = errors.New("the list is whole, though an agent has sent nothing since before the fault")
	}
	knownbug.Shows(t, "the list is whole", wrong)
}

func TestAReviewTakesOnlyTheLinksOfASegmentThatGaveRows(t *testing.T) {
	m, v := diamond(t), lossy()
	hurting := v.Links
	// lon crosses only the second link.
	m.paths["lon"][0] = "0.5 8.1 9.1 5"
	v.Scope, v.Symptom, v.Links = verdict.ScopeSegment, verdict.Loss, []verdict.Link{hurting[0], {Near: hopAt("8.1"), Far: hopAt("9.1")}}
	node, view, narrowed := m.cluster[0], m.view(), v
	narrowed.Links = hurting
	node.logAffected(t.Context(), affected.Updates(nil, &v, new(affected.Set), view.Time), 1)
	last := map[string]surveyed{v.ID: surveyed{}.logged(&v, &narrowed, view.Time)}
	node.survey(t.Context(), &view.Solved, []*verdict.Verdict{&v}, node.affectedRecords(), last)
	ended, late := v, view.Time
	ended.State = verdict.Cleared
	eventually(t, "the review", func() bool {
		view = m.view()
		view.Verdicts, view.Changes = []verdict.Verdict{ended}, []verdict.Verdict{v, ended}
		view.Arrears.Ends = map[string]affected.End{v.ID: {Until: late, Late: late}}
		node.reviewNext(t.Context(), view, map[string]clock.Time{})
		return !view.Affected[v.ID].Owes(late)
	})
	if got := view.Affected[v.ID]; !slices.Equal(got.Sites, []string{"ams"}) || !got.Whole() {
		t.Errorf("it lists %v, and whole is %v", got.Sites, got.Whole())
	}
}
