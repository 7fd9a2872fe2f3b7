package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/model/api"
)

// Finish stops making results, delivers all that are left, and adds each node's account to the record.
func (c *Crowd) Finish(ctx context.Context) error {
	c.stopWriting()
	c.writing.Wait()
	for _, a := range c.everyAgent() {
		a.CutOff.Store(false)
	}
	for _, pending := c.Delivered(); pending > 0 && wait.Sleep(ctx, readEvery); {
		_, pending = c.Delivered()
	}
	c.stopReading()
	if err := c.resend(ctx); err != nil {
		return fmt.Errorf("delivering the last batches: %w", err)
	}
	c.signOff(ctx)
	if err := c.Call(ctx, "", http.MethodPost, api.PathSettle, nil); err != nil {
		return fmt.Errorf("waiting for the watermark: %w", err)
	}
	nodes := *c.servers.Load()
	accounts := make([]record.Account, len(nodes))
	// Links can be read only while the evidence is fresh, and an audit would take the cores that they need.
	for _, read := range []func(context.Context, *record.Account) error{c.counts, c.audit, c.series} {
		var reading errgroup.Group
		for i, node := range nodes {
			accounts[i].Node = node
			reading.Go(func() error {
				if err := read(ctx, &accounts[i]); err != nil {
					return fmt.Errorf("reading the account of %s: %w", node, err)
				}
				return nil
			})
		}
		if err := reading.Wait(); err != nil {
			return err
		}
	}
	c.Recorder.With(func(r *record.Record) { r.Final = append(r.Final, accounts...) })
	return nil
}

// signOff has each agent send one more batch. However long the backlog took,
// the evidence is then fresh enough for the links' counts to be read.
func (c *Crowd) signOff(ctx context.Context) {
	made := map[string]uint64{}
	var draining sync.WaitGroup
	for _, a := range c.everyAgent() {
		if a.step(); !a.excused {
			made[a.Name] = a.made
		}
		draining.Go(func() { a.drain(ctx) })
	}
	draining.Wait()
	c.Recorder.With(func(r *record.Record) { r.Made = made })
}

// resend repeats the batches whose fate no client learnt, as when a spool was
// lost, so that the totals can be exact. It repeats a sample of the others too.
func (c *Crowd) resend(ctx context.Context) error {
	to, err := c.dial("")
	if err != nil {
		return err
	}
	defer to.Close()
	var kept []*write
	c.Recorder.With(func(*record.Record) {
		for n := range len(c.writes.byKey) {
			if w := c.writes.at(n); w.body != nil {
				kept = append(kept, w)
			}
		}
	})
	var group errgroup.Group
	group.SetLimit(16 + len(kept)/4096)
	for _, w := range kept {
		request := client.Request{Method: http.MethodPost, Path: api.PathBatches, Body: w.body, Header: api.Sender{Backlog: true}.SetHeaders}
		group.Go(func() error {
			return persist(ctx, func() error {
				var ack api.Ack
				if err := to.Call(ctx, request, &ack); !c.writes.settle(w, ack, err) {
					return err
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func (c *Crowd) counts(ctx context.Context, a *record.Account) error {
	return errors.Join(
		c.Call(ctx, a.Node, http.MethodGet, api.PathStatus, &a.Status),
		c.Call(ctx, a.Node, http.MethodGet, api.PathAgents, &a.Agents),
		c.links(ctx, a),
	)
}

func (c *Crowd) audit(ctx context.Context, a *record.Account) error {
	to, err := c.dial(a.Node)
	if err != nil {
		return err
	}
	defer to.Close()
	return persist(ctx, func() error { return audit(ctx, to, &a.Audit) })
}

func audit(ctx context.Context, node *client.Client, report *api.Audit) error {
	lines, err := node.Stream(ctx, api.PathAudit)
	if err != nil {
		return err
	}
	defer lines.Close()
	for decoder := json.NewDecoder(lines); err == nil && !report.Done; {
		err = decoder.Decode(report)
	}
	return err
}

func (c *Crowd) links(ctx context.Context, a *record.Account) error {
	to, err := c.dial(a.Node)
	if err != nil {
		return err
	}
	defer to.Close()
	// Pages overlap, since the rest move up when an unused link is forgotten.
	const stride = api.MaxPageSize * 3 / 4
	for offset := 0; ; offset += stride {
		var page struct{ Links []record.LinkCount }
		path := fmt.Sprintf("%s?limit=%d&offset=%d", api.PathLinks, api.MaxPageSize, offset)
		if err := persist(ctx, func() error { return to.Do(ctx, http.MethodGet, path, nil, &page) }); err != nil || len(page.Links) == 0 {
			return err
		}
		a.Links = append(a.Links, page.Links...)
	}
}
