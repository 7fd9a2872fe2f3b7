package alert

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/names"
	"hopscope/internal/serve/server"
)

const alertmanagerPath = "/api/v2/alerts"

// Config says where alerts go.
type Config struct {
	Alertmanagers, Webhooks []string
	// Cluster starts every key, and must be the same on every node.
	Cluster string
	// PageURL is the address of the web view.
	PageURL string
	Log     *slog.Logger
	// Run sets names.
	names func() names.Table
}

// Validate checks the addresses. It does not quote them, since they may hold secrets.
func (c *Config) Validate() error {
	for _, address := range slices.Concat(c.Alertmanagers, c.Webhooks) {
		if !isWebAddress(address) {
			return errors.New("each --alertmanager and --webhook must be a URL that starts with http:// or https://")
		}
	}
	if c.PageURL != "" && !isWebAddress(c.PageURL) {
		return errors.New("--page-url must be a URL that starts with http:// or https://")
	}
	return nil
}

func isWebAddress(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
}

// Run sends a node's alerts until ctx ends. The config must be valid.
func Run(ctx context.Context, node *server.Node, config Config) {
	config.names = node.Names
	var deliveries sync.WaitGroup
	for _, r := range config.receivers(node.Metrics()) {
		r.tracker.Node = node.Addr()
		deliveries.Go(func() { r.run(ctx, reader(node), node.Answers) })
	}
	deliveries.Wait()
}

func reader(node *server.Node) func(context.Context) Reading {
	// skew carries cluster time through a loss of quorum.
	var skew time.Duration
	dated := false
	return func(ctx context.Context) (r Reading) {
		view, err := node.Read(ctx)
		if r.Now = clock.Now().Add(skew); err == nil {
			r = Reading{Now: view.Now, Answer: view.Answer(view.Now), Changes: view.Changes, Past: view.Past, Last: view.Verdict}
			skew, dated, err = view.Now.Sub(clock.Now()), true, view.Fresh()
		} else if !dated {
			r.Now, r.Guessed = node.GuessTime(), true
		}
		r.Refusal, _ = errors.AsType[*api.Error](err)
		r.FirstToExpire = node.FirstToExpire()
		r.ListsOverdue, r.ListsLimited = node.ListsOverdue()
		r.Leads, r.Term, r.Outside = node.IsLeader(), node.Term(), node.IsOutside()
		return r
	}
}

func (c *Config) receivers(metrics prometheus.Registerer) (receivers []*receiver) {
	failing := promauto.With(metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "hopscope_alert_delivery_failing", Help: "1 while alerts wait for a receiver that will not take them.",
	}, []string{"receiver"})
	add := func(name string, r *receiver) {
		r.receipts = map[string]*receipt{}
		r.log, r.failing = c.Log.With("receiver", name), failing.WithLabelValues(name)
		receivers = append(receivers, r)
	}
	for i, address := range c.Alertmanagers {
		address = strings.TrimSuffix(strings.TrimSuffix(address, "/"), alertmanagerPath) + alertmanagerPath
		add(fmt.Sprint("alertmanager-", i+1), &receiver{
			url: address, format: c.forAlertmanager,
			// It forgets its alerts when it restarts, perhaps before it has passed an end on.
			outbox: outbox{identify: func(a *Alert) string { return fmt.Sprint(c.labels(a)) }, repeat: 30 * time.Second, repeatEndsFor: 5 * time.Minute},
		})
	}
	for i, address := range c.Webhooks {
		add(fmt.Sprint("webhook-", i+1), &receiver{
			url: address, format: c.forWebhook, outbox: outbox{identify: (*Alert).key, repeat: 5 * time.Minute, leaderOnly: true, byKey: true},
		})
	}
	return receivers
}
