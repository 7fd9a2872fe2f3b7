package lab

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/lab/proc"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/trip"
	"hopscope/internal/lab/tunnel"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// agentsPerProcess keeps a process's spools and connections within usual descriptor limits.
const agentsPerProcess = 750

// Live is a run on the wall clock, with every part a process of Program.
type Live struct {
	Scenario *scenario.Scenario
	// Program is the hopscope binary. The default is the running one.
	Program string
	// Servers is a running cluster. Without it the run starts Nodes voters of its own, and Workers.
	Servers        []string
	SecretFile     string
	Nodes, Workers int
	// NodeCores, if set, holds each node to so many cores of its own, and the agents to the rest.
	NodeCores int
	// TLS gives the nodes that the run starts a secret, and so TLS.
	TLS bool
	// RoundTrips is as in Agents.
	RoundTrips []time.Duration
	// Kill is how many nodes crash, the leader first, KillAfter the first event starts.
	Kill      int
	KillAfter time.Duration
	// Routers is the number of router processes. With none, the agents' processes walk
	// the packets, which is far cheaper. Agents take Fleets processes, or the fewest.
	Routers, Fleets int
	// Samples, if set, is written by a trip.Sampler of the nodes, which saves their profiles in ProfileDir at ProfileAt.
	Samples    io.Writer
	ProfileAt  []time.Duration
	ProfileDir string
	// Record names a file for the agents' evidence.
	Record string
	// Events, if set, gives lists that replace the scenario's events as it runs. It needs one fleet and no Routers.
	// Each is made for the second at which it takes effect.
	Events <-chan func(nowS float64) []scenario.Event
	// Started, if set, is called once every part is running.
	Started func(servers []string)
	// Changed, if set, gets each line of the history. False ends the run early.
	Changed func(verdict.Line) bool
	Log     *slog.Logger
}

type liveRun struct {
	Live
	dir, spools string
	group       proc.Group
	client      *client.Client
	watcher     Watcher

	nodes, routers, fleets []*proc.Process
}

// Run runs the scenario. No process outlives it. With an error, the result
// still holds the history so far.
func (l Live) Run(ctx context.Context) (*Result, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, remove, err := proc.TempDir("hopscope-lab-")
	if err != nil {
		return nil, err
	}
	defer remove()
	spools, removeSpools, err := spoolDir(len(l.Scenario.Agents()))
	if err != nil {
		return nil, err
	}
	defer removeSpools()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &liveRun{Live: l, dir: dir, spools: spools, group: proc.Group{Program: cmp.Or(l.Program, self), Dir: dir, Failed: fail}}
	defer r.group.Kill()
	if err := r.run(ctx); err != nil {
		return &r.watcher.Result, cmp.Or(context.Cause(ctx), err)
	}
	return &r.watcher.Result, nil
}

func (r *liveRun) run(ctx context.Context) error {
	if need := (r.Nodes+r.Workers)*r.NodeCores + 1; need > runtime.NumCPU() {
		return fmt.Errorf("the nodes and agents need %d cores or more, and there are %d", need, runtime.NumCPU())
	}
	if r.TLS && len(r.Servers) == 0 {
		r.SecretFile = filepath.Join(r.dir, "secret")
		if err := os.WriteFile(r.SecretFile, []byte(rand.Text()+rand.Text()), 0o600); err != nil {
			return err
		}
	}
	credential, err := auth.Load(r.SecretFile)
	if err != nil {
		return err
	}
	// A path that cannot be written should fail before the run, not after it.
	if r.Record != "" {
		if err := os.WriteFile(r.Record, nil, 0o666); err != nil {
			return err
		}
	}
	if len(r.Servers) == 0 {
		if r.Servers, err = r.startNodes(); err != nil {
			return err
		}
	}
	if r.client, err = client.New(r.Servers, credential); err != nil {
		return err
	}
	defer r.client.Close()
	file := filepath.Join(r.dir, "scenario.json")
	if err := r.Scenario.Save(file); err != nil {
		return err
	}
	routers, err := r.startRouters(ctx, file)
	if err != nil {
		return err
	}
	if err := Publish(ctx, r.client, r.Scenario); err != nil {
		return err
	}
	before, err := status(ctx, r.client, http.MethodPost, api.PathSettle)
	if err != nil {
		return err
	}
	// The agents need time to read the scenario, build its routes, take their memory and open their spools.
	start := clock.Now().Add(time.Second + time.Duration(len(r.Scenario.Prefixes))*30*time.Microsecond + time.Duration(len(r.Scenario.Agents()))*8*time.Millisecond)
	if err := r.startFleets(file, routers, start); err != nil {
		return err
	}
	if r.Started != nil {
		r.Started(r.Servers)
	}
	r.watcher = Watcher{Scenario: r.Scenario, Client: r.client, Start: start, Changed: r.Changed, Log: r.Log}
	g, watching := errgroup.WithContext(ctx)
	measuring, stop := context.WithCancel(watching)
	defer stop()
	g.Go(func() error {
		defer stop()
		return r.watcher.Watch(watching)
	})
	if r.Samples != nil {
		sampler := trip.Sampler{Nodes: r.Servers, Credential: credential, Start: start, ProfileAt: r.ProfileAt, ProfileDir: r.ProfileDir}
		g.Go(func() error { return sampler.Run(measuring, r.Samples) })
	}
	warm := start.Add(firstEvent(r.Scenario))
	r.watcher.Result.Warm.From = warm
	if r.Kill > 0 {
		g.Go(func() error { return r.killNodes(watching, warm.Add(r.KillAfter)) })
	}
	g.Go(func() error { return r.reviseEvents(measuring, file, start) })
	// The last reading comes a little early, since the agents then stop.
	var from, to reading
	g.Go(func() error {
		from, to = r.readAt(measuring, warm), r.readAt(measuring, start.Add(r.Scenario.Duration()-readEvery*5))
		return nil
	})
	if err := g.Wait(); err != nil {
		return err
	}
	r.watcher.Result.Warm.measure(from, to)
	return r.finish(ctx, before)
}

func (r *liveRun) reviseEvents(ctx context.Context, file string, start clock.Time) error {
	for revised := *r.Scenario; ; {
		select {
		case <-ctx.Done():
			return nil
		case events := <-r.Events:
			revised.Events = events(clock.Now().Sub(start).Seconds())
			if err := revised.Save(file); err != nil {
				return err
			}
			r.fleets[0].Signal(syscall.SIGHUP)
		}
	}
}

func (r *liveRun) startRouters(ctx context.Context, file string) (peers string, err error) {
	addrs, err := proc.FreeAddrs(r.Routers)
	if err != nil {
		return "", err
	}
	peers = strings.Join(addrs, ",")
	for i, addr := range addrs {
		p, err := r.group.Start(fmt.Sprint("routers", i+1), "lab", "router", file, "--listen", addr, "--peers", peers)
		if err != nil {
			return "", err
		}
		r.routers = append(r.routers, p)
	}
	return peers, awaitReady(ctx, r.routers)
}

// start holds a process to a range of cores, if the run gives nodes their own.
func (r *liveRun) start(cores proc.Cores, name string, args ...string) (*proc.Process, error) {
	if r.NodeCores == 0 {
		return r.group.Start(name, args...)
	}
	return r.group.StartOn(cores, name, args...)
}

func awaitReady(ctx context.Context, processes []*proc.Process) error {
	for _, p := range processes {
		for !p.Printed("ready") {
			if !wait.Sleep(ctx, 20*time.Millisecond) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

func (r *liveRun) startFleets(file, routers string, start clock.Time) error {
	agents := len(r.Scenario.Agents())
	parts := min(agents, max(r.Fleets, (agents+agentsPerProcess-1)/agentsPerProcess))
	carrier := []string{"--routers", routers}
	if routers == "" {
		parts = min(agents, max(r.Fleets, 1))
		peers, err := proc.FreeAddrs(parts)
		if err != nil {
			return err
		}
		carrier = []string{"--peers", strings.Join(peers, ",")}
	}
	cores := proc.Cores{From: len(r.nodes) * r.NodeCores, To: runtime.NumCPU()}
	for part := range parts {
		name := fmt.Sprint("agents", part+1)
		args := []string{
			"lab", "agents", file, "--server", strings.Join(r.Servers, ","),
			"--share", fmt.Sprintf("%d/%d", part+1, parts), "--start", start.Std().Format(time.RFC3339Nano),
		}
		args = append(args, carrier...)
		for _, roundTrip := range r.RoundTrips {
			args = append(args, "--round-trips", roundTrip.String())
		}
		if r.SecretFile != "" {
			args = append(args, "--secret-file", r.SecretFile)
		}
		if r.Record != "" {
			args = append(args, "--record", r.recordPart(name))
		}
		p, err := r.start(cores, name, append(args, "--data", filepath.Join(r.spools, name))...)
		if err != nil {
			return err
		}
		r.fleets = append(r.fleets, p)
	}
	return nil
}

// finish stops the agents, waits until all that they sent is counted, and ends the history.
func (r *liveRun) finish(ctx context.Context, before api.Status) error {
	result := &r.watcher.Result
	if err := proc.Collect(ctx, r.fleets, result.Fleet.Add); err != nil {
		return err
	}
	if err := proc.Collect(ctx, r.routers, func(s tunnel.Stats) { result.Fleet.Tunnel.Add(s) }); err != nil {
		return err
	}
	after, err := status(ctx, r.client, http.MethodPost, api.PathSettle)
	if r.watcher.End(ctx); err != nil {
		return fmt.Errorf("the cluster did not confirm the last results: %w", err)
	}
	result.Counted = after.ResultsCounted - before.ResultsCounted
	r.group.Kill()
	result.Nodes, result.Routers, result.Agents = proc.Used(r.nodes), proc.Used(r.routers), proc.Used(r.fleets)
	if r.Record == "" {
		return nil
	}
	return r.joinRecordings()
}

func (r *liveRun) recordPart(name string) string {
	return filepath.Join(r.dir, name+"-"+filepath.Base(r.Record))
}

// joinRecordings concatenates the parts, which suits gzip as well as plain lines.
func (r *liveRun) joinRecordings() error {
	var parts []io.Reader
	for _, p := range r.fleets {
		part, err := os.Open(r.recordPart(p.Name))
		if err != nil {
			return err
		}
		defer part.Close()
		parts = append(parts, part)
	}
	out, err := os.Create(r.Record)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, io.MultiReader(parts...))
	return cmp.Or(err, out.Close())
}
