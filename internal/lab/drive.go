package lab

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/agent"
	"hopscope/internal/base/wait"
	"hopscope/internal/model/clock"
)

const (
	// agentsPerLane take a few milliseconds to step, which is as long as an uplink should wait for a core.
	agentsPerLane = 50
	// probesPerCore a second take about half a core. With more cores than that, a
	// busy machine gives the agents those that the routers and nodes need.
	probesPerCore = 100_000
	// longestGap between steps is as much as an agent makes up for. After a longer one it has sent fewer probes.
	longestGap = 60 * time.Millisecond
)

// drive steps the drivers in lanes, which is far cheaper than a timer for each.
// It returns the time that agents lost, in all, from the scenario's first event on.
func (a Agents) drive(ctx context.Context, drivers []*agent.Driver, settle func(context.Context, int) error) (time.Duration, error) {
	ctx, stop := context.WithTimeout(ctx, a.Start.Add(a.Scenario.Duration()).Sub(clock.Now()))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	cores := make(chan struct{}, int(min(float64(runtime.GOMAXPROCS(0)), 1+float64(len(drivers))*AgentRate(a.Scenario)/probesPerCore)))
	lanes := slices.Collect(slices.Chunk(drivers, agentsPerLane))
	warm := a.Start.Add(firstEvent(a.Scenario))
	var lost, longest atomic.Int64
	for i, lane := range lanes {
		group.Go(func() error {
			// Lanes take turns, so that they do not all want a core at once.
			next := a.Start.Add(step * time.Duration(i) / time.Duration(len(lanes)))
			for last := next; wait.Sleep(ctx, next.Sub(clock.Now())); next = max(next.Add(step), clock.Now()) {
				cores <- struct{}{}
				now := clock.Now()
				if gap := now.Sub(max(last, warm)); gap > longestGap {
					lost.Add(int64(gap-longestGap) * int64(len(lane)))
				}
				longest.Store(max(longest.Load(), int64(now.Sub(last))))
				last = now
				err := stepAll(lane, clock.Now)
				if <-cores; err != nil {
					return err
				}
				if err := settle(ctx, i); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		for wait.Sleep(ctx, progressEvery) {
			if gap := time.Duration(longest.Swap(0)); gap > 4*longestGap {
				slog.Warn("agents were held up", "at", clock.Now().Sub(a.Start).Round(time.Second), "longest", gap.Round(time.Millisecond))
			}
		}
		return nil
	})
	err := group.Wait()
	return time.Duration(lost.Load()), err
}

func stepAll(drivers []*agent.Driver, now func() clock.Time) error {
	for _, d := range drivers {
		if err := d.Step(now()); err != nil {
			return err
		}
	}
	return nil
}
