package server

import (
	"net/http"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// through asks each question through each of the reads.
func through(wants map[string]string, reads ...string) map[string]string {
	all := map[string]string{}
	for question, want := range wants {
		for _, read := range reads {
			all[read+"?"+question] = want
		}
	}
	return all
}

func ofTraffic(wants map[string]string) map[string]string { return through(wants, "verdicts", "paths") }

func ofLinks(wants map[string]string) map[string]string {
	return through(wants, "verdicts", "paths", "links")
}

func TestFiltersThatNothingMeasuresTogetherAreUnknown(t *testing.T) {
	m := diamond(t)
	m.expect(ofTraffic(map[string]string{
		"site=lon&prefix=10.0.1.0/24": "unknown", "site=lon&prefix=10.0.5.0/24": "healthy", "site=lon&prefix=10.0.5.77": "healthy",
		"site=lon&prefix=10.0.4.0/23": "partial", "site=lon&far=100.64.2.1": "unknown", "site=ams&far=100.64.2.1": "healthy",
		"prefix=10.0.5.0/24&far=100.64.2.1": "unknown",
	}))
	m.expect(map[string]string{
		"verdicts?site=fra&asn=64501": "unknown", "verdicts?site=lon&asn=64501": "healthy", "verdicts?prefix=10.0.1.0/24&asn=64501": "unknown",
		"verdicts?site=lon&prefix=10.9.0.0/16": "stale", "verdicts?asn=64503": "healthy",
	})
}

func TestOneSitesRepliesDoNotVouchForAnothersWay(t *testing.T) {
	m := diamond(t)
	m.also = func() {
		// Nobody reaches the second, so it says nothing about fra.
		for site, dest := range map[string]string{"lon": "10.0.1.1", "fra": "10.0.6.1"} {
			b := testBatch(site+"-2", m.seq, 0)
			b.Hello.Site, b.Flows[0].Flow.Dst, b.Probes[0].RTTs = site, netip.MustParseAddr(dest), nil
			b.Flows[0].Flow.SrcPort = 9
			b.Traces = []evidence.Trace{{Time: b.Probes[0].Time.Add(-time.Second), Hops: []evidence.Hop{{TTL: 1, Addr: hopAt("0.9")}}}}
			m.do(post(b), nil)
		}
	}
	m.expect(ofTraffic(map[string]string{
		"site=lon&prefix=10.0.1.0/24": "unknown", "site=lon": "partial", "prefix=10.0.1.0/24": "partial",
		"site=ams&prefix=10.0.1.0/24": "healthy", "site=fra": "healthy",
	}))
}

func TestALinkIsOnlyAsFreshAsItsOwnWitnesses(t *testing.T) {
	m := diamond(t)
	m.ages["lon"] = 20 * time.Second
	m.expect(ofLinks(map[string]string{"near=100.64.0.5&far=100.64.8.1": "unknown", "far=100.64.8.1": "unknown", "far=100.64.7.3": "healthy"}))
	m.expect(through(map[string]string{"asn=64501": "unknown", "asn=64500": "partial"}, "verdicts", "links"))
	m.expect(map[string]string{"links?prefix=100.64.8.0/31": "unknown", "links?prefix=100.64.7.2/31": "healthy"})
}

func TestLossThatNoVerdictExplainsShowsInEveryRead(t *testing.T) {
	m := diamond(t)
	m.losing["lon"] = true
	m.expect(ofTraffic(map[string]string{"site=lon": "lossy", "prefix=10.0.5.0/24": "lossy"}))
	m.expect(ofLinks(map[string]string{"far=100.64.8.1": "lossy"}))
	host := verdict.Verdict{ID: "v-1", State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeDestination, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.0.5.0/24")}}}
	m.expect(map[string]string{"verdicts?far=100.64.8.1": "healthy", "links?far=100.64.8.1": "healthy", "paths?far=100.64.8.1": "faulty"}, host)
}

func TestABlindAgentVouchesForNoLinkThoughADeadOneSharesItsSite(t *testing.T) {
	m := diamond(t)
	m.also = func() {
		for name, site := range map[string]string{"10": "lon", "11": "osl"} {
			b := traced(testBatch(name, m.seq, 0), "100.64."+name+".1", "100.64."+name+".5")
			b.Hello.Site, b.Impaired, b.Flows[0].Flow.Src = site, 1, netip.MustParseAddr("198.18.0."+name)
			m.do(post(b), nil)
		}
		m.do(post(testBatch("osl", m.seq, 20*time.Second)), nil)
	}
	m.expect(ofLinks(map[string]string{"far=100.64.10.5": "unknown", "far=100.64.11.5": "stale", "far=100.64.8.1": "healthy"}))
	m.expect(ofTraffic(map[string]string{"site=osl": "stale"}))
}

func TestAnImportMakesNoSiteHealthyBesideAFleet(t *testing.T) {
	m := diamond(t)
	m.also = func() {
		b := traced(testBatch("office", 0, 0), "100.64.20.1")
		b.ID, b.Hello, b.Recorded, b.Flows[0].Agent, b.Flows[0].Site = evidence.BatchID{}, nil, true, "laptop", "office"
		chunk := api.Chunk{Batch: evidence.Append(nil, b), IDs: []api.RecordID{{1, byte(m.seq)}, {2, byte(m.seq)}}}
		m.do(client.Request{Method: http.MethodPost, Path: api.PathImports, Body: chunk.Append(nil)}, nil)
	}
	m.expect(ofTraffic(map[string]string{"site=office": "unknown", "site=ams": "healthy"}))
}

func TestAFaultOnAWayBackClearsNoLinkAndNoFilterHidesIt(t *testing.T) {
	m := diamond(t)
	hurt := []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24"), netip.MustParsePrefix("10.0.2.0/24")}
	v := verdict.Verdict{
		ID: "v-1", State: verdict.Named, Since: clock.Now(), Evidence: &verdict.Evidence{Sites: []string{"ams"}, Prefixes: hurt},
		Place: verdict.Place{Scope: verdict.ScopeReturnPath, Sites: []string{"ams"}, Prefixes: hurt},
	}
	m.expect(map[string]string{
		"verdicts?prefix=10.0.3.0/24": "at_risk", "verdicts?prefix=10.0.3.0/24&asn=64503": "at_risk", "verdicts?prefix=10.0.1.0/24&asn=64500": "at_risk",
		"verdicts?asn=64503": "at_risk", "links?asn=64500": "at_risk", "links?far=100.64.2.1": "at_risk", "links?asn=64501": "healthy",
	}, v)
}

func TestASubnetShowsAFaultOnAnyAddressOfItsRouter(t *testing.T) {
	m, v := diamond(t), lossy()
	v.Place = verdict.Place{Scope: verdict.ScopeRouter, Routers: []netip.Addr{hopAt("4.1")}}
	m.expect(map[string]string{"links?prefix=100.64.4.2/31": "faulty", "links?prefix=100.64.8.0/31": "healthy"}, v)
}

func TestACloseIsNoAllClearUntilTheSolverHasHeardOfIt(t *testing.T) {
	m, v := diamond(t), lossy()
	v.Close(verdict.ClosedByHand, verdict.Closing{At: clock.Now()})
	view := m.view(v)
	for lead, want := range map[time.Duration]api.Health{0: api.Unknown, -time.Microsecond: api.Unknown, -time.Second: api.Healthy} {
		v.Closed.At = view.Time.Add(lead)
		for _, q := range []api.Query{{}, {Far: hopAt("2.1")}} {
			if got, err := view.Filtered(t.Context(), q); err != nil || got.Health != want {
				t.Errorf("closed %v after the watermark, %+v is %s: %v", lead, q, got.Health, err)
			}
		}
	}
}
