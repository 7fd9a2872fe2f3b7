package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/command"
	"hopscope/internal/agent/rawsock"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

type traceCommand struct {
	Target []string `arg:"" optional:"" help:"Addresses, prefixes or host names."`
	JSON   bool     `help:"Print one JSON object."`
	command.ProbeFlags
	Timeout time.Duration `default:"5m" help:"Stop after this long, and print what was found."`

	From       string   `placeholder:"SITE" help:"Have an agent at this site do it. That needs --server, and an admin's credential."`
	Server     []string `placeholder:"HOST:PORT" help:"Nodes of the cluster, for --from."`
	SecretFile string   `placeholder:"FILE" help:"The cluster's secret, or a credential issued from it."`
}

func (c *traceCommand) Run(ctx context.Context) error {
	if c.From != "" {
		return c.fromSite(ctx)
	}
	cfg, err := c.Load()
	if err != nil {
		return err
	}
	for _, text := range c.Target {
		t, err := resolveTarget(ctx, text)
		if err != nil {
			return err
		}
		cfg.Targets = append(cfg.Targets, t)
	}
	if len(cfg.Targets) == 0 {
		return errors.New("name at least one target")
	}
	conn, err := rawsock.Open(rawsock.Options{FirstPort: agent.FirstPort, Rate: c.Rate})
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	survey, seconds := agent.NewSurvey(cfg, clock.Now()), 0
	survey.Run(ctx, conn, func() {
		if seconds++; seconds%5 == 0 || seconds == 2 && !c.JSON {
			fmt.Fprintf(os.Stderr, "%d s: %d links from %d probes\n", seconds, len(survey.Map().Links), survey.Sent())
		}
	})
	if c.JSON {
		return printJSON(survey.Map())
	}
	return printText(survey.Map().Picture())
}

// resolveTarget reads text as a line of a targets file, unless it is a host's name.
func resolveTarget(ctx context.Context, text string) (plan.Target, error) {
	if !strings.ContainsAny(text, ":/") && strings.Trim(text, "0123456789.") != "" {
		addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", text)
		if err != nil {
			return plan.Target{}, fmt.Errorf("target %q: %w", text, err)
		}
		return plan.Target{Addr: addrs[0].Unmap()}, nil
	}
	targets, err := listfile.Targets("target", strings.NewReader(text))
	if err != nil {
		return plan.Target{}, err
	}
	if len(targets) != 1 {
		return plan.Target{}, fmt.Errorf("target %q is not one address, prefix or host name", text)
	}
	return targets[0], nil
}
