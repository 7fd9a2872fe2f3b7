package command

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hopscope/internal/agent/enrol"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/client/scrape"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// health reads what the agent counts anyway, and only when it is asked.
type health struct {
	uplinks []*uplink.Uplink
	// keeper is nil unless the agent enrols.
	keeper *enrol.Keeper
}

func (h health) handler() http.Handler {
	mux := scrape.Mux(h.metrics())
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := unready(total(h.uplinks), clock.Now()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}

// unready says why the agent's results do not reach the cluster.
func unready(s uplink.Stats, now clock.Time) error {
	switch {
	case s.Full:
		return errors.New("the spool is full, so probing is paused")
	case s.Heard == 0:
		return errors.New("the cluster has not yet taken a batch")
	case now.Sub(s.Heard) > api.SilentAfter:
		return fmt.Errorf("the cluster has taken no batch for %v", now.Sub(s.Heard).Round(time.Second))
	}
	return nil
}

// total sums an agent's uplinks. It has one for each egress.
func total(uplinks []*uplink.Uplink) (all uplink.Stats) {
	for _, up := range uplinks {
		s := up.Stats()
		all.Batches += s.Batches
		all.Results += s.Results
		all.Pending += s.Pending
		all.Unspooled += s.Unspooled
		all.SetAside += s.SetAside
		all.Full = all.Full || s.Full
		all.Thin = max(all.Thin, s.Thin)
		all.Heard = max(all.Heard, s.Heard)
	}
	return all
}

func (h health) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	add := promauto.With(prometheus.WrapRegistererWithPrefix("hopscope_agent_", registry))
	counter := func(name, help string, read func(uplink.Stats) float64) {
		add.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return read(total(h.uplinks)) })
	}
	gauge := func(name, help string, read func(uplink.Stats) float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(total(h.uplinks)) })
	}
	counter("results_acknowledged_total", "Results that the cluster has saved.", func(s uplink.Stats) float64 { return float64(s.Results) })
	counter("batches_acknowledged_total", "Batches that the cluster has saved.", func(s uplink.Stats) float64 { return float64(s.Batches) })
	counter("batches_set_aside_total", "Batches that were refused for good, or damaged.", func(s uplink.Stats) float64 { return float64(s.SetAside) })
	gauge("batches_pending", "Batches that wait in the spool.", func(s uplink.Stats) float64 { return float64(s.Pending) })
	gauge("steady_probes_thinned", "The share of its steady probes that the cluster asks it to leave unsent.", func(s uplink.Stats) float64 { return s.Thin })
	gauge("ready", "1 if /readyz passes.", func(s uplink.Stats) float64 {
		if unready(s, clock.Now()) != nil {
			return 0
		}
		return 1
	})
	if h.keeper != nil {
		gauge("credential_expiry_timestamp_seconds", "When its own credential ends, or 0 until the cluster has said.",
			func(uplink.Stats) float64 { return float64(max(h.keeper.Expires().Unix(), 0)) })
	}
	return registry
}
