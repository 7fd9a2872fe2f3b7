package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

const (
	// Nodes start checkpoints at the first cut of a period of cluster time, so that one snapshot of a shard serves them all.
	// It bounds the log that is replayed when a busy shard loses both copies. Periods are halves of halves of the longest,
	// so that nodes whose costs differ still meet.
	leastPeriod = 1500 * time.Millisecond
	// Every node fetches and writes all shards. savedBytesPerS holds that to well under a full-size log, and a tenth of a core.
	savedBytesPerS = 8 << 20
	// A node also rests for restPerCost times what the last took, or more, up to longestRest.
	restPerCost = 3
	longestRest = time.Minute
	// One is due once a restart would repeat minReplay of work. A large one waits for a second of work for each bytesPerReplay, up to maxReplay.
	minReplay, maxReplay = time.Second, 10 * time.Second
	bytesPerReplay       = 4 << 20
	// While a disk is short of room, checkpoints are urgentCheckpointGap apart, or take urgentBytesPerS.
	// Such a disk has a checkpoint's size to go before it is tight, so that keeps ahead of any slower log.
	urgentCheckpointGap = 5 * time.Second
	urgentBytesPerS     = 32 << 20
	// A stopping node saves a checkpoint if one is due, and can expect to finish in partingPatience.
	partingPatience = 5 * time.Second
)

// checkpoints passes the state from the applier to the goroutine that saves it.
type checkpoints struct {
	started chan checkpoint
	// open lists those that are given each entry. The node's applying guards it.
	open []*tier.Checkpoint
	// underWay is set from when one is started until it has been saved.
	underWay atomic.Bool
	// late is set if the last cut found the node fetching the log.
	late  atomic.Bool
	trail trail
	// last is when the newest was begun, on this node's clock, and cost is the time that it took.
	last, cost atomic.Int64
	// saved is the book's Busy in it, generation the book's, and size the bytes of its shards, or of a later try that fetched more.
	saved, generation, size atomic.Int64
}

type checkpoint struct {
	*tier.Checkpoint
	index      uint64
	busy       time.Duration
	generation int
	err        error
}

func (c *checkpoints) age() time.Duration { return clock.Now().Sub(clock.Time(c.last.Load())) }

// unsaved is the work that all shards have done since the last checkpoint.
func (n *Node) unsaved() (work time.Duration) {
	n.host.Inspect(func(b *tier.Book) { work = b.Busy - time.Duration(n.checkpoints.saved.Load()) })
	return work
}

// outdated reports whether the shards have begun a generation that the last checkpoint may not lead to, as after an upgrade.
func (n *Node) outdated() (is bool) {
	n.host.Inspect(func(b *tier.Book) {
		is = int64(b.Generation) != n.checkpoints.generation.Load() && b.Shards[tier.Solver].Seq > 1
	})
	return is
}

// checkpointPeriod is the shortest that the last checkpoint's size and cost allow. longest holds whatever they are, so the log is trimmed.
func checkpointPeriod(size int64, cost, longest time.Duration) time.Duration {
	// Every node pays for all shards, so one that takes seconds rests for longer still.
	rest := min(cost*(restPerCost+2*(cost/time.Second)), longestRest)
	least := max(leastPeriod, rest, timeToSave(size, savedBytesPerS))
	period := longest
	for period/2 >= least {
		period /= 2
	}
	return period
}

func timeToSave(size, bytesPerS int64) time.Duration {
	return time.Duration(float64(size) / float64(bytesPerS) * float64(time.Second))
}

// urgentGap is the time between checkpoints that a disk asks for.
func (n *Node) urgentGap() time.Duration {
	if n.ledger.Status().Disk.Tight {
		return urgentCheckpointGap
	}
	return max(urgentCheckpointGap, timeToSave(n.checkpoints.size.Load(), urgentBytesPerS))
}

// considerCheckpoint runs in the applier, after each cut.
func (n *Node) considerCheckpoint(before, now clock.Time) {
	late := n.fetchingLog(now)
	n.checkpoints.late.Store(late)
	age := n.checkpoints.age()
	period := checkpointPeriod(n.checkpoints.size.Load(), time.Duration(n.checkpoints.cost.Load()), n.config.CheckpointInterval)
	if now/clock.Time(period) == before/clock.Time(period) || !n.clocks.caughtUp.Load() || n.checkpoints.underWay.Load() {
		return
	}
	// A slow machine is always late. Unless its link is the cause, it must save some time, or its rebuilds grow ever longer.
	if late && (age < n.config.CheckpointInterval || n.checkpoints.trail.trails.Load() || n.ledger.Status().Leader == "") {
		return
	}
	// After a restart, the shards need every core until the watermark has passed it.
	recovered := n.state.Summary().Watermark >= clock.Time(n.clocks.first.Load())
	replay := min(max(time.Duration(n.checkpoints.size.Load()/bytesPerReplay)*time.Second, minReplay), maxReplay)
	if age+period >= n.config.CheckpointInterval || (n.unsaved() >= replay || n.outdated()) && recovered {
		n.checkpoints.underWay.Store(true)
		n.checkpoints.started <- n.startCheckpoint()
	}
}

// fetchingLog reports that a cut came late, and that the leader has more. To fetch shards then could take all that the link has to spare.
func (n *Node) fetchingLog(cut clock.Time) bool {
	now, _ := n.clocks.now()
	return now.Sub(cut) > 2*state.CutInterval && !n.ledger.Current()
}

// startCheckpoint needs applying.
func (n *Node) startCheckpoint() (c checkpoint) {
	c.index = n.applied
	n.host.Inspect(func(b *tier.Book) { c.busy, c.generation = b.Busy, b.Generation })
	c.Checkpoint, c.err = tier.NewCheckpoint(n.state, n.host.Inspect)
	n.checkpoints.open = append(n.checkpoints.open, c.Checkpoint)
	return c
}

func (n *Node) saveCheckpoints(ctx context.Context) {
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for tried := time.Now(); ; {
		var err error
		select {
		case <-ctx.Done():
			return
		case c := <-n.checkpoints.started:
			err = n.save(ctx, c)
			n.checkpoints.underWay.Store(false)
		case <-ticker.C:
			if time.Since(tried) < n.urgentGap() || !n.ledger.Status().WantCheckpoint {
				continue
			}
			err = n.Checkpoint(ctx)
		}
		if tried = time.Now(); err != nil && ctx.Err() == nil {
			n.log.Warn("cannot save a checkpoint yet, so the log is kept", "error", err)
		}
	}
}

func (n *Node) savePartingCheckpoint(ctx context.Context) {
	if n.unsaved() < minReplay || time.Duration(n.checkpoints.cost.Load()) > partingPatience {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, partingPatience)
	defer cancel()
	if err := n.Checkpoint(ctx); err != nil {
		n.log.Info("stopping without a new checkpoint", "cause", err)
	}
}

// Checkpoint saves the state as of the newest applied entry, and every shard.
func (n *Node) Checkpoint(ctx context.Context) error {
	n.applying.Lock()
	c := n.startCheckpoint()
	n.applying.Unlock()
	return n.save(ctx, c)
}

func (n *Node) save(ctx context.Context, c checkpoint) error {
	defer func() {
		n.applying.Lock()
		defer n.applying.Unlock()
		n.checkpoints.open = slices.DeleteFunc(n.checkpoints.open, func(open *tier.Checkpoint) bool { return open == c.Checkpoint })
	}()
	if c.err != nil {
		return c.err
	}
	began := clock.Now()
	size, err := n.host.Save(ctx, c.index, c.Checkpoint)
	if err != nil {
		// A try that fails costs as much, and must not come round again sooner.
		n.checkpoints.size.Store(max(n.checkpoints.size.Load(), size))
		return err
	}
	took := clock.Now().Sub(began)
	n.log.Debug("saved a checkpoint", "index", c.index, "bytes", size, "took", took.Round(time.Millisecond))
	n.checkpoints.last.Store(int64(began))
	n.checkpoints.saved.Store(int64(c.busy))
	n.checkpoints.generation.Store(int64(c.generation))
	n.checkpoints.size.Store(size)
	n.checkpoints.cost.Store(int64(took))
	return nil
}

func (n *Node) addCheckpointMetrics(add promauto.Factory) {
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "checkpoint_bytes", Help: "Size of the shards in the last checkpoint."},
		func() float64 { return float64(n.checkpoints.size.Load()) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "snapshot_seconds_total", Help: "Time spent on packing this node's copies, for checkpoints, stashes and moves."},
		func() float64 {
			total, _ := n.host.Packing()
			return total.Seconds()
		})
	add.NewCounterFunc(prometheus.CounterOpts{Name: "snapshot_pause_seconds_total", Help: "Time that this node's copies stood still to be packed."},
		func() float64 {
			_, paused := n.host.Packing()
			return paused.Seconds()
		})
}
