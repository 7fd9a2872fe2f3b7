// Package feed keeps a cluster's networks and targets up to date from what routers say.
//
// Listeners decode BMP into each router's table, and flow records into counts of bytes. Every so often
// the publisher folds those into origins and weights, and sets the lists as an operator would.
//
// A prefix outlasts its route and its traffic. They vanish in an outage, which is just when it must be watched and have an owner.
// A feed keeps nothing on disk that it needs: after a restart it goes on from the lists in force.
package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"hopscope/internal/client"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

// Config describes a feed. It needs BMP or Flows.
type Config struct {
	Cluster *client.Client
	BMP     net.Listener
	Flows   *net.UDPConn
	Routers Routers
	// Networks and Targets give the operator's own lines, and are asked each time.
	Networks func() ([]listfile.Network, error)
	Targets  func() ([]plan.Target, error)
	// Traffic to OwnASNs and Ignored makes no target.
	OwnASNs []uint32
	Ignored []netip.Prefix
	// Sampling is the rate of a router that states none.
	Sampling uint32
	// MaxTargets counts a prefix once for each site.
	MaxTargets int
	// Every is the time between updates, and Keep how long a prefix outlasts its route or traffic.
	Every, Keep time.Duration
	// Hold saves a list that waits for an operator, and says how to confirm it.
	Hold    func(list string, text []byte) (string, error)
	Metrics prometheus.Registerer
	Log     *slog.Logger
}

// Run closes the listeners and returns when ctx ends, or one of them fails.
func Run(ctx context.Context, config Config) error {
	m := newMetrics(config.Metrics, config.Routers, config.Log)
	p := &publisher{Config: config, metrics: m}
	jobs, ctx := errgroup.WithContext(ctx)
	if config.BMP != nil {
		p.station = newStation(config.Routers, m, config.Log)
		jobs.Go(func() error { return p.station.serve(ctx, config.BMP) })
	}
	if config.Flows != nil {
		p.traffic = newTraffic(config.OwnASNs, config.Ignored, m)
		collector := newCollector(config.Routers, config.Sampling, p.traffic, m)
		jobs.Go(func() error { return collector.serve(ctx, config.Flows) })
	}
	jobs.Go(func() error { return p.run(ctx) })
	return jobs.Wait()
}

// Routers gives the site of each router that a feed listens to. All have one, or none has.
type Routers map[netip.Addr]string

// ParseRouters reads ADDR or ADDR=SITE for each.
func ParseRouters(specs []string) (Routers, error) {
	routers, sited := Routers{}, 0
	for _, spec := range specs {
		text, site, hasSite := strings.Cut(strings.TrimSpace(spec), "=")
		addr, err := netip.ParseAddr(text)
		if err != nil {
			return nil, fmt.Errorf("router %q is not ADDR or ADDR=SITE", spec)
		}
		if _, repeated := routers[plain(addr)]; repeated {
			return nil, fmt.Errorf("router %s is given twice", addr)
		}
		if hasSite {
			if err := evidence.ValidateName("the site of router "+text, site); err != nil {
				return nil, err
			}
			sited++
		}
		routers[plain(addr)] = site
	}
	if sited > 0 && sited < len(routers) {
		return nil, errors.New("give every router a site, or none")
	}
	return routers, nil
}

// plain is an address as Routers has it, whichever kind of socket it came by.
func plain(addr netip.Addr) netip.Addr { return addr.Unmap().WithZone("") }
