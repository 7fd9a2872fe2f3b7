package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/lab/proc"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// startNodes starts the cluster on loopback, and returns the addresses of its voters and then its workers.
func (r *liveRun) startNodes() ([]string, error) {
	addrs, err := proc.FreeAddrs(r.Nodes + r.Workers)
	if err != nil {
		return nil, err
	}
	for i, addr := range addrs {
		name := fmt.Sprint("node", i+1)
		args := []string{"server", "--data", filepath.Join(r.dir, name), "--listen", addr, "--peers", strings.Join(addrs[:r.Nodes], ",")}
		if i >= r.Nodes {
			args = append(args, "--worker")
		}
		if r.TLS {
			args = append(args, "--secret-file", r.SecretFile)
		}
		node, err := r.start(proc.Cores{From: i * r.NodeCores, To: (i + 1) * r.NodeCores}, name, args...)
		if err != nil {
			return nil, err
		}
		r.nodes = append(r.nodes, node)
	}
	return addrs, nil
}

// retry repeats a call to the cluster until it succeeds, is refused for good,
// or half a minute has passed.
func retry(ctx context.Context, call func() error) error {
	start, warned := time.Now(), false
	for deadline := start.Add(30 * time.Second); ; {
		err := call()
		refusal, refused := errors.AsType[*api.Error](err)
		if err == nil || refused && refusal.HTTPStatus() < http.StatusTooManyRequests || time.Now().After(deadline) {
			return err
		}
		if !warned && time.Since(start) > 3*time.Second {
			warned = true
			slog.Warn("waiting up to 30 s for the cluster", "err", err)
		}
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

func status(ctx context.Context, c *client.Client, method, path string) (s api.Status, err error) {
	err = retry(ctx, func() error { return c.Do(ctx, method, path, nil, &s) })
	return s, err
}

// killNodes crashes the leader and then other voters, Kill in all.
func (r *liveRun) killNodes(ctx context.Context, at clock.Time) error {
	if !wait.Sleep(ctx, at.Sub(clock.Now())) {
		return context.Cause(ctx)
	}
	s, err := status(ctx, r.client, http.MethodGet, api.PathStatus)
	if err != nil {
		return err
	}
	leader := slices.Index(r.Servers, s.Leader)
	if leader < 0 {
		return fmt.Errorf("the leader %q is not one of this run's nodes", s.Leader)
	}
	for i := range r.Kill {
		victim := (leader + i) % r.Nodes
		r.nodes[victim].Kill()
		r.Log.Info("killed a node", "addr", r.Servers[victim], "leader", i == 0)
	}
	return nil
}
