package api

import (
	"net/netip"
	"net/url"
	"slices"
	"testing"

	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
)

func TestGuess(t *testing.T) {
	a, b := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("2001:db8::2")
	for text, want := range map[string]Query{
		" 10.0.0.1 ":                            {Addr: a},
		"10.0.0.9/24":                           {Prefix: netip.MustParsePrefix("10.0.0.0/24")},
		"10.0.0.1 -> 2001:db8::2":               {Near: a, Far: b},
		"10.0.0.1→2001:db8::2":                  {Near: a, Far: b},
		"10.0.0.1 2001:db8::2":                  {Near: a, Far: b},
		"10.0.0.1 → (silent hop) → 2001:db8::2": {Near: a, Far: b},
		"3.1% loss in the segment 10.0.0.1 -> 2001:db8::2 -> 10.0.0.9":  {Near: a, Far: b},
		"12:00:41 20.0 ms of added delay at router 10.0.0.1, 10.0.0.7.": {Addr: a},
		"the agent -> (2 silent hops) -> 10.0.0.1.":                     {Addr: a},
		"loss on the way back from 10.0.0.0/24, 10.0.1.0/24 to ams":     {Prefix: netip.MustParsePrefix("10.0.0.0/24")},
		"10.0.0.1:443":                         {Addr: a},
		"https://[2001:db8::2]:443/":           {Addr: b},
		"udp 10.9.9.9:40001 -> 10.0.0.1:33434": {Addr: a},
		"Call Example Transit (AS64500)":       {ASN: 64500},
		"10.0.0.300":                           {Site: "10.0.0.300"},
		"as 64500":                             {ASN: 64500},
		"64500":                                {ASN: 64500},
		"ashburn":                              {Site: "ashburn"},
		"face cafe":                            {Site: "face cafe"},
	} {
		if want.Limit = DefaultPageSize; GuessQuery(text) != want {
			t.Errorf("%q: got %+v", text, GuessQuery(text))
		}
	}
}

func TestParseRefuses(t *testing.T) {
	for _, query := range []string{"asn=0", "asn=4294967296", "limit=501", "limit=0", "offset=-1", "prefix=10.0.0.0/33", "site=ams"} {
		values, _ := url.ParseQuery(query)
		if q, err := ParseQuery(values, "asn", "prefix"); err == nil {
			t.Errorf("%s was read as %+v", query, q)
		}
	}
}

func TestPagesCoverAListOnce(t *testing.T) {
	all := []int{1, 2, 3, 4, 5}
	got, page := PageOf(all, Query{Limit: 2})
	for page.Next > 0 {
		var more []int
		more, page = PageOf(all, Query{Offset: page.Next, Limit: 2})
		got = append(got, more...)
	}
	if beyond, _ := PageOf(all, Query{Offset: 9, Limit: 2}); !slices.Equal(got, all) || len(beyond) > 0 {
		t.Errorf("got %v, and %v beyond the end", got, beyond)
	}
}

func TestCoverageTrustsProbesOverPlans(t *testing.T) {
	link := func(key uint32, flows int, measured, seconds float64) MapLink {
		return MapLink{Key: key, Flows: flows, ProbesPerS: measured, Watched: measured > 0, Watch: Watch{SecondsToSee: seconds, Traffic: float64(key)}}
	}
	c := (&Survey{Links: []MapLink{
		link(1, 1, 0, 4), link(1, 1, 300, 4), // two addresses of one router
		link(2, 1, 5, 130),
		link(3, 1, 0, 4), // planned, but its agents are down
		link(4, 0, 0, 0), // no route uses it any more
	}}).Coverage()
	if c.Links != 3 || c.Bands[0].Links != 1 || c.Slow != 1 || c.Unwatched != 1 || c.BlindSpots[0].Key != 3 || c.BlindSpots[0].SecondsToSee != 0 {
		t.Errorf("got %+v", c)
	}
}

// chain is a survey of links that each follow the one before.
func chain(links int) *Survey {
	s, near := new(Survey), netip.MustParseAddr("10.0.0.0")
	for i := range links {
		s.Links = append(s.Links, MapLink{Link: verdict.Link{Near: near, Far: near.Next()}, FarASN: uint32(1 + i%2)})
		near = near.Next()
	}
	return s
}

func TestFindTakesLinksThatMeetEveryCondition(t *testing.T) {
	s, addr := chain(6), netip.MustParseAddr("10.0.0.2")
	for q, want := range map[Query]int{
		{}: 6, {ASN: 2}: 3, {Addr: addr}: 2, {Addr: addr, ASN: 2}: 1, {Near: addr}: 1, {Far: addr}: 1, {Near: addr, Far: addr}: 0,
		{Addr: netip.MustParseAddr("10.9.9.9")}: 0,
	} {
		if _, page := s.Find(q); page.Total != want {
			t.Errorf("%+v: got %d, want %d", q, page.Total, want)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	s := chain(60_000)
	for b.Loop() {
		s.Find(Query{Far: s.Links[999].Far, Limit: DefaultPageSize})
	}
}

func TestUnansweredGoesByTheLongestListedPrefix(t *testing.T) {
	p, a := netip.MustParsePrefix, netip.MustParseAddr
	got := (&Replies{
		Listed: []plan.Target{
			{Prefix: p("10.0.0.0/16"), Weight: 1}, {Prefix: p("10.0.1.0/24"), Weight: 2},
			{Prefix: p("10.1.0.0/24"), Addr: a("192.0.2.1"), Weight: 1}, {Prefix: p("10.2.0.0/24"), Weight: 4},
		},
		Answered: []netip.Addr{a("10.0.1.1"), a("192.0.2.1"), a("192.0.2.2")},
	}).Unanswered()
	if want := []Unanswered{{p("10.2.0.0/24"), 0.5, false}, {p("10.0.0.0/16"), 0.125, true}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
