package server

import (
	"net/http"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// A router answers from 100.64.6.1, 100.64.7.1 and 100.64.8.8, which is its end of the link to 100.64.8.9.
func TestAFaultShowsUnderEveryAddressOfItsRouter(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(client.Request{Method: http.MethodPut, Path: api.PathSettings + string(api.Aliases), Body: []byte("100.64.6.1 100.64.7.1\n")}, nil)
	c.do(post(traced(testBatch("ams", 1, 0), "100.64.0.1", "100.64.6.1", "100.64.8.9")), nil)
	c.do(post(traced(testBatch("fra", 1, 0), "100.64.1.1", "100.64.7.1", "100.64.8.9")), nil)
	c.do(post(traced(testBatch("lon", 1, 0), "100.64.2.1", "100.64.8.8", "100.64.9.1")), nil)
	c.settle()
	addr := netip.MustParseAddr
	link := verdict.Verdict{ID: "v-1", State: verdict.Named, Place: verdict.Place{Links: []verdict.Link{{Near: addr("100.64.6.1"), Far: addr("100.64.8.9")}}}}
	router := verdict.Verdict{ID: "v-2", State: verdict.Named, Place: verdict.Place{Routers: []netip.Addr{addr("100.64.6.1")}}}
	view := func(v verdict.Verdict) *View {
		view := must(c[0].Read(t.Context()))
		view.Verdicts = []verdict.Verdict{v}
		return view
	}
	type linkFilter struct{ near, far netip.Addr }
	count := func(v verdict.Verdict, f linkFilter) int {
		found, err := view(v).Filtered(t.Context(), api.Query{Near: f.near, Far: f.far})
		if err != nil {
			return -1
		}
		return len(found.Verdicts)
	}
	eventually(t, "the link to show under another way in", func() bool { return count(link, linkFilter{addr("100.64.7.1"), addr("100.64.8.9")}) == 1 })
	for _, read := range []struct {
		of   verdict.Verdict
		by   linkFilter
		want int
	}{
		{link, linkFilter{near: addr("100.64.7.1")}, 1},
		{link, linkFilter{addr("100.64.8.8"), addr("100.64.8.9")}, 1},
		{link, linkFilter{addr("100.64.1.1"), addr("100.64.7.1")}, 0},
		{link, linkFilter{addr("100.64.8.9"), addr("100.64.6.1")}, 1},
		{link, linkFilter{addr("100.64.8.9"), addr("100.64.7.1")}, 1},
		{link, linkFilter{addr("100.64.8.9"), addr("100.64.8.8")}, 1},
		{link, linkFilter{far: addr("100.64.8.8")}, 1},
		{link, linkFilter{far: addr("100.64.6.1")}, 0},
		{router, linkFilter{addr("100.64.1.1"), addr("100.64.7.1")}, 1},
		{router, linkFilter{addr("100.64.2.1"), addr("100.64.8.8")}, 0},
	} {
		eventually(t, "a turn to look", func() bool { return count(read.of, read.by) >= 0 })
		if got := count(read.of, read.by); got != read.want {
			t.Errorf("%s by %v: %d verdicts", read.of.ID, read.by, got)
		}
	}
	for looked, want := range map[string]int{"100.64.8.8": 1, "100.64.9.1": 0} {
		var paths api.Paths
		eventually(t, "a turn to look", func() bool {
			var err error
			paths, err = view(link).Paths(t.Context(), api.Query{Addr: addr(looked), Limit: 5})
			return err == nil
		})
		if len(paths.Incidents) != want {
			t.Errorf("%s has the incidents %+v", looked, paths.Incidents)
		}
	}
}

func TestWhatNoProbeReachesIsNotWatched(t *testing.T) {
	c := startCluster(t, 1, Config{})
	b := traced(testBatch("ams", 1, 0), "100.64.0.1", "100.64.1.1")
	now, old := b.Probes[0], b.Probes[0]
	old.Time = now.Time.Add(-75 * time.Second)
	lost := evidence.Probes{Time: now.Time, Sent: 10}
	// The first flow is well. The second is no longer probed, and the third's probes die on the way.
	for i, probes := range [][]evidence.Probes{{old}, {old, lost}} {
		ref, flow := evidence.Ref(i+1), b.Flows[0].Flow
		flow.Dst = netip.AddrFrom4([4]byte{198, 18, byte(20 + i), 1})
		b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: flow})
		b.Traces = append(b.Traces, evidence.Trace{Flow: ref, Time: old.Time.Add(-time.Second), Reached: true, Hops: []evidence.Hop{
			b.Traces[0].Hops[0], {TTL: 2, Addr: netip.AddrFrom4([4]byte{100, 64, byte(2 + i), 1})}, {TTL: 3, Addr: flow.Dst},
		}})
		for _, p := range probes {
			p.Flow = ref
			b.Probes = append(b.Probes, p)
		}
	}
	c.do(post(b), nil)
	c.settle()
	for query, want := range map[string]api.Code{
		"paths?near=100.64.0.1&far=100.64.1.1":    "",
		"verdicts?far=::ffff:100.64.1.1":          "",
		"paths?addr=100.64.0.1":                   "",
		"paths?addr=198.18.9.1":                   "",
		"paths?site=ams":                          "",
		"paths?near=100.64.0.1&far=100.64.2.1":    api.Stale,
		"paths?addr=100.64.2.1":                   api.Stale,
		"paths?addr=198.18.20.1":                  api.Stale,
		"paths?prefix=198.18.20.0/24":             api.Stale,
		"paths?prefix=198.18.21.0/24":             "",
		"paths?addr=100.64.3.1":                   api.Stale,
		"verdicts?near=100.64.0.1&far=100.64.3.1": api.Stale,
		"history?far=100.64.3.1":                  api.Stale,
	} {
		if err := c.insist(get("/v1/"+query), nil); codeOf(err) != want {
			t.Errorf("%s: %v", query, err)
		}
	}
}
