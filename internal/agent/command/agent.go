// Package command runs an agent on this host's network, for both programs that have one.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/enrol"
	"hopscope/internal/agent/rawsock"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/client"
	"hopscope/internal/client/cli"
	"hopscope/internal/client/scrape"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

// ProbeFlags are shared by the commands that send probes.
type ProbeFlags struct {
	Targets     string   `placeholder:"FILE" help:"A file with an address or prefix on each line, then an optional weight."`
	Forbidden   []string `sep:"none" placeholder:"FILE" help:"A file of addresses and prefixes never to probe. Repeat it for more files."`
	Rate        float64  `default:"667" placeholder:"N" help:"The most packets to send a second."`
	NoIPOptions bool     `name:"no-ip-options" help:"Send no probe with an IP option. Fewer addresses are then known to share a router."`
}

// Load reads the files that the flags name.
func (f *ProbeFlags) Load() (cfg agent.Config, err error) {
	if !(f.Rate >= 1 && f.Rate <= agent.MaxRate) {
		return cfg, fmt.Errorf("--rate is %v; it must be from 1 to %d", f.Rate, agent.MaxRate)
	}
	cfg = agent.Config{Rate: f.Rate, Incarnation: rand.Uint64(), Source: rawsock.Source, Holds: rawsock.Holds, Clock: clock.Now, NoOptions: f.NoIPOptions}
	if cfg.Targets, err = listfile.Load(f.Targets, listfile.Targets); err != nil {
		return cfg, err
	}
	for _, file := range f.Forbidden {
		bans, err := listfile.Load(file, listfile.Forbidden)
		if err != nil {
			return cfg, err
		}
		cfg.Forbidden = append(cfg.Forbidden, bans...)
	}
	return cfg, nil
}

// Agent holds an agent's options.
type Agent struct {
	cli.Cluster
	Site string `required:"" placeholder:"NAME" help:"The site that this host is in."`
	Name string `required:"" placeholder:"NAME" help:"A name that no other agent has."`
	Data string `required:"" placeholder:"DIR" help:"Where results wait until the cluster has them, and flows are kept for the next start."`
	ProbeFlags
	KindFlags
	EgressFlags
	BorrowFlags
	ReflectPort uint16 `default:"8620" placeholder:"PORT" help:"The UDP port for other agents' STAMP probes, or 0 for none."`
	Metrics     string `placeholder:"HOST:PORT" help:"Serve /healthz, /readyz and /metrics there, to anyone who can reach it."`
	SpoolMB     uint32 `name:"spool-mb" default:"256" placeholder:"N" help:"Probing pauses while this many megabytes wait."`
}

// Run probes until ctx ends.
func (c *Agent) Run(ctx context.Context) error {
	cli.OutliveHangUps(ctx, slog.Default())
	if err := errors.Join(evidence.ValidateName("--name", c.Name), evidence.ValidateName("--site", c.Site)); err != nil {
		return err
	}
	if err := evidence.ValidateVantage(c.Name, ""); err != nil {
		return err
	}
	egresses, err := c.egresses()
	if err != nil {
		return err
	}
	cfg, err := c.Load()
	if err != nil {
		return err
	}
	cfg.Name, cfg.Site, cfg.AwaitPlan, cfg.NoLending = c.Name, c.Site, true, c.NoLending
	if cfg.BorrowSources, err = c.sources(); err != nil {
		return err
	}
	recall := recaller{path: filepath.Join(c.Data, recalledFile)}
	if cfg.Recalled, err = recall.load(); err != nil {
		return err
	}
	toward := firstAddrs(cfg.Targets)
	cfg.HostAddrs = func() []netip.Addr {
		addrs, _ := rawsock.Addrs(toward) // It is asked again in a moment.
		return addrs
	}
	if cfg.Addrs, err = rawsock.Addrs(toward); err != nil {
		return fmt.Errorf("list this host's addresses: %w", err)
	}
	if cfg.Kinds, err = c.kinds(hostMTU(cfg.Addrs)); err != nil {
		return err
	}
	vantages, err := c.vantages(cfg, egresses)
	if err != nil {
		return err
	}
	return c.probe(ctx, vantages, egresses, &recall)
}

func (c *Agent) probe(ctx context.Context, vantages []agent.Config, egresses []egress, recall *recaller) (err error) {
	cfg := vantages[0]
	options := rawsock.Options{FirstPort: agent.FirstPort, ReflectPort: c.ReflectPort, Rate: c.Rate, Borrows: len(cfg.BorrowSources) > 0}
	dirs := []string{c.Data}
	for _, e := range egresses {
		options.Egresses, dirs = append(options.Egresses, e.Egress), append(dirs, filepath.Join(c.Data, "egress", e.name))
	}
	conn, err := rawsock.Open(options)
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, port := range c.reservePorts(&cfg) {
		defer port.Close()
	}
	cluster, keeper, err := c.connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	var ups []*uplink.Uplink
	defer func() { err = errors.Join(err, drain(ups)) }()
	for i, dir := range dirs {
		room := float64(int64(c.SpoolMB)<<20) * (vantages[i].Rate / c.Rate)
		up, err := uplink.Open(dir, cluster, uplink.Options{SpoolBytes: int64(room), Log: slog.Default()})
		if err != nil {
			return err
		}
		ups = append(ups, up)
	}
	if c.Metrics != "" {
		server, err := scrape.Serve(c.Metrics, health{ups, keeper}.handler())
		if err != nil {
			return err
		}
		defer server.Close()
	}
	// The spool's lock now keeps a second process from replacing this one's key.
	if keeper != nil {
		stop, err := keeper.Start(ctx)
		if err != nil || ctx.Err() != nil {
			return err
		}
		defer stop()
	}
	core := agent.NewCore(cfg, clock.Now())
	slog.Info("agent started", "name", c.Name, "site", c.Site, "addrs", cfg.Addrs, "targets", core.Watched(), "rate", c.Rate,
		"full_size", cfg.Kinds.FullSize, "full_share", c.FullShare, "also_probe", fmt.Sprintf("%v", c.AlsoProbe))
	if left := len(cfg.Targets) - core.Watched(); left > 0 {
		slog.Warn("some targets are left out: they repeat, are forbidden, have no route, or are more than --rate can watch", "count", left)
	}
	recall.Uplink = ups[0]
	saver := agent.KeepFlows(core, recall, c.Data, slog.Default())
	defer saver.Close()
	driver := agent.NewDriver(core, conn, saver)
	for i := 1; i < len(vantages); i++ {
		core := agent.NewCore(vantages[i], clock.Now())
		saver := agent.KeepFlows(core, ups[i], dirs[i], slog.With("egress", egresses[i-1].name))
		defer saver.Close()
		driver.AddEgress(core, saver)
		slog.Info("probing by an egress", "egress", egresses[i-1].name, "rate", vantages[i].Rate)
	}
	return driver.Run(ctx, agent.TickFor(c.Rate))
}

// connect returns a keeper only if the agent was given an enrolment token.
func (c *Agent) connect() (*client.Client, *enrol.Keeper, error) {
	credential, err := auth.Load(c.SecretFile)
	if err != nil {
		return nil, nil, err
	}
	cluster, err := client.New(c.Server, credential)
	if err != nil || credential == nil || credential.Role != auth.Enrol {
		return cluster, nil, err
	}
	keeper, err := enrol.Open(cluster, enrol.Options{Token: credential, Dir: c.Data, Name: c.Name, Site: c.Site, Log: slog.Default()})
	return cluster, keeper, err
}

// firstAddrs returns the first target of each IP version.
func firstAddrs(targets []plan.Target) (addrs []netip.Addr) {
	for _, t := range targets {
		if addr := t.Prefix.Addr(); len(addrs) == 0 || len(addrs) == 1 && addr.Is4() != addrs[0].Is4() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// reservePorts binds the agent's ports that are free. An agent that shares its
// host with another carries on without a reflector.
func (c *Agent) reservePorts(cfg *agent.Config) (ports []io.Closer) {
	if held, err := rawsock.ClaimTCP(plan.FirstPort, plan.FirstPort+plan.Ports-1); err != nil {
		slog.Warn("this host's connections may take the probes' ports, which reads as loss; end net.ipv4.ip_local_port_range at 60999", "error", err)
	} else {
		ports = append(ports, held)
	}
	if c.ReflectPort != 0 {
		if port, err := rawsock.Reserve(c.ReflectPort); err != nil {
			slog.Warn("not reflecting for other agents; choose another --reflect-port", "error", err)
		} else {
			ports, cfg.ReflectPort = append(ports, port), c.ReflectPort
		}
	}
	for n := range uint16(agent.PeerPorts) {
		// Whoever else holds one keeps the kernel quiet just as well.
		if port, err := rawsock.Reserve(agent.FirstPeerPort + n); err == nil {
			ports = append(ports, port)
		}
	}
	return ports
}

func drain(ups []*uplink.Uplink) error {
	if len(ups) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	errs := make([]error, len(ups))
	var closing sync.WaitGroup
	for i, up := range ups {
		closing.Go(func() {
			// What is undelivered is sent after the next start.
			if err := up.Close(ctx); !errors.Is(err, uplink.ErrUndelivered) {
				errs[i] = err
			}
		})
	}
	closing.Wait()
	all := total(ups)
	slog.Info("agent stopped", "results_acknowledged", all.Results, "batches_spooled", all.Pending-all.Unspooled)
	return errors.Join(errs...)
}
