package maintenance

import (
	"net/netip"
	"testing"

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
