package tunnel

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"hopscope/internal/agent/wire"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

const (
	// agentsPerLane is about 250,000 packets a second each way, which one reader handles easily.
	agentsPerLane = 400
	// hubPing keeps an idle hub sure that its routers are not behind.
	hubPing = 100 * time.Millisecond
)

// HubConfig describes one process's agents.
type HubConfig struct {
	Scenario *scenario.Scenario
	// Routers is the router processes' list of peers.
	Routers []netip.AddrPort
	// Start is the scenario's second 0. Every hub must be given the same.
	Start clock.Time
	// Agents index Scenario.Agents(). Nil means all.
	Agents []int
}

// Hub attaches a process's agents to the emulated network, over a few sockets.
type Hub struct {
	lanes []*lane
	conns map[int]*conn
	stop  context.CancelFunc
	group sync.WaitGroup
}

// Dial returns once the agents' router processes, and their neighbours, are running.
// The context bounds only that wait.
func Dial(ctx context.Context, c HubConfig) (*Hub, error) {
	layout, err := newLayout(c.Scenario, len(c.Routers))
	if err != nil {
		return nil, err
	}
	if c.Agents == nil {
		for agent := range layout.agents {
			c.Agents = append(c.Agents, agent)
		}
	}
	if slices.ContainsFunc(c.Agents, func(agent int) bool { return agent < 0 || agent >= len(layout.agents) }) {
		return nil, fmt.Errorf("the scenario has only %d agents", len(layout.agents))
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	h := &Hub{conns: map[int]*conn{}, stop: stop}
	for agents := range slices.Chunk(c.Agents, agentsPerLane) {
		if err := h.addLane(ctx, running, c, layout, agents); err != nil {
			h.Close()
			return nil, err
		}
	}
	return h, nil
}

func (h *Hub) addLane(dialing, running context.Context, c HubConfig, layout *layout, agents []int) error {
	var local netip.AddrPort
	if !slices.ContainsFunc(c.Routers, func(a netip.AddrPort) bool { return !a.Addr().IsLoopback() }) {
		local = netip.AddrPortFrom(c.Routers[0].Addr(), 0)
	}
	socket, err := Listen(local)
	if err != nil {
		return err
	}
	l := &lane{port: newPort(socket), start: c.Start, conns: make([]*conn, len(layout.agents))}
	h.lanes = append(h.lanes, l)
	byProcess := map[int][]int{}
	for _, agent := range agents {
		process := layout.agents[agent]
		byProcess[process] = append(byProcess[process], agent)
		l.conns[agent] = &conn{lane: l, router: l.port.connect(c.Routers[process], 0), agent: int32(agent)}
		h.conns[agent] = l.conns[agent]
	}
	checks, hellos, self := map[string]*peer{}, map[string]*peer{}, rand.Uint64()|1
	for process, list := range byProcess {
		checks[hello{fingerprint: layout.fingerprintOf(process)}.String()] = l.conns[list[0]].router
		for some := range slices.Chunk(list, agentsPerHello) {
			hellos[hello{layout.fingerprintOf(process), self, some}.String()] = l.conns[some[0]].router
		}
	}
	h.group.Go(func() { l.port.read(l) })
	// A claim takes agents from the hub that has them, so none is made until every process has been checked.
	for _, round := range []map[string]*peer{checks, hellos} {
		if err := l.port.introduce(dialing, round); err != nil {
			return err
		}
	}
	for _, router := range l.port.allPeers(nil) {
		router.confirmed.Store(int64(clock.Now()))
	}
	h.group.Go(func() { l.port.send(running, hubPing, func() {}) })
	return nil
}

// Conn returns the connection of one of the hub's agents, or nil for any other.
func (h *Hub) Conn(agent int) wire.Conn {
	if c := h.conns[agent]; c != nil {
		return c
	}
	return nil
}

// Stats returns the hub's own counts so far. Router processes report theirs.
func (h *Hub) Stats() Stats {
	var sum Stats
	for _, l := range h.lanes {
		sum.Add(l.port.stats())
	}
	return sum
}

// Close detaches the agents and returns the final counts.
func (h *Hub) Close() Stats {
	stats := h.Stats()
	h.stop()
	for _, l := range h.lanes {
		for _, router := range l.port.allPeers(nil) {
			l.port.say(kindGoodbye, nil, router.addr)
		}
		_ = l.port.socket.Close()
	}
	h.group.Wait()
	return stats
}

// lane is one socket and the agents that share it.
type lane struct {
	port  *port
	start clock.Time
	conns []*conn
}

func (*lane) full() bool                   { return false }
func (*lane) greet([]byte, netip.AddrPort) {}

func (l *lane) receive(body []byte, now clock.Time) {
	overdue, count := now.Sub(l.start)-lateAfter, uint64(0)
	for f := range frames(body) {
		switch count++; {
		case f.agent < 0 || int(f.agent) >= len(l.conns) || l.conns[f.agent] == nil:
			l.port.invalid.Add(1)
		case !l.conns[f.agent].accept(&f):
			l.port.countDropped(1)
		case f.At < overdue:
			l.port.late.Add(1)
			l.conns[f.agent].troubles.Add(1)
		}
	}
	l.port.packets.Add(count)
}
