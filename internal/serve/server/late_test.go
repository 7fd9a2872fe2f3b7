package server

import (
	"testing"
	"time"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestAListThatIsSurveyedLateIsNotWholeAndClearsNobody(t *testing.T) {
	v, now, last := lossy(), time.Now(), map[string]surveyed{}
	view := diamond(t).view(v)
	for _, waited := range []time.Duration{0, 20 * time.Second} {
		if late := lateRecords(view.Verdicts, view.Affected, last, now.Add(waited)); late != nil {
			t.Errorf("it is late after %v", waited)
		}
	}
	late := lateRecords(view.Verdicts, view.Affected, last, now.Add(30*time.Second))
	if len(late) != 1 {
		t.Fatalf("got %+v", late)
	}
	view.Affected = map[string]*affected.Record{v.ID: late[0].Apply(view.Affected[v.ID])}
	if reach := view.Reach(&v); reach.Whole || reach.Prefixes == 0 {
		t.Errorf("got %+v", reach)
	}
	if answer, err := view.Filtered(t.Context(), api.Query{Site: "lon"}); err != nil || answer.Health != api.AtRisk {
		t.Errorf("a site that it does not list is %s: %v", answer.Health, err)
	}
}

func TestAPrefixThatMovesOntoAFaultShowsItBeforeTheNextSurvey(t *testing.T) {
	m, v := diamond(t), lossy()
	records := m.view(v).Affected
	m.paths["lon"] = append(m.paths["lon"], "0.5 1.1 2.1 9.1 6")
	eventually(t, "the fault to show", func() bool {
		view := m.view()
		view.Verdicts, view.Affected = []verdict.Verdict{v}, records
		answer, _ := view.Filtered(t.Context(), api.Query{Site: "lon"})
		return answer.Health == api.Faulty
	})
}

func TestAListIsNotWholeIfTrafficLeftTheFaultUnseen(t *testing.T) {
	m, v := diamond(t), lossy()
	v.Since = v.Since.Add(-time.Minute)
	m.report()
	m.paths["ams"][0] = "0.1 1.1 3.1 4.3 5.1 1"
	if m.view(v).Reach(&v).Whole {
		t.Error("it is whole, though a route left before the first survey")
	}

	v.ID, v.Since = "v-2", v.Since.Add(time.Hour)
	first := m.view(v)
	// Traces are dated a second back.
	time.Sleep(time.Second)
	m.paths["ams"][0] = "0.1 1.1 2.1 4.1 5.1 1"
	m.report()
	m.paths["ams"][0] = "0.1 1.1 3.1 4.3 5.1 1"
	m.cluster[0].survey(t.Context(), &m.view().Solved, []*verdict.Verdict{&v}, first.Affected, map[string]surveyed{v.ID: {cut: first.Time}})
	if !first.Reach(&v).Whole || m.view().Reach(&v).Whole {
		t.Error("it is not whole at first, or still is after a route came and went between two surveys")
	}
}
