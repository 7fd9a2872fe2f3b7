package web

import (
	"net/http"
	"testing"

	"hopscope/internal/model/api"
)

func TestALinkHasHistoryByAnyOfItsAddresses(t *testing.T) {
	s := startSite(t)
	s.freshen = func() { s.report("ams", 1, 0) }
	s.expect(api.PathSeries+"?near=100.64.1.3&far=100.64.1.2", http.StatusOK, `"sent"`)
	for _, typed := range []string{"100.64.1.3+100.64.1.2", "100.64.1.2+100.64.1.3", "100.64.1.2/31", "100.64.1.0/30", "100.64.1.3"} {
		s.expect("/lookup?q="+typed, http.StatusOK, "data-series")
	}
}

func TestAMistypedSiteHasNoEmptyPast(t *testing.T) {
	s := startSite(t)
	s.report("ams", 1, 0)
	s.expect(api.PathRouteChanges+"?site=ams", http.StatusOK)
	for _, path := range []string{api.PathSeries, api.PathRouteChanges} {
		s.expect(path+"?site=Ams", http.StatusBadRequest, "no site is called")
	}
}
