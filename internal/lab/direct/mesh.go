package direct

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/emu"
)

const (
	// pollEvery leaves most of lateAfter for the stall that a poll is to find.
	pollEvery = 100 * time.Millisecond
	// peerPatience is how long another process may take to start, and lingerFor how long to finish.
	peerPatience, lingerFor = 2 * time.Minute, 10 * time.Second
)

// Mesh divides a fleet among processes. Each connects to all others, by TCP with no authentication.
type Mesh struct {
	// Addrs lists every process, in the same order for all. This one is Addrs[Index], and has Listener.
	Addrs    []string
	Index    int
	Listener net.Listener
	// Process i has the agents from Bounds[i] up to Bounds[i+1], which are whole sites.
	Bounds []int
	// Fingerprint catches processes that were given different scenarios or starts.
	Fingerprint uint64
}

// peer is another process.
type peer struct {
	client *rpc.Client
	// stepped and alarms are as of the last poll. stepped is that of its slowest lane.
	stepped atomic.Int64
	alarms  atomic.Uint64
}

// Join is Attach for one process of a mesh. It waits for the others. The fleet must be closed, which closes the listener.
func Join(ctx context.Context, network *emu.Network, m Mesh, perLane int, now Clock) (*Fleet, error) {
	f := attach(network, m.Bounds[m.Index], m.Bounds[m.Index+1], perLane, now)
	f.mesh, f.peers = m, make([]*peer, len(m.Addrs))
	for _, l := range f.lanes {
		l.walker.Confine(f.first, f.first+len(f.conns))
		l.errands = make([]errand, len(m.Addrs))
	}
	open, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	f.hangUp = hangUp
	go f.serve(open)
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	for i, addr := range m.Addrs {
		if i == m.Index {
			continue
		}
		client, err := f.dial(ctx, open, i)
		if err != nil {
			// The others are to hear the same refusal, and not wait for a process that has gone.
			wait.Sleep(ctx, 10*pollEvery)
			hangUp()
			return nil, fmt.Errorf("joining the agents at %s: %w", addr, err)
		}
		f.peers[i] = &peer{client: client}
		f.polling.Go(func() { f.poll(open, f.peers[i]) })
	}
	return f, nil
}

// Close goes on granting tokens until the other processes have finished too. No connection may be in use.
func (f *Fleet) Close() {
	if f.hangUp == nil {
		return
	}
	f.finished.Store(true)
	defer time.AfterFunc(lingerFor, f.hangUp).Stop()
	f.polling.Wait()
	f.hangUp()
}

func (f *Fleet) serve(open context.Context) {
	server := rpc.NewServer()
	_ = server.Register(&Service{f}) // It fails only for a type with no methods.
	context.AfterFunc(open, func() { _ = f.mesh.Listener.Close() })
	for {
		conn, err := f.mesh.Listener.Accept()
		if err != nil {
			return
		}
		go server.ServeConn(f.adopt(open, conn))
	}
}

func (f *Fleet) dial(ctx, open context.Context, i int) (*rpc.Client, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", f.mesh.Addrs[i])
		if err == nil {
			client := rpc.NewClient(f.adopt(open, conn))
			return client, await(ctx, client.Go("Service.Greet", f.mesh.Fingerprint+uint64(i), new(bool), nil))
		}
		if !wait.Sleep(ctx, pollEvery) {
			return nil, err
		}
	}
}

func await(ctx context.Context, call *rpc.Call) error {
	select {
	case <-call.Done:
		return call.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// poll follows a peer until it has finished or is lost.
func (f *Fleet) poll(open context.Context, p *peer) {
	for wait.Sleep(open, pollEvery) {
		asked, health := f.now(), Health{}
		if p.client.Call("Service.Health", true, &health) != nil || health.Finished {
			return
		}
		p.stepped.Store(int64(asked.Add(-health.Stalled)))
		p.alarms.Store(health.Alarms)
	}
}

// adopt counts what a connection sends, and closes it with the fleet.
func (f *Fleet) adopt(open context.Context, conn net.Conn) net.Conn {
	context.AfterFunc(open, func() { _ = conn.Close() })
	return countedConn{conn, &f.sentBytes}
}

type countedConn struct {
	net.Conn
	sent *atomic.Uint64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.sent.Add(uint64(len(p)))
	return c.Conn.Write(p)
}

// SentBytes counts what this process has sent to the others.
func (f *Fleet) SentBytes() uint64 { return f.sentBytes.Load() }

// meshed is a fleet's part in a mesh.
type meshed struct {
	mesh Mesh
	// peers is nil at this process's own index.
	peers     []*peer
	polling   sync.WaitGroup
	hangUp    func()
	finished  atomic.Bool
	sentBytes atomic.Uint64
}
