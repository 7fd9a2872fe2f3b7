// Package lab runs Hopscope against an emulated network: as processes on the
// wall clock, or in one process in virtual time.
package lab

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/netip"

	"hopscope/internal/client"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

// This file is all that the product is told of a scenario. The rest reaches it as packets.

// targets lists each prefix once, as a cluster requires. A second target in a
// prefix stands for its own address.
func targets(sc *scenario.Scenario) []plan.Target {
	var list []plan.Target
	listed := make(map[netip.Prefix]bool, len(sc.Prefixes))
	for _, t := range sc.Targets() {
		if listed[t.Prefix] {
			t.Prefix = netip.PrefixFrom(t.Addr, t.Addr.BitLen())
		}
		if !listed[t.Prefix] {
			list, listed[t.Prefix] = append(list, t), true
		}
	}
	return list
}

func networks(sc *scenario.Scenario) []listfile.Network {
	var list []listfile.Network
	for _, n := range sc.Networks() {
		list = append(list, listfile.Network{Prefix: n.Prefix, ASN: n.ASN})
	}
	return list
}

// AgentRate is each agent's packets a second. With no limit set, it is the usual rate.
func AgentRate(sc *scenario.Scenario) float64 {
	return cmp.Or(sc.ProbesPerAgentPerS, scenario.New().ProbesPerAgentPerS)
}

// Publish replaces a cluster's targets and AS list with the scenario's. It
// waits for a cluster that is still forming.
func Publish(ctx context.Context, c *client.Client, sc *scenario.Scenario) error {
	var networkFile []byte
	for _, n := range sc.Networks() {
		networkFile = fmt.Appendln(networkFile, n.Prefix, n.ASN)
	}
	put := func(setting api.Setting, file []byte) error {
		err := retry(ctx, func() error {
			return c.Do(ctx, http.MethodPut, api.PathSettings+string(setting)+"?"+api.AllowEmpty+"&"+api.AllowShrink, file, nil)
		})
		if err != nil {
			return fmt.Errorf("setting the cluster's %s: %w", setting, err)
		}
		return nil
	}
	// A scenario with no AS numbers leaves the cluster the list that it was started with.
	if networkFile != nil {
		if err := put(api.Networks, networkFile); err != nil {
			return err
		}
	}
	return put(api.Targets, targetFile(sc))
}

func targetFile(sc *scenario.Scenario) (file []byte) {
	for _, t := range targets(sc) {
		file = fmt.Appendln(file, t.Prefix, t.Addr, t.Weight)
	}
	return file
}
