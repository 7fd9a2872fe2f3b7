package server

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func tenNet(n int) netip.Prefix { return netip.MustParsePrefix(fmt.Sprintf("10.0.%d.0/24", n)) }

// suspected is lossy with no name, and with some prefixes that were seen to suffer.
func suspected(prefixes ...netip.Prefix) verdict.Verdict {
	v := lossy()
	v.State, v.Place, v.Candidates, v.ASNs = verdict.Undetermined, verdict.Place{}, []verdict.Place{v.Place}, nil
	v.Since, v.Evidence.Prefixes, v.Evidence.PrefixCount = v.Since.Add(-time.Minute), prefixes, len(prefixes)
	return v
}

func (v *View) healthOf(t *testing.T, q api.Query) api.Health {
	answer, err := v.Filtered(t.Context(), q)
	if err != nil {
		return api.Health(codeOf(err))
	}
	return answer.Health
}

func TestASuspectMakesFaultyOnlyTheTrafficThatMetItsHarm(t *testing.T) {
	refuted := suspected(tenNet(1), tenNet(2))
	refuted.LastNamed = &verdict.LastNamed{Place: lossy().Place}
	for name, c := range map[string]struct {
		before []verdict.Verdict
		v      verdict.Verdict
		// wants is for the first four prefixes. The first crosses the suspect, and the next two may.
		wants []api.Health
	}{
		"one sufferer": {nil, suspected(tenNet(1)), []api.Health{api.Faulty, api.AtRisk, api.AtRisk, api.Healthy}},
		"wide harm":    {nil, suspected(tenNet(1), tenNet(4)), []api.Health{api.Faulty, api.AtRisk, api.AtRisk, api.Faulty}},
		"a lost name":  {[]verdict.Verdict{lossy()}, refuted, []api.Health{api.AtRisk, api.AtRisk, api.AtRisk, api.AtRisk}},
	} {
		t.Run(name, func(t *testing.T) {
			m := diamond(t)
			m.expect(map[string]string{"paths?prefix=10.0.3.0/24": "faulty"}, verdict.Verdict{ID: "v-0", State: verdict.Named, Place: lossy().Place})
			m.view(c.before...)
			view := m.view(c.v)
			var got []api.Health
			for n := range c.wants {
				got = append(got, view.healthOf(t, api.Query{Prefix: tenNet(n + 1)}))
			}
			if !slices.Equal(got, c.wants) {
				t.Errorf("the prefixes are %v, not %v", got, c.wants)
			}
			link, err := view.Filtered(t.Context(), api.Query{Near: hopAt("1.1"), Far: hopAt("2.1")})
			if err != nil || link.Health != api.AtRisk || len(link.Verdicts) != 1 || view.Network().Health != api.Faulty {
				t.Errorf("the suspect is %+v: %v", link, err)
			}
		})
	}
}

func TestASuspectsListHasOnlyWhatWasMeasured(t *testing.T) {
	m, v := diamond(t), suspected(tenNet(1))
	page, err := m.view(v).AffectedBy(t.Context(), &v, api.Query{Limit: 10})
	want := affected.Row{Site: "ams", Prefix: tenNet(1), Measured: true}
	if err != nil || page.Total != 1 || page.Rows[0].Row != want || page.Prefixes != 1 || !page.Sample || page.Whole {
		t.Errorf("got %+v: %v", page, err)
	}
}

func TestTwoSamplesAreNeverMultiplied(t *testing.T) {
	m, v := diamond(t), lossy()
	sufferer := verdict.FlowEvidence{Site: "ams", Dst: netip.AddrPortFrom(tenNet(1).Addr().Next(), 443), Crosses: true}
	v.Evidence = &verdict.Evidence{Sites: []string{"ams", "lon"}, Prefixes: []netip.Prefix{tenNet(1), tenNet(5)}, Flows: []verdict.FlowEvidence{sufferer}}
	view := m.view()
	view.Verdicts = []verdict.Verdict{v}
	page, err := view.AffectedBy(t.Context(), &v, api.Query{Limit: 10})
	if want := (affected.Row{Site: "ams", Prefix: tenNet(1), Measured: true}); err != nil || page.Total != 1 || page.Rows[0].Row != want || !page.Sample {
		t.Errorf("before its survey it lists %+v: %v", page, err)
	}
	if (Matcher{view: view}).Hurts(&v, "lon", tenNet(1)) {
		t.Error("one sample's site is taken to be hurt on its way to the other's prefix")
	}

	v.Evidence.Echoed = true
	page, err = m.view(v).AffectedBy(t.Context(), &v, api.Query{Limit: 10, Prefix: tenNet(5)})
	if err != nil || page.Total != 1 || page.Rows[0].Site != "lon" || page.Sample {
		t.Errorf("an echo is listed as %+v: %v", page, err)
	}
}

func TestNamesAreSurveyedBeforeSuspectsAndNobodyStarves(t *testing.T) {
	now, last, records := time.Now(), map[string]surveyed{}, map[string]*affected.Record{}
	verdicts := []verdict.Verdict{suspected(tenNet(1)), lossy()}
	verdicts[0].ID, verdicts[1].ID = "suspect", "old"
	records["old"] = affected.Updates(nil, &verdicts[1], new(affected.Set), 0)[0].Apply(nil)
	turns := map[string]int{}
	// More names come than can be surveyed.
	for second := range 10 {
		for n := range surveysAtOnce {
			name := lossy()
			name.ID = fmt.Sprint(second, "-", n)
			verdicts = append(verdicts, name)
		}
		at := now.Add(time.Duration(second) * time.Second)
		for _, v := range dueForSurvey(verdicts, records, last, at) {
			turns[v.ID], last[v.ID] = second+1, surveyed{at: at}.logged(v, v, 1)
			records[v.ID] = affected.Updates(nil, v, new(affected.Set), 0)[0].Apply(nil)
		}
	}
	if turns["0-0"] != 1 || turns["0-4"] != 1 || turns["suspect"] <= 1 || turns["old"] <= 1 {
		t.Errorf("the turns are %v", turns)
	}
}
