package maintenance

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/verdict"
)

func at(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, 0, n}) }

func named(asns []uint32, ends ...byte) verdict.Verdict {
	v := verdict.Verdict{State: verdict.Named, ASNs: asns, Watermark: 15}
	for i := 0; i < len(ends); i += 2 {
		v.Links = append(v.Links, verdict.Link{Near: at(ends[i]), Far: at(ends[i+1])})
	}
	return v
}

func with(v verdict.Verdict, change func(*verdict.Verdict)) verdict.Verdict {
	change(&v)
	return v
}

func TestAWindowMutesOnlyAClaimThatLiesWhollyInside(t *testing.T) {
	as, site := Window{ASN: 1}, Window{Site: "ams"}
	cable, hop := Window{Link: []netip.Addr{at(4), at(5)}}, Window{Link: []netip.Addr{at(1), at(5)}}
	border := named([]uint32{1, 2}, 1, 5)
	for name, c := range map[string]struct {
		w     Window
		v     verdict.Verdict
		muted bool
	}{
		"a link inside":                 {as, named([]uint32{1}, 1, 5), true},
		"a border":                      {as, border, true},
		"another network":               {as, named([]uint32{2}, 1, 5), false},
		"a segment that reaches out":    {as, with(border, func(v *verdict.Verdict) { v.Bystanders = []uint32{1} }), false},
		"a border that may be another":  {as, with(border, func(v *verdict.Verdict) { v.Doubts = []verdict.Doubt{{Router: at(5)}} }), false},
		"no name, in either of two":     {as, named([]uint32{1, 2}), false},
		"no name and no network":        {as, named(nil), false},
		"too early":                     {as, with(border, func(v *verdict.Verdict) { v.Watermark = 9 }), false},
		"too late":                      {as, with(border, func(v *verdict.Verdict) { v.Watermark = 20 }), false},
		"the site":                      {site, with(border, func(v *verdict.Verdict) { v.Site = "ams" }), true},
		"several sites":                 {site, border, false},
		"the link both ways":            {cable, named(nil, 1, 5, 9, 4), true},
		"the link and the next":         {cable, named(nil, 1, 5, 5, 13), false},
		"its router":                    {cable, with(border, func(v *verdict.Verdict) { v.Routers = []netip.Addr{at(1)} }), false},
		"the link as a verdict gave it": {hop, border, true},
		"the link before that":          {hop, named(nil, 17, 1), false},
	} {
		c.w.ID, c.w.From, c.w.Until = "m", 10, 20
		if got := Covering([]Window{c.w}, &c.v, ""); (got != "") != c.muted {
			t.Errorf("%s: the window is %q", name, got)
		}
	}
}

func TestANameThatLapsesStaysMutedUntilOtherPlacesAreSuspected(t *testing.T) {
	windows, place := []Window{{ID: "m", From: 10, Until: 20, Link: []netip.Addr{at(4), at(5)}}}, named(nil, 1, 5).Place
	v := verdict.Verdict{State: verdict.Undetermined, Watermark: 15, LastNamed: &verdict.LastNamed{Place: place}, Candidates: []verdict.Place{place}}
	if Covering(windows, &v, "m") != "m" {
		t.Error("a drained link pages")
	}
	if v.Candidates = append(v.Candidates, named(nil, 5, 13).Place); Covering(windows, &v, "m") != "" {
		t.Error("harm that may be elsewhere is muted")
	}
}

func TestABadListIsRefusedWithItsCause(t *testing.T) {
	const times = `"from":"2027-01-08T10:00:00Z","until":"2027-01-08T12:00:00Z"`
	for text, want := range map[string]string{
		`{"id":"a",` + times + `}`:                                                        "one AS",
		`{"id":"a","asn":1,"link":["10.0.0.1","10.0.0.2"],` + times + `}`:                 "one AS",
		`{"id":"a","link":["10.0.0.1"],` + times + `}`:                                    "two different",
		`{"id":"a","as":1,` + times + `}`:                                                 "unknown field",
		`{"id":"a","asn":1}`:                                                              "needs a start",
		strings.Repeat(`{"id":"a","asn":1,`+times+`}`, 2):                                 "window 2 needs an id",
		`{"id":"a","asn":1,"from":"2027-01-08T10:00:00Z","until":"2028-01-08T12:00:00Z"}`: "31 days",
	} {
		if _, err := Read("f", strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
