// Package server is one node of a cluster: it puts the state machine on the
// ledger, and serves both over HTTP.
//
// Besides one goroutine for each connection, and the ledger's own, there are:
//
//   - the ledger's applier, which runs the state machine, releases acknowledgements and feeds the shards;
//   - the host's, which run this node's copies of shards;
//   - the ticker, which follows the voters' clocks and, on the leader, proposes cuts;
//   - the archive's, which write the history that outlives the log;
//   - the checkpointer, and the scrubber, which finds and repairs rot.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/memory"
	"hopscope/internal/base/rounds"
	"hopscope/internal/base/wait"
	"hopscope/internal/engine"
	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/serve/archive"
	"hopscope/internal/tier"
	"hopscope/internal/tier/host"
)

// DefaultCheckpointInterval is the longest time between checkpoints. A busy
// cluster saves them sooner.
const DefaultCheckpointInterval = 2 * time.Minute

// MostShards bounds the default number of goroutines that share inference.
const MostShards = 8

// Config describes a node.
type Config struct {
	// Ledger places the node in its cluster. Open sets its Transport, TLS, Logger and functions.
	Ledger ledger.Config
	// Credential is the secret or a node's credential. It may be nil only if every
	// address is loopback.
	Credential *auth.Credential
	// Networks, unless nil, is an AS file that has passed state.CheckSetting.
	Networks []byte
	// Started is when the process started, if that was before Open.
	Started time.Time
	// RemoteWrite is used if it has a URL.
	RemoteWrite archive.Remote
	// Memory is the process's budget. Without one, its Share is always 0.
	Memory *memory.Budget

	// The rest have defaults.
	Engine             engine.Config
	CheckpointInterval time.Duration
	KeepHistory        time.Duration
	Log                *slog.Logger
	// Listener, if set, is used in place of listening on Ledger.Listen.
	Listener net.Listener
	// Uptime is for tests of a machine that restarts.
	Uptime func() state.Uptime
	// These are for tests of the tier. See host.Config.
	Tamper, TamperReplay func(*tier.Copy, *tier.Item) *tier.Item
}

// Node is one running member of a cluster.
type Node struct {
	config  Config
	log     *slog.Logger
	ledger  *ledger.Ledger
	web     *http.Server
	serving sync.WaitGroup
	peers   peers
	metrics *metrics
	trip    *trip

	mux        *http.ServeMux
	guard      *auth.Guard
	sameOrigin http.CrossOriginProtection
	rates      requestRates
	admission  admission
	classes    *classes
	seen       seen
	proposals  proposals
	clocks     clocks
	encoded    atomic.Pointer[encodedAnswer]
	auditing   sync.Mutex
	draining   atomic.Bool

	listBodies, evidenceBodies budget
	// reading counts the reads that wait for a quorum.
	reading atomic.Int32
	// lastRead is when the last one began that showed an agent's node to be in touch.
	lastRead atomic.Int64

	// applying is held while an entry changes the state and its work is queued,
	// so whoever holds it sees the state and the book at one index.
	applying sync.Mutex
	applied  uint64
	halted   bool
	// mu lets others read the state. Writers hold applying too.
	mu    sync.RWMutex
	state *state.State

	host        *host.Host
	archive     *archive.Archive
	checkpoints checkpoints
	// cutResults is how many results the newest cut covers.
	cutResults atomic.Uint64
	glances    *glances
	crossings  crossings
	traces     traceDesk
	unpacked   unpackedLists
	names      parsedNames

	answered, leaderChanged wait.Beacon
	faults                  chan error
	running, closing        chan struct{}
}

// Open binds a node's port and starts its ledger. Mount any more handlers, and
// then call Run. Requests are refused until then.
func Open(config Config) (*Node, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	connections := newConnections()
	n := &Node{
		config: config, log: config.Log, mux: http.NewServeMux(),
		peers: newPeers(connections),
		state: state.New(), checkpoints: checkpoints{started: make(chan checkpoint, 1)}, glances: newGlances(),
		faults: make(chan error, 1), running: make(chan struct{}), closing: make(chan struct{}),
	}
	n.classes = newClasses(config.Engine.Shards)
	n.checkpoints.last.Store(int64(clock.Now()))
	n.recallTime()
	n.archive = n.newArchive()
	n.host = n.newHost()
	n.metrics = newMetrics(n)
	n.trip = newTrip(n.Metrics())
	serverTLS, err := n.secure()
	if err != nil {
		return nil, err
	}
	listener := config.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", config.Ledger.Listen); err != nil {
			return nil, err
		}
	}
	ledgerConfig := config.Ledger
	if _, port, _ := net.SplitHostPort(ledgerConfig.Listen); port == "0" {
		ledgerConfig.Listen = listener.Addr().String()
	}
	listener = rounds.Listener{Listener: listener}
	n.web = n.newWebServer()
	acceptLooks(n.web, serverTLS)
	if serverTLS != nil {
		paceHandshakes(serverTLS, handshakesPerCore*config.Engine.Shards)
		listener = tls.NewListener(listener, serverTLS)
	}
	connections.bound(n.web)
	n.serving.Go(func() { n.fail(rounds.Serve(n.web, listener)) })
	ledgerConfig.Transport, ledgerConfig.TLS, ledgerConfig.Logger = n.peers.streams, serverTLS != nil, n.log
	ledgerConfig.Admit, ledgerConfig.Revoked, ledgerConfig.Revokes = n.host.Admit, n.lapsed, state.Revokes
	ledgerConfig.AwaitSpare = func(ctx context.Context, addr string) error { return n.archive.AwaitSpare(ctx, addr) }
	ledgerConfig.Clock = n.clocks.now
	n.applying.Lock() // The host must miss no entry.
	defer n.applying.Unlock()
	if n.ledger, err = ledger.Open(ledgerConfig, machine{n}); err != nil {
		return nil, errors.Join(err, n.stopServing())
	}
	n.host.Attach(n.ledger)
	n.Metrics().MustRegister(&fleetMetrics{node: n})
	n.route()
	return n, nil
}

func (n *Node) stopServing() error {
	defer n.serving.Wait()
	return n.web.Close()
}

func (c *Config) complete() error {
	c.Log = cmp.Or(c.Log, slog.Default())
	c.Engine.Shards = cmp.Or(c.Engine.Shards, min(runtime.GOMAXPROCS(0), MostShards))
	c.CheckpointInterval = cmp.Or(c.CheckpointInterval, DefaultCheckpointInterval)
	if c.Uptime == nil {
		c.Uptime = readUptime
	}
	for _, addr := range c.addrs() {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("%q is not HOST:PORT", addr)
		}
		if c.Credential == nil && !isLoopback(hostOf(addr)) {
			return fmt.Errorf("%s is not a loopback address, so this cluster needs --secret-file; make one with: hopscope credential secret FILE", addr)
		}
	}
	return nil
}

func (c *Config) addrs() []string {
	return slices.Concat([]string{c.Ledger.Listen, cmp.Or(c.Ledger.Advertise, c.Ledger.Listen)}, c.Ledger.Peers)
}

// secure sets up authentication, and returns nil for a cluster without it.
func (n *Node) secure() (serverTLS *tls.Config, err error) {
	if n.config.Credential == nil {
		return nil, nil
	}
	n.guard, err = auth.NewGuard(n.config.Credential, n.revoked)
	if err != nil {
		return nil, err
	}
	n.guard.Now, n.guard.Enrolled = n.clocks.median, n.enrolled
	n.peers.secure(n.guard.PeerTLS())
	return n.guard.ServerTLS(append([]string{"localhost", "127.0.0.1", "::1"}, n.config.hosts()...)...)
}

// hosts are those that a browser may call this node by. A worker on `:PORT` has one that no flag gives.
func (c *Config) hosts() (hosts []string) {
	for _, addr := range append(c.addrs(), cmp.Or(c.Ledger.Self(), c.Ledger.Listen)) {
		hosts = append(hosts, hostOf(addr))
	}
	return hosts
}

// Addr is the address that the other nodes know this one by.
func (n *Node) Addr() string { return n.ledger.Status().Self }

// IsLeader reports whether this node believes that it leads. For a moment, two may.
func (n *Node) IsLeader() bool { return n.ledger.Status().IsLeader }

// Run serves until ctx ends or the node fails, and then releases everything.
func (n *Node) Run(ctx context.Context) error {
	close(n.running)
	// The jobs outlive ctx, to carry the node through handing over its leadership.
	jobCtx, stopJobs := context.WithCancel(context.WithoutCancel(ctx))
	var jobs sync.WaitGroup
	for _, job := range []func(context.Context){n.hostShards, n.tick, n.noteTime, n.catchUp, n.saveCheckpoints, n.scrubSlowly, n.offerNetworks, n.doubtLists, n.pruneLists, n.remapWindows, n.surveyIncidents, n.warnOfExpiry, n.salvage, n.archive.Run, n.archive.Share, n.exportSeries} {
		jobs.Go(func() { job(jobCtx) })
	}
	n.log.Info("serving", "url", n.config.Credential.Scheme()+"://"+n.Addr(), "data", n.config.Ledger.Dir)

	var err error
	select {
	case <-ctx.Done():
		n.handOver(jobCtx)
		n.savePartingCheckpoint(jobCtx)
	case err = <-n.faults:
	case <-n.ledger.Done():
	}
	stopJobs()
	err = errors.Join(err, n.stopServing())
	close(n.closing)
	jobs.Wait()
	defer n.peers.close()
	return errors.Join(err, n.ledger.Close())
}

// handOver spares the cluster an election. It is brief, since the others may be stopping too.
func (n *Node) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	if err := n.ledger.Drain(ctx); err != nil {
		n.log.Info("stopping without a successor", "cause", err)
	}
}

// fail stops the node.
func (n *Node) fail(err error) {
	select {
	case n.faults <- err:
	default:
	}
}

// inspect reads the state as this node has it, which may be behind the cluster's.
func (n *Node) inspect(read func(*state.State)) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	read(n.state)
}
