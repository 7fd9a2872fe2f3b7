package web

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"hopscope/internal/base/roomy"
	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/server"
)

const hostile = `<script>"&`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// site is one node with its pages, and a reader's credential.
type site struct {
	*testing.T
	addr           string
	secret, reader *auth.Credential
	seq            uint64
	// freshen, if set, renews the evidence for a page that is not yet as expected.
	freshen func()
}

func startSite(t *testing.T) *site {
	t.Parallel()
	secret := must(auth.Parse([]byte(strings.Repeat("secret", 8))))
	node := must(server.Open(server.Config{
		Ledger: ledger.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", FS: roomy.FS}, Credential: secret, Log: slog.New(slog.DiscardHandler),
	}))
	Mount(node)
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- node.Run(ctx) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	return &site{T: t, addr: node.Addr(), secret: secret, reader: must(secret.Issue(auth.Reader, "on-call"))}
}

func (s *site) get(path, password string) (status int, body string) {
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: s.reader.ClientTLS(), DisableKeepAlives: true}}
	request := must(http.NewRequest(http.MethodGet, "https://"+s.addr+path, nil))
	request.SetBasicAuth("anyone", password)
	response, err := browser.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// expect waits out the node's first election, and its first answer.
func (s *site) expect(path string, status int, texts ...string) (body string) {
	s.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		var got int
		got, body = s.get(path, s.reader.Token())
		missing := got != status
		for _, text := range texts {
			missing = missing || !strings.Contains(body, text)
		}
		if !missing {
			return body
		}
		if time.Now().After(deadline) {
			s.Fatalf("%s: got %d, want %d and %q:\n%s", path, got, status, texts, body[strings.Index(body, "<body")+1:])
		}
		if s.freshen != nil && path != "/readyz" {
			s.freshen()
		}
	}
}

// report sends one traced flow from a site, as measured so long ago.
func (s *site) report(name string, last byte, age time.Duration) {
	at, dst := clock.Now().Add(-age), netip.AddrFrom4([4]byte{198, 18, last, 1})
	s.seq++
	batch := &evidence.Batch{
		ID: evidence.BatchID{Agent: name, Incarnation: 1, Seq: s.seq}, Hello: &evidence.Hello{Site: name, Rate: 100},
		Flows: []evidence.FlowDef{{Flow: evidence.Flow{Src: netip.MustParseAddr("198.19.0.1"), Dst: dst, Proto: evidence.UDP}}},
		Traces: []evidence.Trace{{Time: at, Reached: true, Hops: []evidence.Hop{
			{TTL: 1, Addr: netip.MustParseAddr("100.64.0.1")}, {TTL: 2}, {TTL: 3, Addr: netip.AddrFrom4([4]byte{100, 64, last, 2})}, {TTL: 4, Addr: dst},
		}}},
		Probes: []evidence.Probes{{Time: at, Sent: 1, RTTs: []time.Duration{time.Millisecond}}},
	}
	cluster := must(client.New([]string{s.addr}, s.secret))
	defer cluster.Close()
	s.expect("/readyz", http.StatusOK)
	for _, request := range []client.Request{{Method: http.MethodPost, Path: api.PathBatches, Body: evidence.Append(nil, batch), Header: func(h http.Header) {
		// As an agent does, it says when it was sent: a node that has stalled cannot date it otherwise.
		now := clock.Now()
		api.Sender{Clock: now, NotBefore: now, Have: &plan.Versions{}}.SetHeaders(h)
	}}, {Method: http.MethodPost, Path: api.PathSettle}} {
		if err := cluster.Call(s.Context(), request, nil); err != nil {
			s.Fatal(err)
		}
	}
}

var (
	networkPages = []string{"/", "/incidents/v-1", "/lookup", "/lookup?q=ams", "/lookup?q=AS1", "/coverage"}
	networkReads = []string{"/incidents/v-1/report", api.PathPaths, api.PathLinks, api.PathLimits, api.PathCoverage}
)

func TestNoEvidenceIsARefusalEverywhere(t *testing.T) {
	s := startSite(t)
	for _, path := range networkPages {
		if body := s.expect(path, http.StatusServiceUnavailable, "state is unknown", "stale", `http-equiv="refresh"`); strings.Contains(body, "No open") {
			t.Errorf("%s looks calm", path)
		}
	}
	for _, path := range networkReads {
		s.expect(path, http.StatusServiceUnavailable, `"stale"`)
	}
	s.expect("/health", http.StatusOK, "state is unknown", s.addr)
	s.expect("/history", http.StatusOK, "state is unknown", "There have been no incidents")
}

func TestPagesNeedAReader(t *testing.T) {
	s := startSite(t)
	agent := must(s.secret.Issue(auth.Agent, "ams-1"))
	for _, path := range append(append([]string{"/health", "/history"}, networkPages...), networkReads...) {
		for password, want := range map[string]int{"": http.StatusUnauthorized, "wrong": http.StatusUnauthorized, agent.Token(): http.StatusForbidden} {
			if got, _ := s.get(path, password); got != want {
				t.Errorf("%s: got %d, want %d", path, got, want)
			}
		}
	}
}

func TestLookUpsAndSitesThatAreBehind(t *testing.T) {
	s := startSite(t)
	s.freshen = func() { s.report(hostile, 1, 0); s.report("ams", 2, 0) }
	s.freshen()
	s.expect("/", http.StatusOK, "No open faults")
	s.report("dark", 3, 90*time.Second)
	if body := s.expect("/", http.StatusOK, "Partly blind", "dark"); strings.Contains(body, "No open faults") {
		t.Error("a partly blind cluster says that all is clear")
	}
	for _, q := range []string{"198.18.1.0/24", "198.18.1.77", "100.64.1.2", "100.64.0.1+100.64.1.2", "%3Cscript%3E%22%26"} {
		if body := s.expect("/lookup?q="+q, http.StatusOK, "1 of 1 flows", "&lt;script&gt;", "node silent"); strings.Count(body, "<script") != strings.Count(body, script) {
			t.Errorf("%s: a site's name became markup", q)
		}
	}
	for _, path := range []string{"/lookup?q=dark", "/lookup?q=198.18.3.0/24", api.PathPaths + "?site=dark", api.PathLinks + "?far=100.64.3.2"} {
		s.expect(path, http.StatusServiceUnavailable, "only sites that are behind")
	}
	s.expect("/lookup?q=nowhere", http.StatusOK, "Not understood")
	s.expect("/lookup?q=10.9.9.9", http.StatusOK, "Not watched")
	for _, q := range []string{"AMS", "198.18.2.1:443", "100.64.2.3 100.64.2.2", "3.1% loss in the segment 100.64.0.1 → (silent hop) → 100.64.2.2"} {
		s.expect("/lookup?q="+url.QueryEscape(q), http.StatusOK, "1 of 1 flows", "Healthy. Lost in the last two minutes: 0 of")
	}
	for _, q := range []string{"100.64.2.2/31", "100.64.2.0/30", "100.64.2.3", "100.64.2.0/24"} {
		s.expect("/lookup?q="+q, http.StatusOK, "Links in", "→ 100.64.2.2")
	}
	s.expect("/metrics", http.StatusOK, `hopscope_path_loss_ratio{provider="unknown",site="ams"} 0`)
	s.expect("/coverage", http.StatusOK, "Blind spots")
	s.expect("/health", http.StatusOK, "&lt;script&gt;", "1 of 3")
	s.expect("/incidents/v-9", http.StatusNotFound, "there is no verdict")
	s.expect("/history?offset=-1", http.StatusBadRequest, "offset")
	s.expect(api.PathLinks+"?limit=2", http.StatusOK, `"total":3,"next_offset":2`)
	s.expect(api.PathPaths+"?prefx=10.0.0.0/8", http.StatusBadRequest, "prefx")
}

func TestNothingIsGreenOnceEvidenceHasStopped(t *testing.T) {
	s := startSite(t)
	s.report("ams", 2, 11*time.Second)
	for _, path := range []string{"/", "/lookup?q=ams", "/health"} {
		body := s.expect(path, http.StatusOK, "The evidence stopped", "unheard")
		if _, body, _ = strings.Cut(body, "<body"); strings.Contains(body, "headline cleared") || strings.Contains(body, "reporting") {
			t.Errorf("%s looks calm:\n%s", path, body)
		}
	}
}

func TestHistoryHasEachIncidentOnceAndCanBeSearched(t *testing.T) {
	now := clock.FromSeconds(1799150400)
	over := fault(1, now)
	over.State, over.Ended = verdict.Cleared, over.Since.Add(80*time.Second)
	changes := []verdict.Verdict{fault(1, now), fault(12, now), fault(3, now), over}
	gone := fault(12, now)
	gone.Evidence = &verdict.Evidence{Sites: []string{"Oslo"}, Prefixes: []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}}
	for search, want := range map[string]string{
		"oslo": "v-12 ", "203.0.113.9": "v-12 ",
		"": "v-1 v-3 v-12 ", "V-1": "v-1 ", "AS64501": "v-1 ", "carrier 6": "v-12 ", "100.64.3.2": "v-3 ", "100.64.12.0/30": "v-12 ",
		"100.64.1.1 -> 100.64.1.2": "v-1 ", "2027-01-05": "v-1 v-3 v-12 ", "AS9": "",
	} {
		got := ""
		for _, in := range pastIncidents(changes, []verdict.Verdict{gone}, changes[2:3], mentioning(search)) {
			got += in.ID + " "
		}
		if got != want {
			t.Errorf("%q found %q", search, got)
		}
	}
	body := render(t, &page{Template: "history", Data: history{listing: listing[*pastIncident]{Items: pastIncidents(changes, nil, changes[2:3], mentioning(""))}}}).Body.String()
	for _, text := range []string{">80 s", "still undetermined", "no longer followed"} {
		if !strings.Contains(body, text) {
			t.Errorf("the history lacks %q", text)
		}
	}
}

// fault is the i'th of a run of varied verdicts.
func fault(i int, now clock.Time) verdict.Verdict {
	link := verdict.Link{Near: netip.AddrFrom4([4]byte{100, 64, byte(i), 1}), Far: netip.AddrFrom4([4]byte{100, 64, byte(i), 2})}
	v := verdict.Verdict{
		ID: fmt.Sprint("v-", i), State: verdict.Named, Symptom: verdict.Loss, Loss: 0.03, Since: now.Add(-time.Duration(i) * 7 * time.Second),
		Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}},
		ASNs:  []uint32{uint32(64500 + i*i%23)}, Networks: []string{fmt.Sprint("Carrier ", i*i%23)},
		Evidence: &verdict.Evidence{
			Sites: []string{hostile}, PrefixCount: i * 13, Series: []verdict.Sample{{Time: now, Sent: 9, Lost: 1}},
			Flows:  []verdict.FlowEvidence{{Site: hostile, Crosses: true, Path: []netip.Addr{link.Near, link.Far}}},
			Rivals: []verdict.Rival{{What: hostile, Why: hostile}},
		},
	}
	switch i % 10 {
	case 3:
		v.State, v.Reason, v.Candidates, v.Place, v.ASNs, v.Networks = verdict.Undetermined, hostile, []verdict.Place{v.Place}, verdict.Place{}, nil, nil
	case 5:
		v.State = verdict.Cleared
	case 7:
		v.Symptom, v.Loss, v.AddedDelayMs = verdict.Delay, 0, 20
	case 9:
		v.Place, v.ASNs, v.Networks = verdict.Place{Scope: verdict.ScopeReturnPath, Sites: []string{hostile}}, nil, nil
	}
	return v
}

func render(t *testing.T, p *page) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	if err := p.write(w, http.StatusOK); err != nil {
		t.Fatal(err)
	}
	if !p.Live && strings.Contains(w.Body.String(), "<script") {
		t.Errorf("text became markup in %s", p.Template)
	}
	return w
}

func TestManyIncidentsLeadWithWhomToCall(t *testing.T) {
	p := &page{Now: clock.Now()}
	var verdicts []verdict.Verdict
	for i := range 200 {
		verdicts = append(verdicts, fault(i, p.Now))
	}
	p.listIncidents(verdicts, 240, nil)
	body := render(t, p).Body.String()
	if rows, cards := strings.Count(body, `class="id"`), strings.Count(body, `class="call"`); rows != 200 || cards != maxCalls {
		t.Errorf("%d rows and %d cards", rows, cards)
	}
	if calls := p.Data.(incidents).Calls; calls[0].ASN == 0 || calls[0].reach < calls[1].reach || !strings.Contains(body, "160 faults are named") {
		t.Errorf("the first call is %+v", calls[0])
	}
}

func TestOneWideFaultComesBeforeManyNarrowOnes(t *testing.T) {
	wide, narrow := fault(100, 0), fault(1, 0)
	if first := new(page).calls([]*verdict.Verdict{&narrow, &narrow, &wide})[0]; first.Worst != &wide {
		t.Errorf("the first call is %+v", first)
	}
}

func TestOnlyANamedIncidentSaysToCall(t *testing.T) {
	for i, heading := range map[int]string{
		1: "Call Carrier 1 (AS64501)", 3: "No culprit is named", 5: "This fault is over", 7: "Call Carrier 3 (AS64503)", 9: "Call the networks that carry the replies",
	} {
		data := &incident{Verdict: new(fault(i, clock.Now()))}
		data.illustrate(&api.Surroundings{})
		if body := render(t, &page{Template: "incident", Data: data}).Body.String(); !strings.Contains(body, "<h1>"+heading+"</h1>") {
			t.Errorf("verdict %d is not headed %q", i, heading)
		}
	}
}

func TestPolicyAllowsExactlyTheStyleAndScriptThatAreSent(t *testing.T) {
	w := render(t, &page{Template: "lookup", Live: true})
	for _, tag := range []string{"style", "script"} {
		sum := sha256.Sum256(regexp.MustCompile(`(?s)<` + tag + `.*?>(.*)</` + tag).FindSubmatch(w.Body.Bytes())[1])
		if got := w.Header().Get("Content-Security-Policy"); !strings.Contains(got, base64.StdEncoding.EncodeToString(sum[:])) {
			t.Errorf("%s would block the %s", got, tag)
		}
	}
}

func TestCoverageSaysThatItsListIsCut(t *testing.T) {
	data := coverage{Coverage: api.Coverage{Slow: 70, Unwatched: 3, BlindSpots: make([]api.MapLink, 50)}}
	data.BlindPager = newPagerBy(httptest.NewRequest(http.MethodGet, "/coverage", nil), "blind", api.Query{Limit: 50}, api.Page{Total: 73, Next: 50})
	if body := render(t, &page{Template: "coverage", Data: data}).Body.String(); !strings.Contains(body, "50 of 73") || !strings.Contains(body, "/coverage?blind=50") {
		t.Error(body)
	}
}
