package uplink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// cluster counts each batch once. Its judge runs under its lock.
type cluster struct {
	sync.Mutex
	addr    string
	judge   func(evidence.BatchID, api.Sender) *api.Error
	saved   map[evidence.BatchID]uint64
	focus   uint64
	polls   int
	dropAck float64
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{saved: map[evidence.BatchID]uint64{}, judge: takeAll}
	server := httptest.NewServer(c)
	t.Cleanup(server.Close)
	c.addr = server.Listener.Addr().String()
	return c
}

func takeAll(evidence.BatchID, api.Sender) *api.Error  { return nil }
func noQuorum(evidence.BatchID, api.Sender) *api.Error { return api.Errorf(api.NoQuorum, "down") }

func (c *cluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	sender, _ := api.ParseSender(r.Header)
	c.Lock()
	defer c.Unlock()
	var b evidence.Batch
	if r.URL.Path == api.PathPlan {
		c.polls++
	} else if evidence.Decode(body, &b) != nil {
		panic(http.ErrAbortHandler)
	}
	if refusal := c.judge(b.ID, sender); refusal != nil {
		w.WriteHeader(refusal.HTTPStatus())
		_ = json.NewEncoder(w).Encode(refusal)
		return
	}
	if b.ID.Seq != 0 {
		c.saved[b.ID] = b.Results()
	}
	if rand.Float64() < c.dropAck {
		panic(http.ErrAbortHandler)
	}
	var ack api.Ack
	if sender.Have != nil && sender.Have.Focus != c.focus {
		ack.Plan.Focus = &plan.Focus{Version: c.focus}
	}
	_, _ = w.Write(ack.Append(nil))
}

func (c *cluster) with(f func()) {
	c.Lock()
	defer c.Unlock()
	f()
}

func (c *cluster) open(t *testing.T, dir string, spoolBytes int64) *Uplink {
	cl, err := client.New([]string{c.addr}, nil)
	if err != nil {
		t.Fatal(err)
	}
	u, err := Open(dir, cl, Options{SpoolBytes: spoolBytes, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = abandon(u) })
	return u
}

func abandon(u *Uplink) error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return u.Close(ctx)
}

func drain(t *testing.T, u *Uplink) Stats {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := u.Close(ctx); err != nil {
		t.Fatal(err)
	}
	return u.Stats()
}

// submit sends batches of 3 results.
func submit(t *testing.T, u *Uplink, incarnation, from, to uint64) {
	for seq := from; seq <= to; seq++ {
		id := evidence.BatchID{Agent: "ams-1", Incarnation: incarnation, Seq: seq}
		if err := u.Submit(&evidence.Batch{ID: id, Probes: []evidence.Probes{{Sent: 3}}}); err != nil {
			t.Fatal(err)
		}
	}
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

func TestLostAcknowledgementsLoseAndDoubleNothing(t *testing.T) {
	c := newCluster(t)
	c.with(func() { c.dropAck = 0.3 })
	u := c.open(t, t.TempDir(), 0)
	submit(t, u, 1, 1, 100)
	stats := drain(t, u)
	c.with(func() {
		if len(c.saved) != 100 || stats.Batches != 100 || stats.Results != 300 || stats.Latency.Quantile(0.5) == 0 {
			t.Errorf("the cluster has %d batches, and the agent says %+v", len(c.saved), stats)
		}
	})
}

func TestARestartSendsOldBatchesAsTheyWereWithoutHoldingUpNewOnes(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.with(func() { c.judge = noQuorum })
	u := c.open(t, dir, 1000)
	submit(t, u, 1, 1, 200)
	if !u.Stats().Full {
		t.Error("a full spool did not push back")
	}
	if err := abandon(u); !errors.Is(err, ErrUndelivered) {
		t.Error(err)
	}

	fresh := evidence.BatchID{Agent: "ams-1", Incarnation: 2, Seq: 1}
	c.with(func() {
		c.judge = func(id evidence.BatchID, sender api.Sender) *api.Error {
			if id.Incarnation == 1 && sender.Backlog && sender.Have != nil {
				t.Error("an old batch asked for a plan")
			}
			if id.Incarnation == 1 && c.saved[fresh] == 0 {
				return &api.Error{Code: api.Throttled, RetryAfterMs: 20}
			}
			return nil
		}
	})
	u = c.open(t, dir, 1000)
	submit(t, u, 2, 1, 1)
	stats := drain(t, u)
	c.with(func() {
		if len(c.saved) != 201 || stats.Results != 603 || stats.Full {
			t.Errorf("the cluster has %d batches, and the agent says %+v", len(c.saved), stats)
		}
	})
	if pending := c.open(t, dir, 0).Stats().Pending; pending != 0 {
		t.Errorf("%d acknowledged batches came back", pending)
	}
}

func TestAfterAnOutageFreshBatchesOvertakeTheBacklog(t *testing.T) {
	c := newCluster(t)
	c.with(func() { c.judge = noQuorum })
	u := c.open(t, t.TempDir(), 0)
	submit(t, u, 1, 1, 50)
	time.Sleep(freshFor)
	c.with(func() {
		c.judge = func(id evidence.BatchID, sender api.Sender) *api.Error {
			if old := id.Seq >= 1 && id.Seq <= 50; old && (!sender.Backlog || len(c.saved) == 0) {
				return noQuorum(id, sender)
			}
			return nil
		}
	})
	submit(t, u, 1, 51, 51)
	if stats := drain(t, u); stats.Batches != 51 {
		t.Errorf("%+v", stats)
	}
}

func TestTheNewestOfALongBacklogIsRepeatedWhileTheClusterStillKnowsIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			const backlog, known = 2200, 2048
			c, dir := newCluster(t), t.TempDir()
			c.with(func() { c.judge = noQuorum })
			u := c.open(t, dir, 0)
			submit(t, u, 1, 1, backlog)
			eventually(t, func() bool {
				u.mu.Lock()
				defer u.mu.Unlock()
				return len(u.backlog.waiting) == backlog
			})
			if restart {
				_ = abandon(u)
			}
			c.with(func() {
				c.judge = func(id evidence.BatchID, _ api.Sender) *api.Error {
					if id.Seq == backlog && len(c.saved) > known {
						return api.Errorf(api.Conflict, "counted too long ago to tell")
					}
					return nil
				}
			})
			if restart {
				u = c.open(t, dir, 0)
			}
			if stats := drain(t, u); stats.SetAside != 0 || stats.Batches != backlog {
				t.Errorf("%d set aside, %d delivered", stats.SetAside, stats.Batches)
			}
		})
	}
}

func TestObeysARetryHint(t *testing.T) {
	c := newCluster(t)
	var attempts []time.Time
	c.with(func() {
		c.judge = func(evidence.BatchID, api.Sender) *api.Error {
			if attempts = append(attempts, time.Now()); len(attempts) == 1 {
				return &api.Error{Code: api.Throttled, RetryAfterMs: 900}
			}
			return nil
		}
	})
	u := c.open(t, t.TempDir(), 0)
	submit(t, u, 1, 1, 1)
	drain(t, u)
	c.with(func() {
		if gap := attempts[1].Sub(attempts[0]); gap < 900*time.Millisecond {
			t.Errorf("came back after %v", gap)
		}
	})
}

func TestRejectedBatchesAreSetAsideAndDeniedOnesBlockNothing(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.with(func() {
		c.judge = func(id evidence.BatchID, _ api.Sender) *api.Error {
			return map[uint64]*api.Error{1: {Code: api.Denied}, 2: {Code: api.Invalid}, 3: {Code: api.Conflict}}[id.Seq]
		}
	})
	u := c.open(t, dir, 0)
	submit(t, u, 1, 1, 5)
	eventually(t, func() bool { return u.Stats().Pending == 1 })
	aside, _ := os.ReadDir(filepath.Join(dir, "rejected"))
	if stats := u.Stats(); stats.Batches != 2 || stats.SetAside != 2 || len(aside) != 2 || !stats.Cloned {
		t.Errorf("%d files, %+v", len(aside), stats)
	}
}

func TestARejectedBatchThatCannotBeSetAsideIsKeptAndBlocksNothing(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.with(func() {
		c.judge = func(id evidence.BatchID, _ api.Sender) *api.Error {
			return map[uint64]*api.Error{1: {Code: api.Conflict}}[id.Seq]
		}
	})
	obstacle := filepath.Join(dir, asideFolder)
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	u := c.open(t, dir, 0)
	submit(t, u, 1, 1, 1)
	eventually(t, func() bool { return u.Stats().Cloned })
	submit(t, u, 1, 2, 20)
	eventually(t, func() bool { return u.Stats().Batches == 19 })
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	if stats := drain(t, u); stats.SetAside != 1 {
		t.Errorf("%+v", stats)
	}
}

func TestABrokenDiskPushesBackAndDropsNothing(t *testing.T) {
	c, dir := newCluster(t), filepath.Join(t.TempDir(), "spool")
	c.with(func() { c.judge = noQuorum })
	u := c.open(t, dir, 0)
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	submit(t, u, 1, 1, 20)
	if !u.Stats().Full {
		t.Error("no back-pressure")
	}
	c.with(func() { c.judge = takeAll })
	if stats := drain(t, u); stats.Batches != 20 || stats.Full {
		t.Errorf("%+v", stats)
	}
}

func TestBatchesThatTheDiskRefusedAreNotCalledSpooled(t *testing.T) {
	c, dir := newCluster(t), filepath.Join(t.TempDir(), "spool")
	c.with(func() { c.judge = noQuorum })
	u := c.open(t, dir, 0)
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	submit(t, u, 1, 1, 3)
	if err := abandon(u); err == nil || errors.Is(err, ErrUndelivered) || u.Stats().Unspooled != 3 {
		t.Errorf("it closes with %v, and %+v", err, u.Stats())
	}
}

func TestBatchesThatTheDiskRefusedLeadTheBacklog(t *testing.T) {
	var u Uplink
	for seq, spooled := range []bool{true, true, false, false, true} {
		u.fresh.waiting = append(u.fresh.waiting, &pending{id: evidence.BatchID{Seq: uint64(seq)}, spooled: spooled})
	}
	u.demote(time.Now())
	var order []uint64
	for _, p := range u.backlog.waiting {
		order = append(order, p.id.Seq)
	}
	if !slices.Equal(order, []uint64{2, 3, 0, 1, 4}) {
		t.Errorf("the backlog is %v", order)
	}
}

func TestAnIdleAgentStillGetsItsPlanWithoutFlooding(t *testing.T) {
	c := newCluster(t)
	began := time.Now()
	u := c.open(t, t.TempDir(), 0)
	submit(t, u, 1, 1, 1)
	for version := uint64(1); version <= 3; version++ {
		c.with(func() { c.focus = version })
		<-u.PlanReady()
		if focus := u.Plan().Focus; focus == nil || focus.Version != version {
			t.Fatalf("want version %d, got %+v", version, focus)
		}
	}
	time.Sleep(100 * time.Millisecond)
	c.with(func() {
		if c.polls > int(time.Since(began)/pollEvery) {
			t.Errorf("%d polls in %v", c.polls, time.Since(began))
		}
	})
}

func TestHistogramQuantiles(t *testing.T) {
	var h, sum Histogram
	for ms := range time.Duration(1000) {
		h.Add((ms + 1) * time.Millisecond)
	}
	sum.Merge(&h)
	for _, q := range []float64{0.1, 0.5, 0.99} {
		if got := sum.Quantile(q).Seconds(); got < q || got > 1.13*q {
			t.Errorf("quantile %v is %v s", q, got)
		}
	}
}

func TestOnlyARefusedFreshBatchAsksTheAgentToSlowDown(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	var refused int
	c.judge = func(id evidence.BatchID, _ api.Sender) *api.Error {
		if id.Seq == 0 {
			return nil
		}
		refused++
		return &api.Error{Code: api.Throttled, RetryAfterMs: 10}
	}
	u := c.open(t, dir, 0)
	for seq := uint64(1); !u.Stats().Throttled; seq++ {
		if seq > 1000 || u.Submit(&evidence.Batch{ID: evidence.BatchID{Agent: "a", Incarnation: 1, Seq: seq}}) != nil {
			t.Fatal("the agent was never told")
		}
		time.Sleep(50 * time.Millisecond)
	}
	_ = abandon(u)
	c.with(func() { refused = 0 })
	// The next process finds only a backlog.
	u = c.open(t, dir, 0)
	for enough := false; !enough; time.Sleep(10 * time.Millisecond) {
		c.with(func() { enough = refused > 2*backlogWidth })
		if u.Stats().Throttled {
			t.Fatal("a backlog that has to wait slows the agent")
		}
	}
}
