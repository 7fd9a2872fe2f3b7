package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
)

type clusterListCommand struct {
	clusterFlags
	JSON bool `help:"Print JSON."`
}

func (c *clusterListCommand) Run(ctx context.Context) error {
	var errs []error
	replicas := []ledger.Status{}
	nodes := slices.Clone(c.Server)
	for i := 0; i < len(nodes); i++ {
		var s ledger.Status
		if err := c.at(nodes[i]).get(ctx, api.PathReplica, &s); err != nil {
			errs = append(errs, fmt.Errorf("%s is left out: %w", nodes[i], err))
			continue
		}
		if slices.ContainsFunc(replicas, func(seen ledger.Status) bool { return seen.Self == s.Self }) {
			continue
		}
		replicas = append(replicas, s)
		for _, m := range s.Members {
			if m.Addr != s.Self && !slices.Contains(nodes, m.Addr) {
				nodes = append(nodes, m.Addr)
			}
		}
	}
	// A node that is down is what this command is for, so it fails only if none answers.
	if len(replicas) == 0 {
		return errors.Join(errs...)
	}
	for _, err := range errs {
		fmt.Fprintln(os.Stderr, err)
	}
	if c.JSON {
		return printJSON(replicas)
	}
	table := newTable()
	fmt.Fprintln(table, "NODE\tROLE\tLEADER\tTERM\tAPPLIED\tCHECKPOINT\tDISK\tWAITING FOR")
	for _, s := range replicas {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d MiB\t%s\n",
			s.Self, s.Role, s.Leader, s.Term, s.Applied, s.Disk.Checkpoint, s.Disk.Bytes>>20, waitingFor(&s))
	}
	return table.Flush()
}

// waitingFor adds a full disk, with which a node still serves reads.
func waitingFor(s *ledger.Status) string {
	if !s.Disk.Full {
		return s.Waiting
	}
	return strings.TrimSuffix("room on its disk, which is full; "+s.Waiting, "; ")
}
