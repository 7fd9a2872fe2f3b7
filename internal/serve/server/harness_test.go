package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/base/roomy"
	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/tier"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// port stays bound for a whole test, so that no other program can take it while
// its node is down. Connections that arrive meanwhile are dropped.
type port struct {
	net.Listener
	mu     sync.Mutex
	tenant *lease
}

// lease is a port as one run of a node sees it.
type lease struct {
	*port
	conns chan net.Conn
	ended context.Context
	end   func()
}

func newPort(t *testing.T) *port {
	p := &port{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { p.Close() })
	p.lease().end()
	go func() {
		for conn, err := p.Accept(); err == nil; conn, err = p.Accept() {
			p.mu.Lock()
			tenant := p.tenant
			p.mu.Unlock()
			select {
			case tenant.conns <- conn:
			case <-tenant.ended.Done():
				conn.Close()
			}
		}
	}()
	return p
}

func (p *port) lease() *lease {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tenant = &lease{port: p, conns: make(chan net.Conn)}
	p.tenant.ended, p.tenant.end = context.WithCancel(context.Background())
	return p.tenant
}

func (l *lease) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ended.Done():
		return nil, net.ErrClosed
	}
}

func (l *lease) Close() error {
	l.end()
	return nil
}

// member is a node that can be stopped and started.
type member struct {
	*Node
	t        *testing.T
	addr     string
	port     *port
	settings Config
	stop     func()
	stalling sync.RWMutex
	// spoil makes its copies miss every batch.
	spoil atomic.Bool
}

func newMember(t *testing.T, config Config) *member {
	m := &member{t: t, port: newPort(t), settings: config, stop: func() {}}
	m.addr = m.port.Addr().String()
	m.settings.Ledger.Dir, m.settings.Ledger.Listen = t.TempDir(), m.addr
	m.settings.Ledger.FS = cmp.Or(config.Ledger.FS, roomy.FS)
	m.settings.Log = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", m.addr)
	m.settings.Tamper = func(_ *tier.Copy, it *tier.Item) *tier.Item {
		m.stalling.RLock()
		defer m.stalling.RUnlock()
		if it.Batch != nil && m.spoil.Load() {
			return &tier.Item{Index: it.Index}
		}
		return it
	}
	return m
}

func (m *member) start() {
	m.open()
	m.run()
}

func (m *member) open() {
	m.settings.Listener = m.port.lease()
	m.Node = must(Open(m.settings))
}

func (m *member) run() {
	node := m.Node
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- node.Run(ctx) }()
	m.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			m.t.Errorf("%s: %v", m.addr, err)
		}
	})
	m.t.Cleanup(m.stop)
}

// stall stops the member's inference until the returned function is called.
func (m *member) stall() func() {
	m.stalling.Lock()
	resume := sync.OnceFunc(m.stalling.Unlock)
	m.t.Cleanup(resume)
	return resume
}

type cluster []*member

func newCluster(t *testing.T, voters int, config Config) (c cluster) {
	t.Parallel()
	for range voters {
		c = append(c, newMember(t, config))
	}
	return c
}

func (c cluster) start() cluster {
	for _, m := range c {
		m.settings.Ledger.Peers = c.addrs()
		m.start()
	}
	c.settle()
	return c
}

func startCluster(t *testing.T, voters int, config Config) cluster {
	return newCluster(t, voters, config).start()
}

func (c cluster) addrs() (addrs []string) {
	for _, m := range c {
		addrs = append(addrs, m.addr)
	}
	return addrs
}

func (c cluster) leader() (leader *member, others cluster) {
	addr := c.settle().Leader
	i := slices.Index(c.addrs(), addr)
	if i < 0 {
		return c.leader()
	}
	return c[i], slices.Delete(slices.Clone(c), i, i+1)
}

func (c cluster) try(request client.Request, out any) error {
	one := must(client.New(c.addrs(), c[0].settings.Credential))
	defer one.Close()
	return one.Call(context.Background(), request, out)
}

// insist repeats a request for as long as the refusal is one that passes.
func (c cluster) insist(request client.Request, out any) (err error) {
	eventually(c[0].t, request.Path, func() bool {
		err = c.try(request, out)
		return err == nil || !slices.Contains([]api.Code{"", api.NoQuorum, api.Throttled}, codeOf(err))
	})
	return err
}

func (c cluster) do(request client.Request, out any) {
	c[0].t.Helper()
	if err := c.insist(request, out); err != nil {
		c[0].t.Fatalf("%s %s: %v", request.Method, request.Path, err)
	}
}

func (c cluster) settle() (status api.Status) {
	c.do(client.Request{Method: http.MethodPost, Path: api.PathSettle}, &status)
	return status
}

func get(path string) client.Request { return client.Request{Method: http.MethodGet, Path: path} }

func codeOf(err error) api.Code {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	}
	return ""
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	patience, cancel := wait.Running(context.Background(), time.Minute)
	defer cancel()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if patience.Err() != nil {
			t.Errorf("gave up waiting: %s", what)
			return
		}
	}
}

// testBatch holds ten results of the given age.
func testBatch(agent string, seq uint64, age time.Duration) *evidence.Batch {
	flow := evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("198.18.9.1"), Proto: evidence.UDP}
	return &evidence.Batch{
		ID:     evidence.BatchID{Agent: agent, Incarnation: 1, Seq: seq},
		Hello:  &evidence.Hello{Site: agent, Rate: 100},
		Flows:  []evidence.FlowDef{{Flow: flow}},
		Probes: []evidence.Probes{{Time: clock.Now().Add(-age), Sent: 10, RTTs: slices.Repeat([]time.Duration{time.Millisecond}, 10)}},
	}
}

func post(b *evidence.Batch) client.Request {
	return client.Request{Method: http.MethodPost, Path: api.PathBatches, Body: evidence.Append(nil, b), Header: func(h http.Header) {
		// As an agent does, it says when it was sent: a node that has stalled cannot date it otherwise.
		now := clock.Now()
		api.Sender{Clock: now, NotBefore: now, Have: &plan.Versions{}}.SetHeaders(h)
	}}
}
