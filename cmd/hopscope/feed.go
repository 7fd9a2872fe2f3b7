package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/client/cli"
	"hopscope/internal/client/scrape"
	"hopscope/internal/feed"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

type feedCommand struct {
	cli.Cluster
	BMP        string         `name:"bmp" placeholder:"HOST:PORT" help:"Where routers send BMP, which gives the networks."`
	Flows      string         `placeholder:"HOST:PORT" help:"Where routers send sFlow, NetFlow or IPFIX, which give the targets and their weights."`
	Router     []string       `placeholder:"ADDR[=SITE]" help:"The address that a router sends from, and its site. All others are refused. A feed on loopback needs none."`
	OwnASN     []uint32       `name:"own-asn" placeholder:"N" help:"Your networks. Traffic to them makes no target."`
	Ignore     []netip.Prefix `placeholder:"PREFIX" help:"Nor does traffic to these."`
	Networks   string         `placeholder:"FILE" help:"Your own lines for the networks. They win over a route to the same prefix, and name their AS throughout."`
	Targets    string         `placeholder:"FILE" help:"Targets to list with or without traffic, and addresses to probe them at."`
	Sampling   uint32         `default:"1" placeholder:"N" help:"The sampling rate of a router that states none."`
	MaxTargets uint32         `default:"500000" placeholder:"N" help:"The most lines to list, each a prefix at a site. The heaviest stay."`
	Every      time.Duration  `default:"15m" placeholder:"D" help:"How often to update the lists."`
	Keep       time.Duration  `default:"24h" placeholder:"D" help:"How long a prefix stays listed with no route or no traffic."`
	HeldDir    string         `placeholder:"DIR" help:"Where to leave a list that waits for a confirmation. The default is a new temporary directory."`
	Metrics    string         `placeholder:"HOST:PORT" help:"Serve /healthz and /metrics there, to anyone who can reach it."`
}

// mostFedTargets lines fit the limit on a list's size.
const mostFedTargets = 2_000_000

func (c *feedCommand) Run(ctx context.Context) error {
	cli.OutliveHangUps(ctx, slog.Default())
	config, err := c.config()
	if err != nil {
		return err
	}
	if config.Cluster, err = c.Client(); err != nil {
		return err
	}
	defer config.Cluster.Close()
	if err := c.listen(&config); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	if c.Metrics != "" {
		server, err := scrape.Serve(c.Metrics, scrape.Mux(registry))
		if err != nil {
			return err
		}
		defer server.Close()
	}
	config.Metrics = registry
	slog.Info("feed started", "bmp", c.BMP, "flows", c.Flows, "routers", len(config.Routers), "every", c.Every)
	if c.Flows != "" && len(c.OwnASN)+len(c.Ignore) == 0 {
		slog.Warn("if the routers also export traffic that comes in, give --own-asn or --ignore, or your own prefixes become targets")
	}
	return feed.Run(ctx, config)
}

func (c *feedCommand) config() (feed.Config, error) {
	config := feed.Config{
		OwnASNs: c.OwnASN, Ignored: c.Ignore, Sampling: c.Sampling, MaxTargets: int(c.MaxTargets), Every: c.Every, Keep: c.Keep, Hold: c.hold, Log: slog.Default(),
		Networks: func() ([]listfile.Network, error) { return listfile.Load(c.Networks, listfile.Networks) },
		Targets:  func() ([]plan.Target, error) { return listfile.Load(c.Targets, listfile.Targets) },
	}
	switch {
	case c.BMP == "" && c.Flows == "":
		return config, errors.New("give --bmp, --flows or both")
	case c.Networks != "" && c.BMP == "":
		return config, errors.New("--networks needs --bmp; without that, set the list with `hopscope targets set`")
	case c.Targets != "" && c.Flows == "":
		return config, errors.New("--targets needs --flows; without that, set the list with `hopscope targets set`")
	case c.Every < time.Second:
		return config, errors.New("--every must be 1s or more")
	case c.Keep < 0:
		return config, errors.New("--keep may not be negative")
	case c.Sampling == 0:
		return config, errors.New("--sampling must be 1 or more")
	case c.MaxTargets == 0 || c.MaxTargets > mostFedTargets:
		return config, fmt.Errorf("--max-targets must be from 1 to %d", mostFedTargets)
	}
	_, badNetworks := config.Networks()
	_, badTargets := config.Targets()
	var err error
	config.Routers, err = feed.ParseRouters(c.Router)
	return config, errors.Join(badNetworks, badTargets, err)
}

// listen leaves an error's open listeners to the end of the process.
func (c *feedCommand) listen(config *feed.Config) error {
	var bound []netip.Addr
	if c.BMP != "" {
		listener, err := net.Listen("tcp", c.BMP)
		if err != nil {
			return fmt.Errorf("--bmp: %w", err)
		}
		config.BMP, bound = listener, append(bound, listener.Addr().(*net.TCPAddr).AddrPort().Addr())
	}
	if c.Flows != "" {
		conn, err := net.ListenPacket("udp", c.Flows)
		if err != nil {
			return fmt.Errorf("--flows: %w", err)
		}
		config.Flows, bound = conn.(*net.UDPConn), append(bound, conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr())
	}
	if len(config.Routers) > 0 {
		return nil
	}
	if slices.ContainsFunc(bound, func(addr netip.Addr) bool { return !addr.IsLoopback() }) {
		return errors.New("give a --router for each address that may send to this feed")
	}
	config.Routers = feed.Routers{netip.MustParseAddr("127.0.0.1"): "", netip.IPv6Loopback(): ""}
	return nil
}

// hold replaces the file whole, since an operator may be reading it.
func (c *feedCommand) hold(list string, text []byte) (confirm string, err error) {
	if c.HeldDir == "" {
		if c.HeldDir, err = os.MkdirTemp("", "hopscope-feed-"); err != nil {
			return "", err
		}
	}
	path := filepath.Join(c.HeldDir, "held-"+list+".txt")
	if err := errors.Join(os.MkdirAll(c.HeldDir, 0o700), os.WriteFile(path+".new", text, 0o600)); err != nil {
		return "", err
	}
	confirm = fmt.Sprintf("hopscope targets set --server %s --list %s --allow-shrink %s", strings.Join(c.Server, ","), list, path)
	return confirm, os.Rename(path+".new", path)
}
