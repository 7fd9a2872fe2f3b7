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
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/rawsock"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/client/cli"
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
	ReflectPort uint16 `default:"8620" placeholder:"PORT" help:"The UDP port for other agents' STAMP probes, or 0 for none."`
	SpoolMB     uint32 `name:"spool-mb" default:"256" placeholder:"N" help:"Probing pauses while this many megabytes wait."`
}

// Run probes until ctx ends.
func (c *Agent) Run(ctx context.Context) error {
	if err := errors.Join(evidence.ValidateName("--name", c.Name), evidence.ValidateName("--site", c.Site)); err != nil {
		return err
	}
	cfg, err := c.Load()
	if err != nil {
		return err
	}
	cfg.Name, cfg.Site, cfg.AwaitPlan = c.Name, c.Site, true
	recall := recaller{path: filepath.Join(c.Data, recalledFile)}
	if cfg.Recalled, err = recall.load(); err != nil {
		return err
	}
	if cfg.Addrs, err = rawsock.Addrs(firstAddrs(cfg.Targets)); err != nil {
		return fmt.Errorf("list this host's addresses: %w", err)
	}
	if cfg.Kinds, err = c.kinds(hostMTU(cfg.Addrs)); err != nil {
		return err
	}
	conn, err := rawsock.Open(rawsock.Options{FirstPort: agent.FirstPort, ReflectPort: c.ReflectPort, Rate: c.Rate})
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, port := range c.reservePorts(&cfg) {
		defer port.Close()
	}
	cluster, err := c.Client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	up, err := uplink.Open(c.Data, cluster, uplink.Options{SpoolBytes: int64(c.SpoolMB) << 20, Log: slog.Default()})
	if err != nil {
		return err
	}
	core := agent.NewCore(cfg, clock.Now())
	slog.Info("agent started", "name", c.Name, "site", c.Site, "addrs", cfg.Addrs, "targets", core.Watched(), "rate", c.Rate,
		"full_size", cfg.Kinds.FullSize, "full_share", c.FullShare, "also_probe", fmt.Sprintf("%v", c.AlsoProbe))
	if left := len(cfg.Targets) - core.Watched(); left > 0 {
		slog.Warn("some targets are left out: they repeat, are forbidden, have no route, or are more than --rate can watch", "count", left)
	}
	recall.Uplink = up
	saver := agent.KeepFlows(core, &recall, c.Data, slog.Default())
	err = agent.Run(ctx, core, conn, saver, agent.TickFor(c.Rate))
	saver.Close()
	return errors.Join(err, drain(up))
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

// reservePorts binds the STAMP ports that are free. An agent that shares its
// host with another carries on without a reflector.
func (c *Agent) reservePorts(cfg *agent.Config) (ports []io.Closer) {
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

func drain(up *uplink.Uplink) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	err := up.Close(ctx)
	stats := up.Stats()
	slog.Info("agent stopped", "results_acknowledged", stats.Results, "batches_spooled", stats.Pending)
	if errors.Is(err, uplink.ErrUndelivered) {
		return nil // they are sent after the next start
	}
	return err
}
