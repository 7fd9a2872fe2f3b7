package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

type credentialTokenCommand struct {
	SecretFile string `required:"" placeholder:"FILE" help:"The cluster's secret."`
	Name       string `required:"" help:"What to call the token, such as the rollout that it is for."`
	Agents     uint32 `required:"" placeholder:"N" help:"The most agents that may enrol with it."`
	Site       string `help:"The only site whose agents may."`
	Days       uint16 `default:"7" help:"How long they may. Those that have enrolled go on afterwards."`
	TakeOver   bool   `help:"Let it enrol the names of agents that have issued credentials, to move those over."`
	File       string `arg:"" help:"The file to create. Give it to agents as --secret-file."`
}

func (c *credentialTokenCommand) Run(context.Context) error {
	if err := checkClaims(c.Name, c.Site, c.Days); err != nil {
		return err
	}
	if c.Agents == 0 {
		return errors.New("--agents must be 1 or more")
	}
	secret, err := auth.Load(c.SecretFile)
	if err != nil {
		return err
	}
	token, err := secret.IssueToken(c.Name, c.Site, time.Now().AddDate(0, 0, int(c.Days)), auth.Terms{Agents: int(c.Agents), TakeOver: c.TakeOver})
	if err != nil {
		return err
	}
	return saveIssued(c.File, token)
}

type credentialListCommand struct {
	clusterFlags
	JSON bool `help:"Print a JSON array."`
}

func (c *credentialListCommand) Run(ctx context.Context) error {
	holders, err := c.holders(ctx)
	if err != nil {
		return readFailure(err, c.JSON)
	}
	if c.JSON {
		return printJSON(holders)
	}
	table := newTable()
	fmt.Fprintln(table, "ID\tROLE\tNAME\tSITE\tSTATE\tEXPIRES\tENROLLED\tBY TOKEN")
	for _, h := range holders {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			h.ID, h.Role, h.Name, cmp.Or(h.Site, "-"), h.State, timeOr(h.Expires, "never"), timeOr(h.Enrolled, "-"), cmp.Or(h.Token, "-"))
	}
	return table.Flush()
}

// holders asks every node, since only those that were shown an issued credential know of it.
func (c *credentialListCommand) holders(ctx context.Context) ([]api.Holder, error) {
	byID := map[string]api.Holder{}
	var failures []error
	for _, node := range c.Server {
		var holders []api.Holder
		if err := c.at(node).get(ctx, api.PathCredentials, &holders); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", node, err))
		}
		for _, h := range holders {
			byID[h.ID] = h
		}
	}
	if len(failures) == len(c.Server) {
		return nil, errors.Join(failures...)
	}
	for _, err := range failures {
		fmt.Fprintln(os.Stderr, "Warning: issued credentials that only one node has seen may be missing:", err)
	}
	return slices.SortedFunc(maps.Values(byID), api.CompareHolders), nil
}

func timeOr(t time.Time, none string) string {
	if t.IsZero() {
		return none
	}
	return t.Format(time.RFC3339)
}
