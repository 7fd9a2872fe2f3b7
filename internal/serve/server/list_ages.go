package server

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

// parseMaxAge returns nil if the limit is to stay as it is, so that an edit by hand does not end a feed's alert.
func parseMaxAge(query url.Values) (*time.Duration, error) {
	if !query.Has(api.MaxAge) {
		return nil, nil
	}
	limit, err := time.ParseDuration(query.Get(api.MaxAge))
	if err != nil || limit < 0 {
		return nil, api.Errorf(api.Invalid, "%s must be a duration such as 48h, or 0", api.MaxAge)
	}
	return &limit, nil
}

func (n *Node) saveMaxAge(ctx context.Context, author string, name api.Setting, limit *time.Duration) error {
	var saved time.Duration
	n.inspect(func(s *state.State) { saved = s.MaxAges[name] })
	if limit == nil || *limit == saved {
		return nil
	}
	return n.saveChange(ctx, state.Command{Author: author, Partial: true}, state.Change{MaxAges: map[api.Setting]time.Duration{name: *limit}})
}

func (n *Node) listAges() (ages []state.ListAge) {
	if now, known := n.clocks.now(); known {
		n.inspect(func(s *state.State) { ages = s.ListAges(now) })
	}
	return ages
}

// ListsOverdue describes the lists that are past their limit, and reports whether any has one.
func (n *Node) ListsOverdue() (overdue []string, limited bool) {
	for _, a := range n.listAges() {
		limited = limited || a.Limit > 0
		if a.Overdue() {
			overdue = append(overdue, fmt.Sprintf("%s (not set for over %v)", a.Name, a.Limit))
		}
	}
	return overdue, limited
}

var (
	listAgeMetric    = prometheus.NewDesc("hopscope_list_age_seconds", "Time since a list was last set, changed or not.", []string{"list"}, nil)
	listMaxAgeMetric = prometheus.NewDesc("hopscope_list_max_age_seconds", "The age past which a list is overdue, if it has one.", []string{"list"}, nil)
)

type listMetrics struct{ node *Node }

func (listMetrics) Describe(to chan<- *prometheus.Desc) {
	to <- listAgeMetric
	to <- listMaxAgeMetric
}

func (m listMetrics) Collect(to chan<- prometheus.Metric) {
	for _, a := range m.node.listAges() {
		to <- prometheus.MustNewConstMetric(listAgeMetric, prometheus.GaugeValue, a.Age.Seconds(), string(a.Name))
		if a.Limit > 0 {
			to <- prometheus.MustNewConstMetric(listMaxAgeMetric, prometheus.GaugeValue, a.Limit.Seconds(), string(a.Name))
		}
	}
}
