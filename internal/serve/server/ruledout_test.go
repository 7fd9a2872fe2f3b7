package server

import (
	"net/http"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestAnEmptyHistoryRulesOutOnlyWhatItCan(t *testing.T) {
	link, host := lossy(), lossy()
	host.ID, host.ASNs, host.Place = "v-2", nil, verdict.Place{Scope: verdict.ScopeDestination, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.0.4.0/24")}}
	view := diamond(t).view(link, host)
	link.Watermark, host.Watermark = view.Time, view.Time
	view.Changes = []verdict.Verdict{link, host}
	read := func(query string) (any, error) {
		return view.node.getHistory(must(http.NewRequest(http.MethodGet, "/?"+query, nil)), view)
	}
	for query, want := range map[string][]string{
		"site=lon&prefix=10.0.4.0/24": {"v-2"}, "prefix=10.0.1.0/24&asn=64501": {"v-1"}, "site=lon&prefix=10.0.5.0/24": nil,
	} {
		if got := must(read(query)).(api.History); len(got.Changes) > 0 || !slices.Equal(got.MayCross, want) {
			t.Errorf("%s: %+v", query, got)
		}
	}
	if _, err := read("site=asm"); codeOf(err) != api.Invalid {
		t.Errorf("a mistyped site gives %v", err)
	}
}
