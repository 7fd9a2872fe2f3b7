package feed

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
)

const (
	// soon is the pause while a list is yet to be made, is still filling, or could not be set.
	soon = 30 * time.Second
	// A table that has grown by under a part in settledGrowth has been sent whole.
	settledGrowth = 100
)

// publisher makes the lists and sets them, on one goroutine.
type publisher struct {
	Config
	metrics *metrics
	// Either is nil if the feed lacks its listener.
	station *station
	traffic *traffic

	// These are nil until the lists in force have been read.
	origins origins
	weights weights
	// routed and weighed are when each was last brought up to date, or could have been.
	routed, weighed time.Time
}

// errWaiting means that there is nothing to list yet, or more to come.
var errWaiting = errors.New("waiting for the routers")

// run gives up only if the cluster refuses the feed from the start. Later, the lists' age tells of trouble.
func (p *publisher) run(ctx context.Context) error {
	for pause, first := time.Duration(0), true; wait.Sleep(ctx, pause); first = false {
		pause = p.Every
		for _, err := range []error{p.updateNetworks(ctx), p.updateTargets(ctx)} {
			refusal, refused := errors.AsType[*api.Error](err)
			if first && refused && (refusal.Code == api.Unauthorized || refusal.Code == api.Denied) {
				return err
			}
			if err != nil {
				pause = min(p.Every, soon)
			}
			if err != nil && !errors.Is(err, errWaiting) && ctx.Err() == nil {
				p.metrics.failures.Inc()
				p.Log.Error("cannot update a list; the one in force stays", "error", err)
			}
		}
	}
	return nil
}

// lap returns the time since it was last called on a clock.
func lap(clock *time.Time) (elapsed time.Duration) {
	now := time.Now()
	if !clock.IsZero() {
		elapsed = now.Sub(*clock)
	}
	*clock = now
	return elapsed
}

func (p *publisher) updateNetworks(ctx context.Context) error {
	elapsed := lap(&p.routed)
	old, err := p.read(ctx, api.Networks)
	if err != nil {
		return err
	}
	listed, _ := listfile.StoredNetworks(string(old.name), bytes.NewReader(old.text))
	if p.station == nil {
		p.route(listed)
		return nil
	}
	if p.origins == nil {
		p.origins = origins{}
		if old.fed {
			p.origins = originsIn(listed)
			p.route(listed)
		}
	}
	routes, misled := p.station.announcements()
	if misled {
		p.origins.forgetOffered()
	}
	if len(routes) == 0 {
		return errWaiting
	}
	own, err := p.Networks()
	if err != nil {
		return err
	}
	added := p.origins.update(routes, elapsed, p.Keep)
	next, filling := p.origins.list(own, listed), added*settledGrowth > len(p.origins)
	if !filling {
		p.route(next)
	}
	err = p.replace(ctx, old, networksText(next), change{had: len(listed), lost: lostNetworks(listed, next)})
	if err == nil && filling {
		return errWaiting
	}
	return err
}

func (p *publisher) route(networks []listfile.Network) {
	if p.traffic != nil {
		p.traffic.route(networks)
	}
}

func (p *publisher) updateTargets(ctx context.Context) error {
	if p.traffic == nil {
		return nil
	}
	old, err := p.read(ctx, api.Targets)
	if err != nil {
		return err
	}
	file, err := p.Targets()
	if err != nil {
		return err
	}
	targets, _ := listfile.StoredTargets(string(old.name), bytes.NewReader(old.text))
	listed, own := linesOf(targets), linesOf(file)
	// Any other list has its weights in units of its own.
	var fed []line
	if old.fed {
		fed = measuredLines(old.text, listed, own)
	}
	if p.weights == nil {
		p.weights = weightsIn(fed, slices.Collect(maps.Values(p.Routers)))
	}
	sent, elapsed := p.traffic.drain(), lap(&p.weighed)
	if len(sent) == 0 || elapsed == 0 {
		return errWaiting
	}
	p.weights.update(sent, elapsed, p.Keep, p.MaxTargets)
	next, measured := p.weights.list(own, fed)
	return p.replace(ctx, old, targetsText(next, measured), lostTargets(listed, next, own))
}
