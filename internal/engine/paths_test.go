package engine_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

func hop(branch, n int) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, byte(branch), byte(n)}) }

// diamond has two sites, each with 40 flows to 10.0.0.1 over four branches. The
// first 20 all take branch 1, which alone is in AS 7.
func diamond() *engine.Engine {
	e, now := engine.New(engine.Config{}), clock.FromSeconds(1.8e9)
	e.SetNetworks([]listfile.Network{{Prefix: netip.MustParsePrefix("100.64.1.0/24"), ASN: 7, Name: "Seven"}})
	dst := netip.MustParseAddr("10.0.0.1")
	for _, site := range []string{"ams", "fra"} {
		b := &evidence.Batch{ID: evidence.BatchID{Agent: site, Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: site, Rate: 100}}
		for i := range 40 {
			ref, branch := evidence.Ref(i), 1+max(i-20, 0)%4
			b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: evidence.Flow{Src: hop(9, 9), Dst: dst, SrcPort: uint16(i), Proto: evidence.UDP}})
			b.Traces = append(b.Traces, evidence.Trace{Flow: ref, Time: now, Reached: true, Hops: []evidence.Hop{
				{TTL: 1, Addr: hop(0, 1)}, {TTL: 2, Addr: hop(branch, 1)}, {TTL: 3, Addr: hop(5, branch)}, {TTL: 4, Addr: dst},
			}})
			b.Probes = append(b.Probes, evidence.Probes{Flow: ref, Time: now, Sent: 3, RTTs: []time.Duration{time.Millisecond, time.Millisecond}})
		}
		e.Add(b, 0)
	}
	e.Cut(now)
	return e
}

func TestPathsSelects(t *testing.T) {
	e := diamond()
	for _, test := range []struct {
		q    api.Query
		want int
	}{
		{api.Query{}, 80},
		{api.Query{Prefix: netip.MustParsePrefix("10.0.0.0/8"), Site: "fra"}, 40},
		{api.Query{Prefix: netip.MustParsePrefix("10.0.0.128/25")}, 80},
		{api.Query{Prefix: netip.MustParsePrefix("10.0.1.0/24")}, 0},
		{api.Query{Site: "lhr"}, 0},
		{api.Query{Addr: hop(2, 1)}, 10},
		{api.Query{Near: hop(0, 1), Far: hop(1, 1), Site: "ams"}, 25},
		{api.Query{Near: hop(2, 1), Far: hop(5, 1)}, 0},
		{api.Query{Near: hop(2, 1), Far: hop(8, 8)}, 0},
	} {
		if got := e.Paths(test.q).Total; got != test.want {
			t.Errorf("%+v: %d flows, want %d", test.q, got, test.want)
		}
	}
}

func TestFewFlowsShowEveryBranch(t *testing.T) {
	e := diamond()
	first := e.Paths(api.Query{Limit: 4})
	sample := first.Flows[0].FlowEvidence
	sample.Crosses = true
	around := e.Around([]verdict.FlowEvidence{sample, first.Flows[1].FlowEvidence})
	if s := around.Series; len(s) != 1 || s[0].Sent != 3 || s[0].Lost != 1 {
		t.Errorf("the one crossing flow has the series %+v", s)
	}
	for name, paths := range map[string]*api.Paths{"a page": first, "around": &around.Paths} {
		if len(paths.Flows) != 4 || len(paths.Links) != 8 || paths.Hops[hop(1, 1)].Network != "Seven" {
			t.Errorf("%s: got %+v", name, paths)
		}
	}
	if !slices.Equal(first.Sites, []string{"ams", "fra"}) || first.Next != 4 {
		t.Errorf("sites %q, next page at %d", first.Sites, first.Next)
	}
	if links, page := e.Survey().Find(api.Query{ASN: 7, Limit: 9}); page.Total != 2 || links[0].Flows != 50 {
		t.Errorf("AS 7 has %+v", links)
	}
}

func TestExposureReadsEveryFlow(t *testing.T) {
	prefix := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	x := diamond().Exposure(api.Query{Addr: netip.MustParseAddr("10.0.0.77"), Limit: 1}, []verdict.Place{
		{Links: []verdict.Link{{Near: hop(0, 1), Far: hop(4, 1)}, {Near: hop(4, 1), Far: hop(5, 4)}}},
		{Links: []verdict.Link{{Near: hop(8, 8), Far: hop(4, 1)}}},
		{Routers: []netip.Addr{hop(1, 1)}},
		{Prefixes: prefix, Sites: []string{"fra"}}, {Prefixes: prefix}, {Sites: []string{"lhr"}}, {},
	})
	if !slices.Equal(x.Flows, []int{10, 0, 50, 40, 80, 0, 0}) || x.Sent != 240 || x.Lost != 80 {
		t.Errorf("got %+v", x)
	}
}

func TestUplinksGoByTheFirstOtherNetwork(t *testing.T) {
	got := diamond().Uplinks()
	if u := got[0]; len(got) != 4 || u.Site != "ams" || u.ASN != 7 || u.Flows != 25 || int(100*u.Loss/u.Flows) != 33 || got[1].ASN != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAVerdictConcernsTheNetworksOfItsSuspectsAndItsPrefixes(t *testing.T) {
	atlas, own := diamond().Atlas, []netip.Prefix{netip.MustParsePrefix("100.64.1.128/25")}
	for i, c := range []struct {
		v    verdict.Verdict
		want bool
	}{
		{verdict.Verdict{Candidates: []verdict.Place{{Links: []verdict.Link{{Near: hop(0, 1), Far: hop(1, 1)}}}}}, true},
		{verdict.Verdict{Place: verdict.Place{Prefixes: own}}, true},
		{verdict.Verdict{Place: verdict.Place{Routers: []netip.Addr{hop(2, 1)}}, Evidence: &verdict.Evidence{Prefixes: own}}, true},
		{verdict.Verdict{Place: verdict.Place{Routers: []netip.Addr{hop(2, 1)}}}, false},
	} {
		if atlas.Concerns(&c.v, 7) != c.want {
			t.Errorf("verdict %d concerns AS 7: %v", i, !c.want)
		}
	}
}
