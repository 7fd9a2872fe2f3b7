package server

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/evidence"
)

func TestOnlyLoopbackStartsWithoutASecret(t *testing.T) {
	for _, config := range []ledger.Config{
		{Listen: ":0"},
		{Listen: "0.0.0.0:0"},
		{Listen: "127.0.0.1:0", Advertise: "192.0.2.1:7000"},
		{Listen: "127.0.0.1:7000", Peers: []string{"127.0.0.1:7000", "node2.example:7000"}},
	} {
		if err := (&Config{Ledger: config}).complete(); err == nil || !strings.Contains(err.Error(), "--secret-file") {
			t.Errorf("%+v: %v", config, err)
		}
	}
}

func TestEveryEndpointChecksItsCaller(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 3, Config{Credential: secret})
	issue := func(role auth.Role) *auth.Credential { return must(secret.Issue(role, "ams")) }
	revoked := issue(auth.Admin)
	c.do(client.Request{Method: http.MethodPut, Path: api.PathRevocations + "/" + revoked.ID}, nil)
	c[:1].settle()
	stranger := must(must(auth.Parse(bytes.Repeat([]byte{2}, 32))).Issue(auth.Admin, "ams"))

	transport := &http.Transport{TLSClientConfig: issue(auth.Reader).ClientTLS()}
	defer transport.CloseIdleConnections()
	statusOf := func(endpoint string, as *auth.Credential) int {
		method, path, _ := strings.Cut(endpoint, " ")
		request := must(http.NewRequest(method, "https://"+c[0].addr+path, nil))
		as.Authorize(request.Header)
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		return response.StatusCode
	}
	for needs, endpoints := range map[auth.Role][]string{
		auth.Reader: {
			"GET /v1/verdicts", "GET /v1/verdicts/v-1", "GET /v1/history", "GET /v1/watch", "GET /v1/status", "GET /v1/agents",
			"GET /v1/settings/targets", "GET /v1/replica", "POST /v1/settle", "GET /metrics", "GET /v1/unknown",
		},
		auth.Agent: {"POST /v1/batches", "GET /v1/plan?agent=ams&incarnation=1"},
		auth.Admin: {
			"GET /debug/pprof/heap", "GET /debug/trip", "POST /v1/imports", "PUT /v1/settings/targets", "GET /v1/revocations", "PUT /v1/revocations/x", "DELETE /v1/sites/x",
			"POST /v1/nodes", "DELETE /v1/nodes/x", "GET /v1/audit", "POST /v1/recover", "POST /v1/drain",
		},
		auth.Node: {"POST " + ledger.PathPrefix + "stream"},
	} {
		for _, endpoint := range endpoints {
			for _, as := range []*auth.Credential{nil, stranger, revoked} {
				if got := statusOf(endpoint, as); got != http.StatusUnauthorized {
					t.Errorf("%s as %v: %d", endpoint, as, got)
				}
			}
			for _, role := range []auth.Role{auth.Reader, auth.Agent, auth.Admin} {
				allowed := role == needs || role == auth.Admin && needs != auth.Node
				if got := statusOf(endpoint, issue(role)); got == http.StatusUnauthorized || (got == http.StatusForbidden) == allowed {
					t.Errorf("%s as %s: %d", endpoint, role, got)
				}
			}
		}
	}

	agent := must(client.New(c.addrs(), issue(auth.Agent)))
	defer agent.Close()
	for _, request := range []client.Request{post(testBatch("fra", 1, 0)), get(api.PathPlan + "?agent=fra&incarnation=1")} {
		eventually(t, "an agent to be refused another's name", func() bool {
			return codeOf(agent.Call(context.Background(), request, nil)) == api.Denied
		})
	}
	eventually(t, "an agent's own batch", func() bool { return agent.Call(context.Background(), post(testBatch("ams", 1, 0)), nil) == nil })
	if got := c.settle().ResultsCounted; got != 10 {
		t.Errorf("counted %d results", got)
	}
}

func zipped(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write(data))
	w.Close()
	return out.Bytes()
}

func TestBadRequestsCountNothing(t *testing.T) {
	c := startCluster(t, 1, Config{})
	good := post(testBatch("ams", 1, 0)).Body
	badLastRecord := testBatch("ams", 2, 0)
	badLastRecord.Probes = append(badLastRecord.Probes, evidence.Probes{Time: badLastRecord.Probes[0].Time})
	for name, bad := range map[string]struct {
		path, header string
		body         []byte
		want         api.Code
	}{
		"empty":           {api.PathBatches, "", nil, api.Invalid},
		"cut short":       {api.PathBatches, "", good[:len(good)-3], api.Invalid},
		"bad last record": {api.PathBatches, "", post(badLastRecord).Body, api.Invalid},
		"bad clock":       {api.PathBatches, api.HeaderClock + ": noon", good, api.Invalid},
		"live import":     {api.PathImports, "", (&api.Chunk{IDs: []api.RecordID{{1}}, Batch: good}).Append(nil), api.Invalid},
		"not a chunk":     {api.PathImports, "", good, api.Invalid},
		"gzip bomb":       {api.PathBatches, "Content-Encoding: gzip", zipped(make([]byte, 2*api.MaxBatchBytes)), api.TooLarge},
		"not gzip":        {api.PathBatches, "Content-Encoding: gzip", good, api.Invalid},
		"deep JSON":       {api.PathNodes, "", bytes.Repeat([]byte("["), 15000), api.Invalid},
		"cross-site page": {api.PathBatches, "Sec-Fetch-Site: cross-site", good, api.Denied},
		"older such page": {api.PathBatches, "Origin: https://other.example", good, api.Denied},
	} {
		request := client.Request{Method: http.MethodPost, Path: bad.path, Body: bad.body, Header: func(h http.Header) {
			if key, value, ok := strings.Cut(bad.header, ": "); ok {
				h.Set(key, value)
			}
		}}
		if err := c.insist(request, nil); codeOf(err) != bad.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	for head, want := range map[string]int{
		"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: 999999999": http.StatusRequestEntityTooLarge,
		"GET /v1/status HTTP/1.1\r\nHost: rebound.example":                          http.StatusForbidden,
	} {
		if got := c[0].raw(head + "\r\n\r\n"); got != want {
			t.Errorf("%q: %d", head, got)
		}
	}
	// An agent sets an invalid batch aside for good, so a broken connection must not be called that.
	if got := c[0].raw("POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\nabc"); got == http.StatusBadRequest {
		t.Error("half a body was called invalid")
	}
	if got := c.settle(); got.ResultsAcknowledged != 0 {
		t.Errorf("%+v", got)
	}

	c.do(client.Request{Method: http.MethodPost, Path: api.PathBatches, Body: zipped(good), Header: func(h http.Header) {
		h.Set("Content-Encoding", "gzip")
	}}, nil)
	clone := testBatch("ams", 1, 0)
	clone.Probes[0].Sent++
	if err := c.insist(post(clone), nil); codeOf(err) != api.Conflict || c.settle().ResultsCounted != 10 {
		t.Errorf("a clone's batch: %v", err)
	}
}

// raw sends the text as it is, and returns the status of the answer.
func (m *member) raw(request string) int {
	conn := must(net.Dial("tcp", m.addr)).(*net.TCPConn)
	defer conn.Close()
	must(fmt.Fprint(conn, request))
	if !strings.HasSuffix(request, "\r\n\r\n") {
		_ = conn.CloseWrite()
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		m.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestNodesTellClientsOfARevokedNode(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 3, Config{})
	for _, m := range c {
		m.settings.Credential = must(secret.Issue(auth.Node, "localhost"))
	}
	c.start()
	gone := c[2].settings.Credential.ID
	c[:1].do(client.Request{Method: http.MethodPut, Path: api.PathRevocations + "/" + gone}, nil)
	c[1:2].settle()
	for id, want := range map[string]bool{gone: true, c[0].settings.Credential.ID: false} {
		var got api.Revocation
		if c[1:2].do(get(api.PathRevocations+"/"+id), &got); got.Revoked != want {
			t.Errorf("%s: %+v", id, got)
		}
	}
}
