// Package fleet lets many agents share a process, each with its own spool and connection.
package fleet

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/agent/uplink"
	"hopscope/internal/client"
	"hopscope/internal/model/auth"
)

// Cluster says where agents report to, and where they spool meanwhile.
type Cluster struct {
	Servers    []string
	Credential *auth.Credential
	Dir        string
}

// Uplinks has one uplink for each agent.
type Uplinks struct {
	Each    []*uplink.Uplink
	clients []*client.Client
}

// Connect opens n uplinks. They must be closed.
func (c Cluster) Connect(n int) (*Uplinks, error) { return c.ConnectFrom(make([]time.Duration, n)) }

// ConnectFrom is Connect for agents that are each some round trip away from the nodes.
func (c Cluster) ConnectFrom(roundTrips []time.Duration) (*Uplinks, error) {
	// Thousands of agents would each warn of the same outage.
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	u := &Uplinks{}
	for i, roundTrip := range roundTrips {
		if err := u.connect(c, filepath.Join(c.Dir, strconv.Itoa(i)), roundTrip, log); err != nil {
			stopped, stop := context.WithCancel(context.Background())
			stop()
			return nil, errors.Join(err, u.Close(stopped))
		}
	}
	return u, nil
}

func (u *Uplinks) connect(to Cluster, dir string, roundTrip time.Duration, log *slog.Logger) error {
	c, err := client.New(to.Servers, to.Credential)
	if err != nil {
		return err
	}
	if roundTrip > 0 {
		c.Intercept(func(next http.RoundTripper) http.RoundTripper { return &distant{next: next, roundTrip: roundTrip} })
	}
	u.clients = append(u.clients, c)
	up, err := uplink.Open(dir, c, uplink.Options{Log: log})
	if err == nil {
		u.Each = append(u.Each, up)
	}
	return err
}

// Stats adds up the uplinks' counts and latencies. It works after Close too.
func (u *Uplinks) Stats() (total uplink.Stats) {
	for _, up := range u.Each {
		s := up.Stats()
		total.Batches += s.Batches
		total.Results += s.Results
		total.Pending += s.Pending
		total.SetAside += s.SetAside
		total.Latency.Merge(&s.Latency)
	}
	return total
}

// Close sends what is pending until ctx ends.
func (u *Uplinks) Close(ctx context.Context) error {
	var group errgroup.Group
	for _, up := range u.Each {
		group.Go(func() error { return up.Close(ctx) })
	}
	err := group.Wait()
	for _, c := range u.clients {
		c.Close()
	}
	return err
}
