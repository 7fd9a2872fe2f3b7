package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/tier"
)

// feed sends batches from many sites over one link, and checks what is counted on it.
type feed struct {
	t       *testing.T
	batches uint64
}

func (f *feed) send(to cluster) {
	f.batches++
	to.do(post(traced(testBatch(fmt.Sprint("site", f.batches%40), f.batches, 0), "100.64.0.1", "100.64.0.2")), nil)
}

func (f *feed) check(nodes cluster) {
	f.t.Helper()
	for _, m := range nodes {
		eventually(f.t, "every probe to be counted on the link, once", func() bool {
			var page struct{ Links []struct{ Sent uint64 } }
			err := cluster{m}.try(get("/v1/links?near=100.64.0.1&far=100.64.0.2"), &page)
			return err == nil && len(page.Links) == 1 && page.Links[0].Sent == 10*f.batches
		})
		eventually(f.t, "the link to be found by one of its addresses", func() bool {
			var page struct{ Links []struct{ Sent uint64 } }
			return cluster{m}.try(get("/v1/links?addr=100.64.0.2"), &page) == nil && len(page.Links) > 0
		})
	}
}

func (c cluster) withWorkers(t *testing.T, n int) (workers cluster) {
	for range n {
		w := newMember(t, Config{Ledger: ledger.Config{Peers: c.addrs(), Worker: true, Retain: time.Hour}})
		w.start()
		workers = append(workers, w)
	}
	return workers
}

// awaitHosts waits until every shard has its copies running, all on the given nodes.
func (c cluster) awaitHosts(hosts cluster) (shards []api.Shard) {
	c[0].t.Helper()
	eventually(c[0].t, fmt.Sprint("the shards to be on ", hosts.addrs()), func() bool {
		shards = c.settle().Shards
		return !slices.ContainsFunc(shards, func(s api.Shard) bool {
			strayed := slices.ContainsFunc(s.Nodes, func(addr string) bool { return !slices.Contains(hosts.addrs(), addr) })
			return strayed || len(s.Nodes) != tier.Copies || len(s.Loading) > 0
		})
	})
	return shards
}

func moveRequest(shard, from, to string) client.Request {
	return client.Request{Method: http.MethodPost, Path: api.PathShards + "/" + shard, Body: must(json.Marshal(api.Move{From: from, To: to})), Timeout: time.Minute}
}

func TestShardsMoveWithoutChangingACount(t *testing.T) {
	c, f := startCluster(t, 3, Config{Ledger: ledger.Config{Retain: time.Hour}}), feed{t: t}
	for round := range 6 {
		shards := c.awaitHosts(c)
		s := shards[len(shards)-1-round%len(shards)]
		to := c[slices.IndexFunc(c, func(m *member) bool { return !slices.Contains(s.Nodes, m.addr) })].addr
		moved := make(chan error, 1)
		go func() { moved <- c.try(moveRequest(s.ID, "", to), nil) }()
		for len(moved) == 0 {
			f.send(c)
		}
		if err := <-moved; err != nil {
			t.Log(err)
		}
	}
	f.send(c)
	f.check(c)
	must(0, c[0].Checkpoint(t.Context()))
	for _, m := range c {
		if report := m.auditReport(); report.Recounted != 13*f.batches || report.Reproduced == 0 {
			t.Errorf("%+v, after %d batches", report, f.batches)
		}
	}
	if moves := c.settle().Shards; moves[len(moves)-1].Moves <= tier.Copies {
		t.Errorf("the solver never moved: %+v", moves)
	}
	for request, want := range map[*client.Request]api.Code{
		new(moveRequest("nowhere", "", c[0].addr)): api.NotFound, new(moveRequest("solver", "", "localhost:1")): api.Invalid,
	} {
		if err := c.insist(*request, nil); codeOf(err) != want {
			t.Errorf("%s %s: %v", request.Path, request.Body, err)
		}
	}
}

func TestWorkersTakeAllShardsAndVotersRebuildThemWhenBothAreLost(t *testing.T) {
	c, f := startCluster(t, 3, Config{}), feed{t: t}
	workers := c.withWorkers(t, 2)
	f.send(c)
	c.awaitHosts(workers)
	for range 50 {
		if f.send(c); f.batches == 25 {
			for _, m := range c[:2] {
				must(0, m.Checkpoint(t.Context()))
			}
		}
	}
	f.check(c[:1])
	resumes := []func(){workers[0].stall(), workers[1].stall()}
	f.send(c)
	f.check(c[1:2])
	for i, w := range workers {
		resumes[i]()
		w.stop()
	}
	f.send(c)
	c.awaitHosts(c)
	f.check(c)
}

func TestDrainedNodeGivesUpItsShardsAndGetsPlansFromOthers(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.do(client.Request{Method: http.MethodPut, Path: api.PathSettings + "targets", Body: []byte("198.18.9.0/24\n")}, nil)
	eventually(t, "a drain", func() bool {
		return c[:1].try(client.Request{Method: http.MethodPost, Path: api.PathDrain, Timeout: time.Minute}, nil) == nil
	})
	if s := c[0].host.Shards(); slices.ContainsFunc(s, func(s api.Shard) bool { return slices.Contains(s.Nodes, c[0].addr) }) {
		t.Errorf("after the drain: %+v", s)
	}
	var seq uint64
	eventually(t, "a plan", func() bool {
		seq++
		c[1:].do(post(testBatch("ams", seq, 0)), nil)
		var ack api.Ack
		request := post(testBatch("ams", 1, 0))
		request.Method, request.Path, request.Body = http.MethodGet, api.PathPlan+"?agent=ams&incarnation=1", nil
		c[:1].do(request, &ack)
		return ack.Plan.Assignment != nil
	})
}

func TestCopyThatDiffersRaisesAnAlarmAndIsReplaced(t *testing.T) {
	c, f := startCluster(t, 2, Config{}), feed{t: t}
	c.awaitHosts(c)
	// The spoilt copy is held back, so that it is the sound one's output that reaches the log.
	c[1].spoil.Store(true)
	resume := c[1].stall()
	f.send(c[:1])
	c[:1].settle()
	resume()
	eventually(t, "the alarm", func() bool {
		return slices.ContainsFunc(c.settle().Shards, func(s api.Shard) bool { return s.Differed > 0 })
	})
	c[1].spoil.Store(false)
	c.awaitHosts(c)
	c[0].stall()
	f.send(c[1:])
	f.check(c[1:])
	if c[0].host.Differed() != 0 || c[1].host.Differed() == 0 {
		t.Errorf("the nodes count %d and %d differences", c[0].host.Differed(), c[1].host.Differed())
	}
}

// A worker dies while its twin and the only spare one are wedged. Its shards then have a host that seems ready, and one that never gets so.
func TestAShardIsRescuedFromAHostThatNeverLoadsIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a load")
	}
	c, f := startCluster(t, 3, Config{}), feed{t: t}
	workers := c.withWorkers(t, 3)
	f.send(c)
	c.awaitHosts(workers)
	workers[1].stall()
	workers[2].stall()
	workers[0].stop()
	f.send(c)
	f.check(c[:1])
}
