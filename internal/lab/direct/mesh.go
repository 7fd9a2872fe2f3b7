package direct

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"sort"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
)

const (
	// pollEvery leaves most of stalledAfter for the stall that a poll is to find.
	pollEvery = 100 * time.Millisecond
	// peerPatience is how long another process may take to start, and lingerFor how long to finish.
	peerPatience, lingerFor = 2 * time.Minute, 10 * time.Second
)

// Mesh divides a fleet into parts. Each part talks to one Keeper, and keepers to each other, by TCP with no authentication.
// journal/walking-on-many-machines.md has the reasons.
type Mesh struct {
	// Keepers lists their addresses, in the same order for all.
	Keepers []string
	// Part i has the agents from Bounds[i] up to Bounds[i+1], which are whole sites.
	Bounds []int
	// Start is when the parts begin to step.
	Start clock.Time
	// Fingerprint catches processes that were given different scenarios or starts.
	Fingerprint uint64
}

func (m *Mesh) parts() int { return len(m.Bounds) - 1 }

// partOf returns a part that does not exist for an agent that does not.
func (m *Mesh) partOf(agent int32) int { return sort.SearchInts(m.Bounds, int(agent)+1) - 1 }

func (m *Mesh) keeperOf(part int) int { return part % len(m.Keepers) }

// greeting lets a keeper check that it is the one that a caller takes it for.
func (m *Mesh) greeting(keeper int) uint64 {
	return m.Fingerprint + uint64(len(m.Keepers))<<32 + uint64(keeper)
}

// Errand is what some packets need of other processes. net/rpc needs it, and the other messages, exported.
type Errand struct {
	Tokens    []emu.TokenRequest
	Handovers []emu.Handover
}

func (e *Errand) empty() bool { return len(e.Tokens)+len(e.Handovers) == 0 }

// sockets counts what a process's connections send, and closes them together.
type sockets struct {
	open   context.Context
	hangUp func()
	sent   atomic.Uint64
}

func newSockets() *sockets {
	open, hangUp := context.WithCancel(context.Background())
	return &sockets{open: open, hangUp: hangUp}
}

// dial waits for a keeper to start. TCP's keep-alives then keep the way to it open until the first step.
func (s *sockets) dial(ctx context.Context, m *Mesh, keeper int) (*rpc.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	for {
		var client *rpc.Client
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.Keepers[keeper])
		if err == nil {
			client = rpc.NewClient(s.adopt(conn))
			err = call(ctx, client, "Greet", m.greeting(keeper), new(bool))
		} else if wait.Sleep(ctx, pollEvery) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("joining the keeper at %s: %w", m.Keepers[keeper], err)
		}
		return client, nil
	}
}

func call(ctx context.Context, client *rpc.Client, method string, request, answer any) error {
	select {
	case done := <-client.Go("Service."+method, request, answer, make(chan *rpc.Call, 1)).Done:
		return done.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *sockets) adopt(conn net.Conn) net.Conn {
	context.AfterFunc(s.open, func() { _ = conn.Close() })
	return countedConn{conn, &s.sent}
}

type countedConn struct {
	net.Conn
	sent *atomic.Uint64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.sent.Add(uint64(len(p)))
	return c.Conn.Write(p)
}
