package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

type auditCommand struct {
	clusterFlags
	ChecksumsOnly bool `help:"Check and repair the files, and replay nothing."`
	JSON          bool `help:"Print one JSON object for each node."`
}

// Run audits one node at a time, since a replay takes as much memory and CPU as
// the node's own engine.
func (c *auditCommand) Run(ctx context.Context) error {
	var status api.Status
	if err := c.get(ctx, api.PathStatus, &status); err != nil {
		return readFailure(err, c.JSON)
	}
	var nodes []string
	for _, node := range status.Nodes {
		nodes = append(nodes, node.Addr)
	}
	if len(nodes) == 1 {
		// A lone node may know itself by an address that only it can use.
		answers := func(node string) bool { return c.at(node).get(ctx, api.PathStatus, &status) == nil }
		nodes[0] = c.Server[max(0, slices.IndexFunc(c.Server, answers))]
	}
	var errs []error
	for i, node := range nodes {
		err := c.audit(ctx, node)
		// A worker holds nothing that the voters lack, and a restore starts it last.
		if member := status.Nodes[i]; member.Worker && !member.Up && errors.Is(err, client.ErrUnreachable) {
			fmt.Fprintf(os.Stderr, "%s: this worker is down, and is left out.\n", node)
		} else if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", node, err))
		}
	}
	return errors.Join(errs...)
}

func (c *auditCommand) audit(ctx context.Context, node string) error {
	one, err := c.at(node).Client()
	if err != nil {
		return err
	}
	defer one.Close()
	path := api.PathAudit
	if c.ChecksumsOnly {
		path += "?" + api.ChecksumsOnly
	}
	lines, err := one.Stream(ctx, path)
	if err != nil {
		return err
	}
	defer lines.Close()
	var report api.Audit
	for decoder := json.NewDecoder(lines); !report.Done; {
		if report.At != 0 {
			fmt.Fprintf(os.Stderr, "%s: at entry %d of %d\n", node, report.At, report.To)
		} else if report.Checked != 0 {
			fmt.Fprintf(os.Stderr, "%s: checked %d MiB\n", node, report.Checked>>20)
		}
		if err := decoder.Decode(&report); err != nil {
			return fmt.Errorf("the audit broke off: %w", err)
		}
	}
	return c.show(node, &report)
}

func (c *auditCommand) show(node string, report *api.Audit) (err error) {
	switch {
	case c.JSON:
		err = printJSON(report)
	case c.ChecksumsOnly:
		_, err = fmt.Printf("%s: checked %d bytes. Repaired %d files, and could not repair %d.\n", node, report.Checked, len(report.Repaired), len(report.Damage))
	default:
		_, err = fmt.Printf("%s: entries %d to %d. Recounted %d results in %d batches, after %d from a checkpoint. Reproduced %d answers. %d problems.\n",
			node, report.From+1, report.To, report.Recounted, report.Batches, report.Inherited, report.Reproduced, len(report.Problems))
	}
	if report.Unchecked > 0 {
		fmt.Fprintf(os.Stderr, "%s: could not check %d answers. After an upgrade, or a solver that skipped the log, a replay goes on only from the next checkpoint.\n", node, report.Unchecked)
	}
	for _, file := range report.Repaired {
		fmt.Fprintf(os.Stderr, "%s: repaired %s\n", node, file)
	}
	for _, damage := range report.Damage {
		err = errors.Join(err, fmt.Errorf("%s; it was counted before it rotted", damage.Text))
	}
	for _, problem := range report.Problems {
		err = errors.Join(err, errors.New(problem))
	}
	return err
}
