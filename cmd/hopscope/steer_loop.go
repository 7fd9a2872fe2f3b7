package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/steer"
	"hopscope/internal/steer/speaker"
)

const (
	// A node looks at a site no more often than steerEvery.
	steerEvery = time.Second
	// A reading that takes longer than steerPatience is of little use, and a step that takes stuckAfter breaks the promise of 10 s.
	steerPatience = 4 * time.Second
	stuckAfter    = 5 * time.Second
)

// steering carries readings to a controller, and its decisions to the routers, which are nil in a dry run.
type steering struct {
	site       string
	policy     steer.Config
	cluster    *client.Client
	controller *steer.Controller
	routers    *speaker.Speaker
	neighbors  int
	// trouble is the last that was logged.
	trouble string
}

type steerReading struct {
	ways *api.SiteWays
	err  error
}

// loop reads in the background, so that a slow cluster cannot hold up a withdrawal.
func (s *steering) loop(ctx context.Context) error {
	ticks := time.NewTicker(steerEvery)
	defer ticks.Stop()
	readings := make(chan steerReading, 1)
	var reading bool
	for {
		var got steerReading
		select {
		case <-ctx.Done():
			slog.Info("stopping", "withdrawn", s.controller.Moved())
			return nil
		case got = <-readings:
			reading = false
		case <-ticks.C:
			if !reading {
				reading = true
				onlyHurt := s.controller.Moved() == 0
				go func() { readings <- s.read(ctx, onlyHurt) }()
			}
		}
		if err := s.step(ctx, got); err != nil {
			return err
		}
	}
}

func (s *steering) read(ctx context.Context, onlyHurt bool) steerReading {
	ctx, cancel := context.WithTimeout(ctx, steerPatience)
	defer cancel()
	query := url.Values{"site": {s.site}}
	if onlyHurt {
		query.Set("only", "hurt")
	}
	ways := new(api.SiteWays)
	if err := s.cluster.Do(ctx, http.MethodGet, api.PathEgresses+"?"+query.Encode(), nil, ways); err != nil {
		return steerReading{err: err}
	}
	return steerReading{ways: ways}
}

// step also runs with no reading, for the controller to see time pass.
func (s *steering) step(ctx context.Context, got steerReading) error {
	if refusal, ok := errors.AsType[*api.Error](got.err); ok && (refusal.Code == api.Unauthorized || refusal.Code == api.Denied) {
		return got.err
	}
	if s.routers != nil {
		defer exitIfStuck()()
	}
	now, reach := clock.Now(), s.reach(ctx)
	s.controller.SetReach(now, reach)
	for _, d := range s.controller.Step(now, got.ways) {
		if err := s.carryOut(ctx, d); err != nil {
			return fmt.Errorf("%s %v: %w", d.Action, d.Prefix, err)
		}
	}
	if got != (steerReading{}) && ctx.Err() == nil {
		s.logTrouble(s.findTrouble(reach, got.ways, got.err))
	}
	return nil
}

func (s *steering) reach(ctx context.Context) steer.Reach {
	if s.routers == nil {
		return steer.NoRouter
	}
	switch up, err := s.routers.Established(ctx); {
	case err != nil || up == 0:
		return steer.NoRouter
	case up < s.neighbors:
		return steer.SomeRouters
	}
	return steer.AllRouters
}

// exitIfStuck ends the process if a step blocks, as on output that nobody reads. The sessions would keep its routes, unwatched.
func exitIfStuck() (done func()) {
	ctx, cancel := wait.Running(context.Background(), stuckAfter)
	context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			return
		}
		go slog.Error("stopping, to withdraw all routes: the controller is stuck; is its output being read?")
		time.Sleep(100 * time.Millisecond) // The log may be what blocks.
		os.Exit(1)
	})
	return cancel
}

func (s *steering) carryOut(ctx context.Context, d steer.Decision) (err error) {
	verb := string(d.Action)
	switch {
	case s.routers == nil:
		verb = "would " + verb
	case d.Action == steer.Move || d.Action == steer.Hold:
		err = s.routers.Announce(ctx, d.Prefix, d.NextHop)
	case d.Action == steer.Withdraw:
		err = s.routers.Withdraw(ctx, d.Prefix, d.NextHop)
	}
	if err != nil {
		return err
	}
	var way string
	switch d.Action {
	case steer.Move:
		way = fmt.Sprintf(" from %s to %s (%v)", d.From, d.To, d.NextHop)
	case steer.Hold:
		way = fmt.Sprintf(" on %s (%v)", d.To, d.NextHop)
	case steer.Withdraw:
		way = " from " + d.To
	}
	_, err = fmt.Printf("%s %s %v%s: %s\n", time.Now().UTC().Format(time.RFC3339), verb, d.Prefix, way, d.Why)
	return err
}

// findTrouble says what keeps the controller from working, or gives "".
func (s *steering) findTrouble(reach steer.Reach, ways *api.SiteWays, readErr error) string {
	if refusal, ok := errors.AsType[*api.Error](readErr); ok && (refusal.Code == api.Stale || refusal.Code == api.NoQuorum) {
		return "the cluster refuses reads: " + string(refusal.Code) // Its message changes by the second.
	}
	if readErr != nil {
		return readErr.Error()
	}
	var unknown []string
	for egress := range s.policy.NextHops {
		if !slices.Contains(ways.Egresses, egress) {
			unknown = append(unknown, egress)
		}
	}
	slices.Sort(unknown)
	switch {
	case unknown != nil:
		return fmt.Sprintf("--via names %v, but the site's agents probe by %v", unknown, ways.Egresses)
	case reach == steer.SomeRouters:
		return "some BGP sessions are down, and routers that disagree can loop traffic, so nothing is moved"
	case ways.Astray != nil:
		return fmt.Sprintf("the egresses %v are astray", ways.Astray)
	case reach == steer.NoRouter && s.routers != nil:
		return "no BGP session is up, so no move takes effect"
	}
	return ""
}

func (s *steering) logTrouble(trouble string) {
	switch trouble {
	case s.trouble:
	case "":
		slog.Info("ready to steer", "site", s.site)
	default:
		slog.Warn("cannot steer in full", "site", s.site, "why", trouble)
	}
	s.trouble = trouble
}
