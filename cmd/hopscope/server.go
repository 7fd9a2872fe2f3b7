package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"time"

	"hopscope/internal/base/hugeheap"
	"hopscope/internal/base/memory"
	"hopscope/internal/client/cli"
	"hopscope/internal/engine"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/serve/alert"
	"hopscope/internal/serve/archive"
	"hopscope/internal/serve/server"
	"hopscope/internal/serve/web"
	"hopscope/internal/tier"
)

type serverCommand struct {
	Data       string   `required:"" placeholder:"DIR" help:"Where this node keeps its log and checkpoints."`
	Listen     string   `required:"" placeholder:"HOST:PORT" help:"The one port for agents, readers and other nodes."`
	Peers      []string `placeholder:"HOST:PORT" help:"Every voter, this one included. Without it, a cluster of one."`
	Advertise  string   `placeholder:"HOST:PORT" help:"This node's entry in --peers, if that cannot be told from --listen."`
	Worker     bool     `help:"Join --peers without a vote, to take a share of the agents and readers. Two or more take all inference off the voters."`
	SecretFile string   `placeholder:"FILE" help:"The cluster's secret, or a node's credential. Needed unless every address is loopback."`
	ASNFile    string   `placeholder:"FILE" help:"A prefix, its AS number and an optional name on each line. It replaces the cluster's list."`

	Alertmanager cli.URLs `placeholder:"URL" help:"Send alerts to these Alertmanagers. Give every node the same list."`
	Webhook      cli.URLs `placeholder:"URL" help:"Post alerts as JSON to these addresses. Give every node the same list."`
	ClusterName  string   `default:"hopscope" help:"Starts every alert's key. Give every node the same name."`
	PageURL      string   `placeholder:"URL" help:"The web view's address, for links in alerts. The default is this node's."`

	KeepHistory       time.Duration `default:"864h" help:"Keep series, route changes and past verdicts this long. Give every node the same."`
	RemoteWrite       string        `placeholder:"URL" help:"Send each minute's series to this receiver of Prometheus remote write. Give every node the same."`
	RemoteWriteSeries []string      `default:"site,asn,prefix,link" enum:"site,asn,prefix,link" help:"The kinds of series to send."`

	Retain             time.Duration `default:"24h" help:"Keep raw evidence this long, if the disk has room."`
	CheckpointInterval time.Duration `default:"2m" help:"Longest time between checkpoints. A busy node saves them sooner."`
	MemoryLimit        memory.Size   `placeholder:"SIZE" help:"The most that this process holds in all, such as 6GiB. The default is 85% of its cgroup's limit, or of the machine's memory."`
	Shards             int           `help:"Shards that may work at one time on this node. The default is one for each core, up to 8."`
	ForceAlone         bool          `help:"After losing a majority for good, become a cluster of one. Acknowledged evidence may be lost."`
	ClockSkew          time.Duration `hidden:"" help:"Pretend that this machine's clock is off by so much."`
	LogLevel           slog.Level    `default:"info" help:"One of debug, info, warn or error."`

	// tamper is set only by the lab.
	tamper func(*tier.Copy, *tier.Item) *tier.Item
}

const (
	spareThreads = 4
	mostHugeHeap = 8 << 30
)

func (c *serverCommand) Run(ctx context.Context) error {
	cli.OutliveHangUps(ctx, slog.Default())
	credential, err := auth.Load(c.SecretFile)
	if err != nil {
		return err
	}
	config := server.Config{
		Ledger: ledger.Config{
			Dir: c.Data, Listen: c.Listen, Advertise: c.Advertise, Peers: c.Peers,
			Worker: c.Worker, ForceAlone: c.ForceAlone, Retain: c.Retain, ClockSkew: c.ClockSkew,
		},
		Credential:         credential,
		Started:            time.Now(),
		Engine:             engine.Config{Shards: c.Shards},
		Tamper:             c.tamper,
		CheckpointInterval: c.CheckpointInterval,
		KeepHistory:        c.KeepHistory,
		RemoteWrite:        archive.Remote{URL: c.RemoteWrite, Kinds: c.RemoteWriteSeries, Cluster: c.ClusterName},
		Log:                slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel})),
	}
	if c.ASNFile != "" {
		if config.Networks, err = readSetting(api.Networks, c.ASNFile, 0); err != nil {
			return err
		}
	}
	if config.Memory, err = c.keepMemory(ctx); err != nil {
		return err
	}
	// While every thread that Go allows is inferring, a packet waits 10 ms or more to be noticed,
	// at each of a commit's hops. The kernel runs a spare thread as soon as it wakes.
	if cores := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" {
		config.Engine.Shards = cmp.Or(c.Shards, min(cores, server.MostShards))
		runtime.GOMAXPROCS(cores + spareThreads)
	}
	alerts := alert.Config{Alertmanagers: c.Alertmanager, Webhooks: c.Webhook, Cluster: c.ClusterName, PageURL: c.PageURL, Log: config.Log}
	if err := cmp.Or(alerts.Validate(), config.RemoteWrite.Validate()); err != nil {
		return err
	}
	if c.KeepHistory < time.Hour {
		return errors.New("--keep-history must be at least 1h")
	}
	for {
		if err := runNode(ctx, config, alerts); !errors.Is(err, ledger.ErrStray) || ctx.Err() != nil {
			return err
		}
	}
}

func (c *serverCommand) keepMemory(ctx context.Context) (_ *memory.Budget, err error) {
	limit := c.MemoryLimit
	if limit == 0 {
		if limit, err = memory.DefaultLimit(); err != nil {
			return nil, fmt.Errorf("%w; give --memory-limit", err)
		}
	}
	hugeheap.Reserve(int(min(limit, mostHugeHeap)))
	budget := memory.New(limit)
	go budget.Run(ctx, os.Getenv("GOGC") != "")
	return budget, nil
}

func runNode(ctx context.Context, config server.Config, alerts alert.Config) error {
	node, err := server.Open(config)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	web.Mount(node)
	alerts.PageURL = cmp.Or(alerts.PageURL, config.Credential.Scheme()+"://"+reachable(node.Addr()))
	go alert.Run(ctx, node, alerts)
	return node.Run(ctx)
}

// reachable puts this machine's name in an address that stands for all its interfaces.
func reachable(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if name, err := os.Hostname(); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort(name, port)
	}
	return addr
}
