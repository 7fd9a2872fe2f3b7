package maintenance

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func mutes(w Window, v verdict.Verdict, before string) bool {
	w.ID, w.From, w.Until = "m", 10, 20
	return Covering([]Window{w}, &v, before) != ""
}

// along gives a verdict one flow of the site ams. A hop of 0 is silent.
func along(v verdict.Verdict, hops ...byte) verdict.Verdict {
	path := make(verdict.Hops, len(hops))
	for i, n := range hops {
		if n != 0 {
			path[i] = at(n)
		}
	}
	v.Evidence = &verdict.Evidence{Sites: []string{"ams"}, Flows: []verdict.FlowEvidence{{Site: "ams", Crosses: true, Path: path}}}
	return v
}

func TestASitesWindowHoldsNoNameInTransit(t *testing.T) {
	router := func(n byte) verdict.Verdict {
		return with(named(nil), func(v *verdict.Verdict) { v.Routers = []netip.Addr{at(n)} })
	}
	for name, c := range map[string]struct {
		v     verdict.Verdict
		muted bool
		site  string
	}{
		"its uplink":                  {along(named(nil, 1, 5), 1, 5, 9), true, "ams"},
		"its router":                  {along(router(1), 1, 5, 9), true, "ams"},
		"the next router":             {along(router(5), 1, 5, 9), false, ""},
		"a link in transit":           {along(named(nil, 5, 9), 1, 5, 9), false, ""},
		"a segment that goes on":      {along(named(nil, 1, 5, 5, 9), 1, 5, 9), false, "ams"},
		"a link past a silent router": {along(named(nil, 5, 9), 0, 5, 9), false, "ams"},
	} {
		c.v.Follow(&verdict.Verdict{State: verdict.Undetermined, Site: "ams", Maintenance: "m"})
		if got := mutes(Window{Site: "ams"}, c.v, "m"); got != c.muted || c.v.Site != c.site {
			t.Errorf("%s: muted is %v, and the site %q", name, got, c.v.Site)
		}
	}
}

func TestANearAndAFarAddressAreNotTakenForASubnet(t *testing.T) {
	unmapped := Window{Link: []netip.Addr{at(1), at(2)}}
	mapped, before := Window{Link: unmapped.Link, Mapped: Mapped{Hops: true}}, named(nil, 17, 1)
	if mutes(mapped, before, "") || mutes(unmapped, along(before, 17, 1, 2), "") {
		t.Error("the link before is muted")
	}
	if !mutes(mapped, along(named(nil, 1, 2), 17, 1, 2), "") || !mutes(unmapped, along(before, 17, 1, 9), "") {
		t.Error("the link itself, or the way back over a /30, pages")
	}
}

func TestALinkAcrossAnExchangeIsHeldByItsEnds(t *testing.T) {
	w := Window{Link: []netip.Addr{at(10), at(57)}, Mapped: Mapped{Aliases: map[netip.Addr][]netip.Addr{at(10): {at(101)}, at(57): {at(105)}}}}
	if !mutes(w, named(nil, 101, 57, 105, 10), "") || mutes(w, named(nil, 109, 57), "") {
		t.Error("the link pages, or another member's is muted")
	}
}

func TestADrainedPlaceIsHeldByALaterWindow(t *testing.T) {
	v := verdict.Verdict{State: verdict.Undetermined, Watermark: 15, ASNs: []uint32{1, 2}, LastNamed: &verdict.LastNamed{Place: named(nil, 1, 5).Place}}
	for _, w := range []Window{{Link: []netip.Addr{at(4), at(5)}}, {ASN: 1}} {
		for why, muted := range map[verdict.ReasonCode]bool{verdict.Drained: true, verdict.Refuted: false} {
			if v.Explain(why); mutes(w, v, "earlier") != muted {
				t.Errorf("%s, %s: muted is %v", w.Subject(), why, !muted)
			}
		}
	}
}

// A claim of both directions lists the untraced one as a mirror image, whose far address is at neither end of the link.
func TestALinksWindowHoldsAClaimOfBothDirections(t *testing.T) {
	w := Window{Link: []netip.Addr{at(4), at(5)}}
	if !mutes(w, named(nil, 101, 5, 5, 101), "") || mutes(w, named(nil, 101, 5, 5, 109), "") {
		t.Error("the dead link pages, or the next one is muted")
	}
}

func TestALinksWindowHoldsNoClaimOfBothDirectionsOfTheNextLink(t *testing.T) {
	w := Window{Link: []netip.Addr{at(4), at(5)}}
	for name, c := range map[string]struct {
		v     verdict.Verdict
		muted bool
	}{
		"the link":      {named(nil, 101, 5, 5, 101), true},
		"the next link": {named(nil, 5, 9, 9, 5), false},
		"both links":    {named(nil, 101, 5, 5, 9, 9, 5, 5, 101), false},
	} {
		if muted := mutes(w, along(c.v, 101, 5, 9), ""); muted != c.muted {
			t.Errorf("%s: muted is %v", name, muted)
		}
	}
}

func TestAProvidersWindowAtASiteHoldsOnlyWhatThatSiteAloneSeesThere(t *testing.T) {
	uplink := along(named([]uint32{1, 2}, 1, 5), 1, 5, 9)
	doubting := func(asn uint32) verdict.Verdict {
		return with(uplink, func(v *verdict.Verdict) { v.Doubts = []verdict.Doubt{{Router: at(5), Owner: verdict.Owner{ASN: asn}}} })
	}
	seenFrom := func(e verdict.Evidence) verdict.Verdict {
		return with(uplink, func(v *verdict.Verdict) { v.Evidence = &e })
	}
	for name, c := range map[string]struct {
		v     verdict.Verdict
		muted bool
	}{
		"its uplink":                     {uplink, true},
		"a border that it numbered":      {doubting(0), true},
		"a border that may be a rival's": {doubting(3), false},
		"the provider's next link":       {along(named([]uint32{1}, 5, 9), 1, 5, 9), true},
		"others, on their way to it":     {seenFrom(verdict.Evidence{Site: "ams", Sites: []string{"ams", "fra"}}), true},
		"a version with no evidence":     {with(named([]uint32{1, 2}, 1, 5), func(v *verdict.Verdict) { v.Site = "ams" }), true},
		"the site's other provider":      {along(named([]uint32{3, 2}, 1, 13), 1, 13), false},
		"the provider at other sites":    {seenFrom(verdict.Evidence{Sites: []string{"fra"}}), false},
		"another site suffers too":       {seenFrom(verdict.Evidence{Sites: []string{"ams", "fra"}}), false},
		"another site's flows cross":     {with(uplink, func(v *verdict.Verdict) { v.Impact = &verdict.Impact{Sites: 2} }), false},
	} {
		if muted := mutes(Window{ASN: 1, Site: "ams"}, c.v, ""); muted != c.muted {
			t.Errorf("%s: muted is %v", name, muted)
		}
	}
}

func TestALinksWindowHoldsASegmentAcrossItThatBeganDuringTheWork(t *testing.T) {
	start := clock.Time(time.Hour)
	w := Window{ID: "m", From: start, Until: start.Add(time.Hour), Link: []netip.Addr{at(4), at(5)}, Segments: true}
	stored := w
	stored.Segments = false
	segment := func(began time.Duration, ends ...byte) verdict.Verdict {
		v := along(named(nil, ends...), 101, 5, 9, 13)
		v.Scope, v.Since, v.Watermark = verdict.ScopeSegment, start.Add(began), start.Add(30*time.Minute)
		return v
	}
	for name, c := range map[string]struct {
		w     Window
		v     verdict.Verdict
		muted bool
	}{
		"the link and the next":       {w, segment(time.Minute, 101, 5, 5, 9), true},
		"dated a little early":        {w, segment(-3*time.Second, 101, 5, 5, 9), true},
		"harm from before the work":   {w, segment(-10*time.Minute, 101, 5, 5, 9), false},
		"narrowed to the links after": {w, segment(time.Minute, 5, 9, 9, 13), false},
		"the next link, both ways":    {w, segment(time.Minute, 5, 9, 9, 5), false},
		"an earlier release's window": {stored, segment(time.Minute, 101, 5, 5, 9), false},
	} {
		if muted := Covering([]Window{c.w}, &c.v, "m") != ""; muted != c.muted {
			t.Errorf("%s: muted is %v", name, muted)
		}
	}
}

func TestALinksWindowKeepsANameThatWidens(t *testing.T) {
	windows := []Window{{ID: "m", From: 10, Until: 20, Link: []netip.Addr{at(1), at(5)}}}
	version := func(window string, ends ...byte) verdict.Verdict {
		v := named(nil, ends...)
		v.Scope, v.Maintenance = verdict.ScopeSegment, window
		return v
	}
	held, wide := version("m", 1, 5), version("m", 1, 5, 5, 9)
	for name, c := range map[string]struct {
		windows []Window
		changes []verdict.Verdict
		v       verdict.Verdict
		want    string
	}{
		"it has just widened":                {windows, []verdict.Verdict{held}, wide, "m"},
		"it is still wide":                   {windows, []verdict.Verdict{held, wide}, wide, "m"},
		"it has moved on":                    {windows, []verdict.Verdict{held, wide}, version("m", 5, 9, 9, 13), ""},
		"it was held with the next's window": {windows, []verdict.Verdict{wide}, wide, ""},
		"it has paged since it was narrow":   {windows, []verdict.Verdict{held, version("", 1, 5, 5, 9), wide}, wide, ""},
		"in an earlier release's log":        {Earlier(windows), []verdict.Verdict{held}, wide, ""},
	} {
		if got := Widened(c.windows, &c.v, "m", c.changes); got != c.want {
			t.Errorf("%s: it is held by %q", name, got)
		}
	}
}

func TestALinkWithHiddenHopsIsHeldByItsNearAndFarAlone(t *testing.T) {
	v := named(nil, 1, 5)
	v.Links[0].HiddenHops = 2
	given, lastCable := []Window{{ID: "m", From: 10, Until: 20, Link: []netip.Addr{at(1), at(5)}}}, []Window{{ID: "m", From: 10, Until: 20, Link: []netip.Addr{at(4), at(5)}}}
	if got := []string{Covering(given, &v, ""), Covering(lastCable, &v, ""), Covering(Earlier(given), &v, "")}; !slices.Equal(got, []string{"m", "", ""}) {
		t.Errorf("it is held by %q", got)
	}
}
