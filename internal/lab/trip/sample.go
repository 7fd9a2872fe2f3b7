// Package trip shows where a run's time goes. A Sampler notes what nodes tell of themselves, and a Run makes tables of the notes.
package trip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/timing"
)

const (
	sampleEvery = time.Second
	// profileFor spans many cuts, even on a cluster that is far behind.
	profileFor = 25 * time.Second
)

// Sample is one line of a sampler's file. It has a node's reading, or a machine's, or why there was none.
type Sample struct {
	Source  string          `json:"source"`
	At      clock.Time      `json:"at"`
	Node    *timing.Reading `json:"node,omitempty"`
	Machine *timing.Machine `json:"machine,omitempty"`
	Error   string          `json:"error,omitempty"`
}

// Sampler writes a Sample of each source every second.
type Sampler struct {
	Nodes      []string
	Credential *auth.Credential
	// Machine, if set, is the name under which this machine is sampled too.
	Machine string
	// Each node's CPU and heap profiles are saved in ProfileDir, at each of the times ProfileAt after Start.
	Start      clock.Time
	ProfileAt  []time.Duration
	ProfileDir string
}

// Run samples until ctx ends. A node that is down is noted, and asked again.
func (s Sampler) Run(ctx context.Context, w io.Writer) error {
	out := &sampleWriter{encoder: json.NewEncoder(w)}
	clients := map[string]*client.Client{}
	for _, node := range s.Nodes {
		c, err := client.NewOfOne(node, s.Nodes, s.Credential)
		if err != nil {
			return err
		}
		defer c.Close()
		clients[node] = c
	}
	var jobs errgroup.Group
	for node, c := range clients {
		jobs.Go(func() error { return out.follow(ctx, node, nodeReader(ctx, c)) })
		for _, after := range s.ProfileAt {
			jobs.Go(func() error { return s.profile(ctx, c, node, after) })
		}
	}
	if s.Machine != "" {
		jobs.Go(func() error { return out.follow(ctx, s.Machine, readMachine) })
	}
	return jobs.Wait()
}

func nodeReader(ctx context.Context, c *client.Client) func() (Sample, error) {
	var next uint64
	return func() (Sample, error) {
		reading := new(timing.Reading)
		if err := c.Do(ctx, http.MethodGet, fmt.Sprint(timing.Path, "?from=", next), nil, reading); err != nil {
			return Sample{}, err
		}
		next = reading.Next
		return Sample{Node: reading}, nil
	}
}

func readMachine() (Sample, error) {
	machine, err := timing.ReadMachine()
	return Sample{Machine: &machine}, err
}

type sampleWriter struct {
	mu      sync.Mutex
	encoder *json.Encoder
}

func (w *sampleWriter) follow(ctx context.Context, source string, read func() (Sample, error)) error {
	for {
		sample, err := read()
		if err != nil {
			sample.Error = err.Error()
		}
		sample.Source, sample.At = source, clock.Now()
		if ctx.Err() == nil {
			if err := w.write(&sample); err != nil {
				return err
			}
		}
		if !wait.Sleep(ctx, sampleEvery) {
			return nil
		}
	}
}

func (w *sampleWriter) write(sample *Sample) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.encoder.Encode(sample)
}

func (s Sampler) profile(ctx context.Context, c *client.Client, node string, after time.Duration) error {
	if !wait.Sleep(ctx, s.Start.Add(after).Sub(clock.Now())) {
		return nil
	}
	save := func(kind, path string) error {
		var profile []byte
		if err := c.Call(ctx, client.Request{Method: http.MethodGet, Path: path, Timeout: 3 * profileFor}, &profile); err != nil {
			slog.Warn("a node gave no profile", "node", node, "kind", kind, "at", after, "err", err)
			return nil
		}
		name := fmt.Sprintf("%s-%s-%.0f.prof", kind, strings.ReplaceAll(node, ":", "-"), after.Seconds())
		return os.WriteFile(filepath.Join(s.ProfileDir, name), profile, 0o666)
	}
	return errors.Join(save("cpu", fmt.Sprint("/debug/pprof/profile?seconds=", profileFor.Seconds())), save("heap", "/debug/pprof/heap"))
}
