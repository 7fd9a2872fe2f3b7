package server

import (
	"bufio"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// mesh is a cluster whose sites send one flow down each of some paths.
type mesh struct {
	cluster
	seq uint64
	// paths has each site's, as the last two bytes of each hop. The last hop is the destination, and a * does not answer.
	paths map[string][]string
	// ages and losing say which sites' evidence is old, and which lose all but one probe.
	ages   map[string]time.Duration
	losing map[string]bool
	// also sends whatever else goes with each report.
	also func()
}

func hopAt(text string) netip.Addr { return netip.MustParseAddr("100.64." + text) }

// diamond has two ECMP members from router 1 to router 4. The only flow to 10.0.2.0/24 takes the second,
// and so does the only one to 10.0.3.0/24, which lies behind another last router. Site lon goes round it all.
func diamond(t *testing.T) *mesh {
	m := &mesh{cluster: startCluster(t, 1, Config{}), ages: map[string]time.Duration{}, losing: map[string]bool{}, paths: map[string][]string{
		"ams": {"0.1 1.1 2.1 4.1 5.1 1", "0.1 1.1 3.1 4.3 5.1 2", "0.1 1.1 3.1 4.3 6.1 3", "0.1 7.1 4"},
		"fra": {"0.3 7.3 4"},
		"lon": {"0.5 8.1 5"},
	}}
	m.do(client.Request{Method: http.MethodPut, Path: api.PathSettings + string(api.Aliases), Body: []byte("100.64.4.1 100.64.4.3\n")}, nil)
	m.do(client.Request{Method: http.MethodPut, Path: api.PathSettings + string(api.Networks), Body: []byte("100.64.0.0/21 64500\n100.64.8.0/21 64501\n10.0.3.0/24 64503\n")}, nil)
	m.do(client.Request{Method: http.MethodPut, Path: api.PathSettings + string(api.Targets), Body: []byte("10.0.1.0/24\n10.0.2.0/24\n10.0.3.0/24\n10.0.4.0/24\n10.0.5.0/24\n10.0.6.0/24\n")}, nil)
	return m
}

func (m *mesh) report() {
	m.seq++
	for i, site := range []string{"ams", "fra", "lon"} {
		b, at := testBatch(site, m.seq, 0), clock.Now().Add(-m.ages[site])
		probes := b.Probes[0]
		if b.Flows, b.Probes = nil, nil; m.losing[site] {
			probes.RTTs = probes.RTTs[:1]
		}
		for ref, path := range m.paths[site] {
			hops := strings.Fields(path)
			flow := evidence.Flow{Src: netip.AddrFrom4([4]byte{198, 18, byte(i), 1}), Dst: netip.MustParseAddr("10.0." + hops[len(hops)-1] + ".1"), Proto: evidence.UDP}
			trace := evidence.Trace{Flow: evidence.Ref(ref), Time: at.Add(-time.Second), Reached: true}
			for ttl, hop := range hops[:len(hops)-1] {
				if hop != "*" {
					trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(ttl + 1), Addr: hopAt(hop)})
				}
			}
			trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(len(hops)), Addr: flow.Dst})
			probes.Flow, probes.Time = trace.Flow, at
			b.Flows, b.Traces, b.Probes = append(b.Flows, evidence.FlowDef{Ref: trace.Flow, Flow: flow}), append(b.Traces, trace), append(b.Probes, probes)
		}
		m.do(post(b), nil)
	}
	if m.also != nil {
		m.also()
	}
	m.settle()
}

// view is the present one with other verdicts, which the leader has surveyed.
func (m *mesh) view(verdicts ...verdict.Verdict) *View {
	m.report()
	node := m.cluster[0]
	view := must(node.Read(node.t.Context()))
	for i := range verdicts {
		node.survey(node.t.Context(), &view.Solved, []*verdict.Verdict{&verdicts[i]}, view.Affected, nil)
	}
	node.inspect(func(s *state.State) { view.Affected = s.AffectedRecords() })
	view.Verdicts = verdicts
	return view
}

// expect waits until each of the reads gives its health, or is refused with its code. Look-ups are some seconds old, and aliases take a moment.
func (m *mesh) expect(wants map[string]string, verdicts ...verdict.Verdict) {
	t := m.cluster[0].t
	t.Helper()
	var wrong []string
	eventually(t, "the reads to agree", func() bool {
		view := m.view(verdicts...)
		wrong = nil
		for read, want := range wants {
			kind, text, _ := strings.Cut(read, "?")
			q := must(parseFilter(must(http.NewRequest(http.MethodGet, "/?"+text, nil)), "near", "far", "addr", "site", "prefix", "asn"))
			var got api.Health
			var err error
			switch kind {
			case "paths":
				paths, refusal := view.Paths(t.Context(), q)
				got, err = paths.Health, refusal
			case "links":
				links, refusal := view.Links(t.Context(), q)
				got, err = links.Health, refusal
			default:
				answer, refusal := view.Filtered(t.Context(), q)
				if got, err = answer.Health, refusal; err == nil && (len(answer.Verdicts) > 0) != (got == api.Faulty || got == api.Unconfirmed) {
					got = "at odds with its verdicts"
				}
			}
			if err != nil {
				got = api.Health(codeOf(err))
			}
			if string(got) != want {
				wrong = append(wrong, fmt.Sprint(read, " is ", got, ", not ", want))
			}
		}
		return wrong == nil
	})
	if wrong != nil {
		t.Error(strings.Join(wrong, "\n"))
	}
}

func lossy() verdict.Verdict {
	return verdict.Verdict{
		ID: "v-1", State: verdict.Named, ASNs: []uint32{64500}, Since: clock.Now(), Evidence: &verdict.Evidence{Sites: []string{"ams"}},
		Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: hopAt("1.1"), Far: hopAt("2.1")}}},
	}
}

func TestAFaultOnOneBranchShowsWhereverItsTrafficMayGo(t *testing.T) {
	m := diamond(t)
	m.expect(map[string]string{
		"paths?prefix=10.0.1.0/24": "faulty", "paths?prefix=10.0.2.0/24": "faulty", "paths?addr=10.0.3.7": "faulty", "paths?prefix=10.0.4.0/24": "healthy",
		"paths?site=ams": "faulty", "paths?site=lon": "healthy", "paths?addr=198.18.0.1": "faulty", "paths?addr=198.18.2.1": "healthy",
		"paths?near=100.64.2.1&far=100.64.1.1": "faulty", "paths?near=100.64.2.1&far=100.64.2.0": "faulty", "paths?near=100.64.1.1&far=100.64.3.1": "healthy",
		"links?near=100.64.2.1&far=100.64.1.1": "faulty", "links?asn=64501": "healthy", "links?prefix=100.64.2.0/31": "faulty",
		"verdicts?": "faulty", "verdicts?prefix=10.0.3.0/24": "faulty", "verdicts?prefix=10.0.4.0/24": "healthy", "verdicts?prefix=10.9.0.0/16": "stale",
		"verdicts?site=ams": "faulty", "verdicts?site=lon": "healthy", "verdicts?site=x": "invalid", "verdicts?site=ams&prefix=10.0.4.0/24": "healthy",
		"verdicts?asn=64500": "faulty", "verdicts?asn=64503": "faulty", "verdicts?asn=64501": "healthy", "verdicts?asn=1": "stale",
	}, lossy())

	view := m.view(lossy())
	page, err := view.AffectedBy(t.Context(), &view.Verdicts[0], api.Query{Offset: 1, Limit: 1})
	if want := (affected.Row{Site: "ams", Prefix: netip.MustParsePrefix("10.0.2.0/24")}); err != nil || len(page.Rows) != 1 || page.Rows[0].Row != want ||
		page.Total != 3 || page.Next != 2 || !page.Whole {
		t.Errorf("got %+v", page)
	}
	// Until a verdict has been surveyed, any prefix may cross it.
	view.Affected = nil
	if answer, err := view.Filtered(t.Context(), api.Query{Site: "lon"}); err != nil || answer.Health != api.AtRisk {
		t.Errorf("%+v, %v", answer, err)
	}
}

func TestADrainedLinkIsNeitherHealthyNorRefused(t *testing.T) {
	m, v := diamond(t), lossy()
	m.expect(map[string]string{"paths?prefix=10.0.3.0/24": "faulty"}, v)
	m.paths["ams"][0], m.ages["lon"] = "0.1 1.1 3.1 4.3 5.1 1", 90*time.Second
	v.LastNamed, v.Candidates = &verdict.LastNamed{Place: v.Place}, []verdict.Place{v.Place}
	v.State, v.Place, v.Unconfirmed = verdict.Undetermined, verdict.Place{}, true
	v.Explain(verdict.Drained)
	wants := map[string]string{"paths?prefix=10.0.4.0/24": "healthy"}
	for _, read := range []string{
		"verdicts?", "verdicts?near=100.64.1.1", "verdicts?far=100.64.2.1", "verdicts?near=100.64.1.1&far=100.64.2.1", "verdicts?prefix=10.0.1.0/24", "verdicts?asn=64500",
		"links?near=100.64.1.1&far=100.64.2.1", "links?addr=100.64.2.1", "paths?near=100.64.1.1&far=100.64.2.1", "paths?addr=100.64.2.1", "paths?prefix=10.0.1.0/24",
	} {
		wants[read] = "unconfirmed"
	}
	m.expect(wants, v)
}

func TestNothingIsHealthyWhileAPartOfItHasNoFreshEvidence(t *testing.T) {
	m := diamond(t)
	m.ages["fra"], m.losing["lon"] = 20*time.Second, true
	m.expect(map[string]string{
		"verdicts?": "partial", "verdicts?site=fra": "unknown", "verdicts?site=ams": "healthy",
		"paths?site=fra": "unknown", "paths?prefix=10.0.4.0/24": "partial", "paths?prefix=10.0.2.0/23": "healthy", "paths?addr=100.64.0.1": "healthy",
		"paths?prefix=10.0.6.0/24": "unknown", "paths?site=lon": "lossy",
	})
	var agents []api.Agent
	eventually(t, "the agents' states", func() bool {
		m.report()
		m.do(get(api.PathAgents), &agents)
		return agents[0].State == api.AgentReporting && agents[1].State == api.AgentSilent && agents[2].State == api.AgentLossy
	})
	m.ages["fra"], m.losing["lon"], m.paths["lon"] = 0, false, []string{"0.5 8.1 9"}
	m.expect(map[string]string{"verdicts?prefix=10.0.0.0/21": "partial", "verdicts?prefix=10.0.0.0/22": "healthy"})
}

func TestASitePicksAmongGatewaysWithOneAddress(t *testing.T) {
	c, sites := startCluster(t, 1, Config{}), []string{"ams"}
	// The two must be in one shard, whose map then has the address twice.
	for i := 0; len(sites) < 2; i++ {
		if name := fmt.Sprint("site", i); shard.Of(name) == shard.Of("ams") {
			sites = append(sites, name)
		}
	}
	for i, site := range sites {
		b := traced(testBatch(site, 1, 0), "192.168.1.1", fmt.Sprint("100.64.0.", i))
		b.Flows[0].Flow.SrcPort = uint16(i)
		c.do(post(b), nil)
	}
	c.settle()
	for query, want := range map[string][]string{"": sites, "&site=ams": sites[:1], "&site=" + sites[1]: sites[1:]} {
		var paths api.Paths
		if c.do(get(api.PathPaths+"?addr=192.168.1.1"+query), &paths); !slices.Equal(paths.Sites, want) {
			t.Errorf("%q gives %q", query, paths.Sites)
		}
	}
}

func TestAnUnknownParameterIsRefusedByEveryRead(t *testing.T) {
	c := startCluster(t, 1, Config{})
	for _, path := range []string{"verdicts", "verdicts/v-1", "verdicts/v-1/affected", "history", "watch", "status", "agents", "paths", "links", "limits", "coverage"} {
		for _, query := range []string{"sight=ams", "a;b", "site=a&site=b"} {
			if err := c.insist(get("/v1/"+path+"?"+query), nil); codeOf(err) != api.Invalid {
				t.Errorf("%s?%s: %v", path, query, err)
			}
		}
	}
}

func TestHistoryFindsAnIncidentByAllThatItHurt(t *testing.T) {
	m, v := diamond(t), lossy()
	m.expect(map[string]string{"paths?prefix=10.0.3.0/24": "faulty"}, v)
	view := m.view(v)
	// It is long over, so its evidence is gone.
	v.State, v.Evidence, v.Watermark = verdict.Cleared, nil, view.Time
	view.Verdicts, view.Changes = nil, []verdict.Verdict{v}
	for query, want := range map[string]int{
		"prefix=10.0.3.9": 1, "prefix=10.0.4.0/24": 0, "site=ams": 1, "site=lon": 0, "asn=64500": 1, "asn=64503": 1, "asn=1": 0, "site=lon&asn=64500": 0,
	} {
		history := must(m.cluster[0].getHistory(must(http.NewRequest(http.MethodGet, "/?"+query, nil)), view)).(api.History)
		if len(history.Changes) != want || history.MayCross != nil {
			t.Errorf("%s: %+v", query, history)
		}
	}
}

func TestNewPlacesAreSurveyedFirstAndWideOnesSeldom(t *testing.T) {
	now, old, fresh, over := time.Now(), lossy(), lossy(), lossy()
	fresh.ID, over.ID, over.State = "v-2", "v-3", verdict.Cleared
	record := affected.Updates(nil, &old, new(affected.Set), 0)[0].Apply(nil)
	records := map[string]*affected.Record{old.ID: record, over.ID: record}
	for _, c := range []struct {
		verdicts []verdict.Verdict
		prefixes int
		want     string
	}{{[]verdict.Verdict{old, fresh, over}, 0, "v-2"}, {[]verdict.Verdict{old, over}, 0, "v-1"}, {[]verdict.Verdict{old, over}, 400_000, ""}} {
		got := ""
		record.Prefixes = c.prefixes
		for _, v := range dueForSurvey(c.verdicts, records, map[string]surveyed{old.ID: {at: now.Add(-20 * time.Second)}}, now) {
			got += v.ID
		}
		if got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestAWatchGivesALineWhileItWaitsForAQuorum(t *testing.T) {
	c := startCluster(t, 3, Config{})
	_, followers := c.leader()
	response, err := http.Get("http://" + followers[0].addr + api.PathWatch)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	lines.Scan()
	for _, m := range c {
		if m != followers[0] {
			go m.stop()
		}
	}
	// The last line is the read that gave up, which takes over a second. So another must have come in that time.
	var seen []string
	for lines.Scan() {
		seen = append(seen, lines.Text())
	}
	if n := len(seen); n < 2 || !strings.Contains(seen[n-2], errSlowRead.Message) || !strings.Contains(seen[n-1], string(api.NoQuorum)) {
		t.Errorf("got %q", seen)
	}
}
