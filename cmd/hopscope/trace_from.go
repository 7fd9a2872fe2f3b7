package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"hopscope/internal/agent"
	"hopscope/internal/client/cli"
	"hopscope/internal/model/api"
)

// fromSite has the cluster do the trace.
func (c *traceCommand) fromSite(ctx context.Context) error {
	switch {
	case len(c.Server) == 0:
		return errors.New("--from needs --server")
	case len(c.Target) != 1 || c.Targets != "":
		return errors.New("--from takes one target")
	case len(c.Forbidden) > 0 || c.NoIPOptions || c.Rate != agent.DefaultRate:
		return errors.New("--forbidden, --rate and --no-ip-options do not go with --from: the site's agent keeps to its own")
	case c.Timeout <= 0:
		return errors.New("--timeout must be above 0")
	}
	target, err := resolveTarget(ctx, c.Target[0])
	if err != nil {
		return err
	}
	asked := api.TraceRequest{Site: c.From, Target: target.Prefix.String(), TimeoutS: c.Timeout.Seconds()}
	if target.Addr.IsValid() {
		asked.Target = target.Addr.String()
	}
	body, err := json.Marshal(asked)
	if err != nil {
		return err
	}
	var result json.RawMessage
	cluster := clusterFlags{Cluster: cli.Cluster{Server: c.Server, SecretFile: c.SecretFile}}
	if err := cluster.command(ctx, http.MethodPost, api.PathTraces, body, &result); err != nil {
		return readFailure(err, c.JSON)
	}
	if c.JSON {
		return printJSON(result)
	}
	var trace api.Trace
	if err := json.Unmarshal(result, &trace); err != nil {
		return err
	}
	return printText(fmt.Sprintf("From %s at %s:\n%s", trace.Agent, trace.Site, trace.Picture))
}
