package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestAgentsHaveVersionsAndStayRetiredUntilTheyReport(t *testing.T) {
	c := startCluster(t, 1, Config{})
	send := func(b *evidence.Batch, version string) (ack api.Ack) {
		request := post(b)
		stamp := request.Header
		request.Header = func(h http.Header) {
			stamp(h)
			h.Set(api.HeaderVersion, version)
		}
		c.do(request, &ack)
		return ack
	}
	want := func(listed string) {
		t.Helper()
		var agents []api.Agent
		var got []string
		c.do(get(api.PathAgents), &agents)
		for _, a := range agents {
			got = append(got, a.Name+"="+a.Version)
		}
		if strings.Join(got, " ") != listed || c.settle().Agents != len(got) {
			t.Errorf("the agents are %q, and the status counts %d", got, c.settle().Agents)
		}
	}
	retire := func(name string) api.Code {
		return codeOf(c.insist(client.Request{Method: http.MethodDelete, Path: api.PathAgents + "/" + name}, nil))
	}
	last := testBatch("gone", 1, time.Minute)
	send(last, "1.0")
	send(testBatch(evidence.Vantage("gone", "east"), 1, time.Minute), "1.0")
	send(testBatch("here", 1, 0), "1.0")
	var seq uint64 = 1
	eventually(t, "the metrics to have each agent", func() bool {
		seq++
		send(testBatch("here", seq, 0), "1.1")
		var text []byte
		c.do(get("/metrics"), &text)
		return strings.Contains(string(text), `hopscope_agent_info{agent="here",site="here",state="reporting",version="1.1"} 1`) &&
			strings.Contains(string(text), `hopscope_agents{state="silent",version="1.0"} 1`)
	})
	if running, silent, again := retire("here"), retire("gone"), retire("gone"); running != api.Conflict || silent != "" || again != api.NotFound {
		t.Errorf("retiring gives %q, %q and %q", running, silent, again)
	}
	must(0, c[0].Checkpoint(t.Context()))
	c[0].stop()
	c[0].start()
	if !send(last, "1.0").Duplicate {
		t.Error("a retired agent's batch counted twice")
	}
	want("here=1.1")
	send(testBatch("gone", 2, 0), "<no version>")
	want("gone= here=1.1")
}

func TestSalvageKeepsAnAgentRetiredUnlessItHasReportedSince(t *testing.T) {
	own, stray := twoHistories(t)
	for _, name := range []string{"gone", "back"} {
		stray.do(post(testBatch(name, 1, 2*time.Minute)), nil)
		stray.do(post(testBatch(evidence.Vantage(name, "east"), 1, 2*time.Minute)), nil)
		stray.settle()
		stray.do(client.Request{Method: http.MethodDelete, Path: api.PathAgents + "/" + name}, nil)
	}
	own.do(post(testBatch("back", 2, time.Minute)), nil)
	own[0].takeStray(stray[0])
	own.settle()
	var agents []api.Agent
	if own.do(get(api.PathAgents), &agents); len(agents) != 1 || agents[0].Name != "back" {
		t.Errorf("the agents are %+v", agents)
	}
}
