package server

import (
	"context"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func TestOnlyFreshEvidenceOpensReads(t *testing.T) {
	c := startCluster(t, 1, Config{})
	for seq, step := range []struct {
		age  time.Duration
		want api.Code
	}{{2 * time.Minute, api.Stale}, {-time.Hour, api.Stale}, {0, ""}} {
		c.do(post(traced(testBatch("ams", uint64(seq+1), step.age), "100.64.0.1")), nil)
		if status := c.settle(); status.ResultsCounted != uint64(12*seq+12) || status.Watermark == 0 {
			t.Errorf("%+v", status)
		}
		for _, path := range []string{api.PathVerdicts, api.PathHistory, api.PathVerdicts + "?far=100.64.0.1"} {
			if err := c.insist(get(path), nil); codeOf(err) != step.want {
				t.Errorf("%s with evidence %v old: %v", path, step.age, err)
			}
		}
	}
}

// traced adds a trace over the given routers.
func traced(b *evidence.Batch, routers ...string) *evidence.Batch {
	trace := evidence.Trace{Time: b.Probes[0].Time.Add(-time.Second), Reached: true}
	for i, addr := range append(routers, b.Flows[0].Flow.Dst.String()) {
		trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(i + 1), Addr: netip.MustParseAddr(addr)})
	}
	b.Traces = []evidence.Trace{trace}
	return b
}

func TestLinkThatOnlySilentSitesWatchIsRefused(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(post(traced(testBatch("ams", 1, 70*time.Second), "100.64.0.1", "100.64.0.2", "100.64.2.1", "100.64.2.2")), nil)
	c.do(post(traced(testBatch("fra", 1, 0), "100.64.1.1", "100.64.1.2", "100.64.2.1", "100.64.2.2")), nil)
	c.settle()
	for query, want := range map[string]api.Code{
		"":                                "",
		"?near=100.64.0.1&far=100.64.0.2": api.Stale,
		"?far=100.64.0.2":                 api.Stale,
		"?near=100.64.0.1":                api.Stale,
		"?near=100.64.1.1&far=100.64.1.2": "",
		"?near=100.64.2.1&far=100.64.2.2": "",
		"?near=100.64.0.2&far=100.64.2.1": api.Stale,
		"?near=100.64.1.2&far=100.64.2.1": "",
		"?near=100.64.9.1&far=100.64.9.2": api.Stale,
		"?near=nonsense":                  api.Invalid,
	} {
		var answer verdict.Answer
		if err := c.insist(get(api.PathVerdicts+query), &answer); codeOf(err) != want || err == nil && len(answer.SitesBehind) != 1 {
			t.Errorf("%q: %+v, %v", query, answer, err)
		}
	}
	c.do(client.Request{Method: http.MethodDelete, Path: api.PathSites + "/ams"}, nil)
	eventually(t, "the retired site to go", func() bool { return len(c.settle().SitesBehind) == 0 })
}

// announce commits a verdict in place of the stalled engine's answer.
func (m *member) announce(v verdict.Verdict) {
	eventually(m.t, "the answer to commit", func() bool {
		answer := m.latest()
		if len(answer.Verdicts) == 1 && answer.Verdicts[0].Claim() == v.Claim() {
			return true
		}
		m.inspect(func(s *state.State) { answer.Time = s.Time() })
		v.Watermark, answer.Sites, answer.FreshUntil = answer.Time, 1, clock.Now().Add(time.Hour)
		answer.Verdicts = []verdict.Verdict{v}
		_ = m.ledger.Propose(must(state.AnswerEntry(answer, m.latest())))
		return false
	})
}

func TestVerdictByIDByLinkInHistoryAndWatched(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c[0].stall()
	seen := make(chan string, 1000)
	ctx, stop := context.WithCancel(context.Background())
	watched := make(chan error)
	go func() {
		watched <- must(client.New(c.addrs(), nil)).Watch(ctx, nil, func(a verdict.Answer, refusal *api.Error) error {
			if refusal != nil {
				seen <- string(refusal.Code)
			}
			for _, v := range a.Verdicts {
				seen <- string(v.State)
			}
			return nil
		})
	}()
	expect := func(want string) {
		eventually(t, "the watcher to see "+want, func() bool { return len(seen) > 0 && <-seen == want })
	}
	expect("stale")

	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr("100.64.0.2")}
	v := verdict.Verdict{
		ID: "v-1", State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}},
		Evidence: &verdict.Evidence{PrefixCount: 7},
	}
	c[0].announce(v)
	expect("named")
	for query, want := range map[string]int{"": 1, "?near=100.64.0.1&far=100.64.0.2": 1, "?near=100.64.0.2&far=100.64.0.1": 1} {
		var answer verdict.Answer
		if c.do(get(api.PathVerdicts+query), &answer); len(answer.Verdicts) != want || want == 1 && answer.Verdicts[0].Evidence != nil {
			t.Errorf("%q: %+v", query, answer)
		}
	}
	var one verdict.Verdict
	if c.do(get(api.PathVerdicts+"/v-1"), &one); one.Evidence == nil || one.Evidence.PrefixCount != 7 {
		t.Errorf("%+v", one)
	}
	if err := c.insist(get(api.PathVerdicts+"/v-2"), nil); codeOf(err) != api.NotFound {
		t.Errorf("an unknown id: %v", err)
	}

	v.State = verdict.Cleared
	c[0].announce(v)
	expect("cleared")
	var all, later api.History
	c.do(get(api.PathHistory+"?id=v-1"), &all)
	c.do(get(api.PathHistory+"?after="+string(must(one.Watermark.MarshalText()))), &later)
	if len(all.Changes) != 2 || len(later.Changes) != 1 || later.Changes[0].State != verdict.Cleared {
		t.Errorf("history: %+v, and later %+v", all, later)
	}
	stop()
	if err := <-watched; err != nil {
		t.Error(err)
	}
}
