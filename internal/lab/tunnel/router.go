package tunnel

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

const (
	// jobsPerWorker is about a tenth of a second's work. More is left with its
	// senders, who then know that this process is behind.
	jobsPerWorker = 48
	// jobSize is enough packets to be worth waking a worker for.
	jobSize = 32 << 10
	// routerPing keeps the ways to idle neighbours open.
	routerPing = 10 * time.Second
)

// RouterConfig describes one router process.
type RouterConfig struct {
	Scenario *scenario.Scenario
	// Socket comes from Listen. Run closes it.
	Socket *net.UDPConn
	// Peers lists every router process, in the same order for all. This one is Peers[Index].
	Peers []netip.AddrPort
	Index int
	// Ready, if set, is called once the neighbouring processes have answered.
	Ready func()
}

// Router hosts a share of a scenario's routers.
//
// One goroutine reads the socket and gathers packets into jobs, and a worker
// for each core walks them. Run's own goroutine walks what is left over, and sends.
type Router struct {
	config  RouterConfig
	network *emu.Network
	layout  *layout
	hosted  []bool
	port    *port
	// peers has only the neighbouring processes.
	peers []*peer
	// homes gives each agent's hub, once it has said hello.
	homes []atomic.Pointer[peer]
	ready atomic.Bool

	workers int
	jobs    chan *datagram

	mu        sync.Mutex
	gathering *datagram
}

// NewRouter builds the network and its routes.
func NewRouter(c RouterConfig) (*Router, error) {
	l, err := newLayout(c.Scenario, len(c.Peers))
	if err != nil {
		return nil, err
	}
	if c.Index < 0 || c.Index >= len(c.Peers) {
		return nil, fmt.Errorf("router process %d is not one of the %d peers", c.Index, len(c.Peers))
	}
	workers := runtime.GOMAXPROCS(0)
	r := &Router{
		config: c, network: emu.New(c.Scenario, 0), layout: l, port: newPort(c.Socket),
		peers: make([]*peer, len(c.Peers)), homes: make([]atomic.Pointer[peer], len(l.agents)),
		workers: workers, jobs: make(chan *datagram, workers*jobsPerWorker),
	}
	r.config.Scenario = nil // It is large, and the collector would go through it again and again.
	for _, process := range l.routers {
		r.hosted = append(r.hosted, process == c.Index)
	}
	for _, process := range l.neighbours[c.Index] {
		r.peers[process] = r.port.connect(c.Peers[process], 0)
	}
	r.network.Warm()
	return r, nil
}

// Run waits for the neighbouring processes, and carries packets until the context ends.
func (r *Router) Run(ctx context.Context) (Stats, error) {
	var group sync.WaitGroup
	defer group.Wait()
	defer r.port.socket.Close()
	group.Go(func() {
		r.port.read(r)
		close(r.jobs)
	})
	for range r.workers {
		group.Go(func() {
			w := r.newWorker()
			for job := range r.jobs {
				w.walk(job)
			}
		})
	}
	hellos := map[string]*peer{}
	for _, process := range r.layout.neighbours[r.config.Index] {
		hellos[hello{fingerprint: r.layout.fingerprintOf(process)}.String()] = r.peers[process]
	}
	if err := r.port.introduce(ctx, hellos); err != nil {
		return Stats{}, err
	}
	if r.ready.Store(true); r.config.Ready != nil {
		r.config.Ready()
	}
	w := r.newWorker()
	r.port.send(ctx, routerPing, func() {
		if job := r.leftOver(); job != nil {
			w.walk(job)
		}
	})
	return r.port.stats(), nil
}

// Stats returns the counts so far.
func (r *Router) Stats() Stats { return r.port.stats() }

// Slowest returns the peer that last kept this process waiting too long, if any has.
func (r *Router) Slowest() netip.AddrPort {
	if slow := r.port.slowest.Load(); slow != nil {
		return slow.addr
	}
	return netip.AddrPort{}
}

func (r *Router) full() bool { return !r.ready.Load() || len(r.jobs) == cap(r.jobs) }

func (r *Router) receive(body []byte, now clock.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.gathering == nil {
		r.gathering = spareDatagrams.Get().(*datagram)
		r.gathering.data, r.gathering.queuedAt = r.gathering.data[:0], now
	}
	if r.gathering.data = append(r.gathering.data, body...); len(r.gathering.data) >= jobSize {
		r.jobs <- r.gathering
		r.gathering = nil
	}
	r.port.wake.Raise()
}

func (r *Router) leftOver() (job *datagram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	job, r.gathering = r.gathering, nil
	return job
}

// greet checks a sender's fingerprint, or registers a hub's agents. The latest hub to claim an agent has it.
func (r *Router) greet(text []byte, from netip.AddrPort) {
	h, ok := parseHello(text, len(r.homes))
	switch {
	case !ok || h.hub == 0 && h.fingerprint != r.layout.fingerprintOf(r.config.Index):
		r.port.say(kindRefusal, text, from)
	case h.hub == 0:
		r.port.say(kindWelcome, text, from)
	case r.ready.Load():
		hub := r.port.connect(from, h.hub)
		for _, agent := range h.agents {
			// A hub that was killed said no goodbye, and to wait for it would hold back every agent.
			if old := r.homes[agent].Swap(hub); old != nil && !r.isHome(old) {
				r.port.forget(old)
			}
		}
		r.port.say(kindWelcome, text, from)
	}
}

func (r *Router) isHome(hub *peer) bool {
	for agent := range r.homes {
		if r.homes[agent].Load() == hub {
			return true
		}
	}
	return false
}
