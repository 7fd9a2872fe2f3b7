package agent

import (
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/plan"
)

// Loss can pass for a router's limit for a while, just when a trial needs its replies most.
func TestARouterBehindLossIsAskedOnAllTheOrderedFlows(t *testing.T) {
	const flows, ttl, rate, from, to, seeds = 24, 3, 0.5, 60, 90, 8
	results := 0
	for seed := range uint64(seeds) {
		sc := distant(seed)
		sc.Events = []scenario.Event{{AtS: from, Kind: scenario.LinkLoss, Link: sc.Links[0].ID, From: sc.Links[0].A, Loss: 0.2}}
		w, a := watch(t, sc, from)
		var orders []plan.Order
		for _, ref := range a.refs()[:flows] {
			orders = append(orders, plan.Order{Flow: ref, TTL: ttl, Rate: rate})
		}
		w.order(a, orders...)
		w.runUntil(to)
		for _, o := range orders {
			sent, _ := a.hopTally(o.Flow, ttl, from)
			results += sent
		}
	}
	if ordered := seeds * flows * rate * (to - from); float64(results) < 0.7*ordered {
		t.Errorf("there are %d results of %v ordered probes", results, ordered)
	}
}
