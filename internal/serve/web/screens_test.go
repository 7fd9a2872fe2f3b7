package web

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
)

func TestOneDirectionsProbesDoNotVouchForTheOther(t *testing.T) {
	s := startSite(t)
	s.freshen = func() { s.report("ams", 1, 0) }
	s.expect("/lookup?q=100.64.0.1+100.64.1.2", http.StatusOK, "Healthy.")
	if body := s.expect("/lookup?q=100.64.1.2+100.64.0.1", http.StatusOK, "the other direction"); !strings.Contains(body, "Unknown: ") {
		t.Error("the direction that no trace takes is not unknown")
	}
}

func TestARoutersTicketAndGraphBlameOnlyTheRouter(t *testing.T) {
	v := fault(1, clock.Now())
	router := v.Links[0].Near
	v.Scope, v.Routers, v.Evidence.Low, v.Evidence.High = verdict.ScopeRouter, []netip.Addr{router}, 0.19, 0.25
	if ticket := report.Explain(&v); strings.Contains(ticket, "Link:") || !strings.Contains(ticket, "10.0% to 25.0%") {
		t.Errorf("got %s", ticket)
	}
	shown := &incident{Verdict: &v}
	shown.illustrate(&api.Surroundings{Paths: api.Paths{Hops: map[netip.Addr]api.Hop{router: {RepliesPerS: 10}}}})
	expectTexts(t, &page{Template: "incident", Data: shown}, map[string]bool{"node router marked": true, "which is not loss": false})
}

func TestAWayBackMarksNoSiteAsTheFault(t *testing.T) {
	v := fault(9, clock.Now())
	v.Prefixes, v.Evidence.Flows[0].Dst = []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24")}, netip.MustParseAddrPort("10.0.1.1:80")
	shown := &incident{Verdict: &v}
	shown.illustrate(&api.Surroundings{})
	expectTexts(t, &page{Template: "incident", Data: shown}, map[string]bool{"node site": true, "site marked": false, "targets marked": false})
}

func TestANamedCulpritComesBeforeHarmWithNoName(t *testing.T) {
	p := &page{Now: clock.Now()}
	echo := fault(3, p.Now)
	echo.Severity = verdict.Critical
	p.listIncidents([]verdict.Verdict{echo, fault(1, p.Now)}, 3, nil)
	if _, below, _ := strings.Cut(render(t, p).Body.String(), "1 fault is named"); !strings.Contains(below, `id="unnamed"`) {
		t.Error("the harm with no name is not below the culprit")
	}
}

func TestHistoryHasTheLastFigureAndKnowsItsEnd(t *testing.T) {
	first, last, view := fault(1, clock.Now()), unconfirmed(clock.Now()), new(server.View)
	view.Changes = []verdict.Verdict{first, last}
	last.Loss = 0.2
	view.Past = []verdict.Verdict{last}
	for path, texts := range map[string]map[string]bool{
		"/history": {"20.0% loss on link": true}, "/history?offset=900": {"no incidents": false, "past the end": true},
	} {
		p := new(page)
		if err := showHistory(p, httptest.NewRequest(http.MethodGet, path, nil), view); err != nil {
			t.Fatal(err)
		}
		expectTexts(t, p, texts)
	}
}

func TestAnUnprobedFlowIsNotSaidToLoseNothing(t *testing.T) {
	data := results{Paths: &api.Paths{Flows: []api.MapFlow{{}}}, Pager: pager{Total: 1}, total: api.Page{Total: 1}}
	expectTexts(t, &page{Template: "lookup", Data: data}, map[string]bool{"no probes": true, `no probes<span class="unit"> lost`: false})
}
