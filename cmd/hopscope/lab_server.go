package main

import (
	"context"

	"hopscope/internal/lab/chaos"
)

// labServerCommand keeps faults out of the options of a real node.
type labServerCommand struct {
	Node  serverCommand `embed:""`
	Spoil string        `required:"" enum:"lag,differ" help:"The fault in this node's copies of shards: lag or differ."`
}

func (c *labServerCommand) Run(ctx context.Context) error {
	c.Node.tamper = chaos.Spoil(c.Spoil)
	return c.Node.Run(ctx)
}
