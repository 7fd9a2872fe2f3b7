package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"

	"hopscope/internal/model/api"
)

type clusterCommands struct {
	List        clusterListCommand        `cmd:"" help:"Show what each node says of itself. Works without a quorum."`
	Add         clusterAddCommand         `cmd:"" help:"Add a running node, or change a member's role."`
	Remove      clusterRemoveCommand      `cmd:"" help:"Take a node out of the cluster."`
	Replace     clusterReplaceCommand     `cmd:"" help:"Give a running node the place of an old one."`
	Drain       clusterDrainCommand       `cmd:"" help:"Make the one node at --server safe to stop."`
	Shards      clusterShardsCommand      `cmd:"" help:"Show which nodes run each part of inference."`
	Move        clusterMoveCommand        `cmd:"" help:"Move one copy of a shard to another node."`
	Recover     clusterRecoverCommand     `cmd:"" help:"Resume with the majority at --server, without the voters or disks that it waits for."`
	RetireSite  clusterRetireSiteCommand  `cmd:"" help:"Stop counting a closed site as behind."`
	RetireAgent clusterRetireAgentCommand `cmd:"" help:"Stop listing an agent that is gone."`
}

type clusterAddCommand struct {
	clusterFlags
	Worker bool   `help:"Give it no vote."`
	Node   string `arg:"" placeholder:"HOST:PORT" help:"The node, already started with --peers."`
}

func (c *clusterAddCommand) Run(ctx context.Context) error {
	return c.join(ctx, api.Join{Addr: c.Node, Worker: c.Worker})
}

type clusterReplaceCommand struct {
	clusterFlags
	Old string `arg:"" help:"The member to remove."`
	New string `arg:"" help:"The node to take its place, already started with --peers."`
}

func (c *clusterReplaceCommand) Run(ctx context.Context) error {
	return c.join(ctx, api.Join{Addr: c.New, Replaces: c.Old})
}

func (f *clusterFlags) join(ctx context.Context, join api.Join) error {
	body, err := json.Marshal(join)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Adding %s. A voter must be running, and copy the cluster's state, before this ends.\n", join.Addr)
	return f.command(ctx, http.MethodPost, api.PathNodes, body, nil)
}

type clusterRemoveCommand struct {
	clusterFlags
	Node string `arg:"" help:"The member, as status lists it."`
}

func (c *clusterRemoveCommand) Run(ctx context.Context) error {
	return c.command(ctx, http.MethodDelete, api.PathNodes+"/"+url.PathEscape(c.Node), nil, nil)
}

type clusterDrainCommand struct {
	clusterFlags
}

func (c *clusterDrainCommand) Run(ctx context.Context) error {
	if len(c.Server) != 1 {
		return errors.New("--server must name the one node to drain")
	}
	if err := c.command(ctx, http.MethodPost, api.PathDrain, nil, nil); err != nil {
		return err
	}
	_, err := fmt.Printf("%s is drained, and safe to stop.\n", c.Server[0])
	return err
}

type clusterRetireSiteCommand struct {
	clusterFlags
	Site string `arg:"" help:"The site's name."`
}

func (c *clusterRetireSiteCommand) Run(ctx context.Context) error {
	return c.command(ctx, http.MethodDelete, api.PathSites+"/"+url.PathEscape(c.Site), nil, nil)
}

type clusterRetireAgentCommand struct {
	clusterFlags
	Agent string `arg:"" help:"The agent's name."`
}

func (c *clusterRetireAgentCommand) Run(ctx context.Context) error {
	return c.command(ctx, http.MethodDelete, api.PathAgents+"/"+url.PathEscape(c.Agent), nil, nil)
}
