package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"hopscope/internal/agent/pace"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/agent/wire"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Uplink carries batches to the cluster and plans back, as *uplink.Uplink does.
type Uplink interface {
	Submit(*evidence.Batch) error
	Plan() plan.Update
	PlanReady() <-chan struct{}
	Stats() uplink.Stats
}

// Driver connects a core to a network and a cluster. One goroutine may step many.
type Driver struct {
	core *Core
	conn wire.Conn
	up   Uplink

	send             Send
	receive          func(clock.Time, []byte)
	dropped          uint64
	flushAt, flushed clock.Time
	heard            clock.Time
	// cloned is set from a clash of identity until the uplink has seen the new one.
	cloned bool
}

// NewDriver returns a driver. It closes neither conn nor up.
func NewDriver(core *Core, conn wire.Conn, up Uplink) *Driver {
	d := &Driver{core: core, conn: conn, up: up, send: conn.Send, dropped: conn.Dropped()}
	d.receive = func(at clock.Time, packet []byte) { core.gather(at, packet, d.send) }
	return d
}

// Step does what is due. Call it every 50 ms or sooner. It fails only if a
// batch cannot be spooled.
func (d *Driver) Step(now clock.Time) error {
	select {
	case <-d.up.PlanReady():
		d.core.Apply(now, d.up.Plan())
	default:
	}
	// Receiving comes first, so that the tick acts on the replies, and misses none that has come.
	d.conn.Receive(d.receive)
	d.core.matchGathered()
	d.core.Tick(now, d.send)
	if dropped := d.conn.Dropped(); dropped != d.dropped {
		d.dropped = dropped
		d.core.Discard()
	}
	d.conn.Flush()
	if !d.due(now) {
		return nil
	}
	// The first batch goes at once, for a plan. The second spreads a fleet's batches out.
	wait := FlushInterval
	if d.flushAt == 0 {
		wait = time.Duration(d.core.cfg.Incarnation % uint64(FlushInterval))
	}
	d.flushAt, d.flushed = now.Add(wait), now
	return d.flush(now)
}

// due hurries a batch only while the cluster keeps up.
func (d *Driver) due(now clock.Time) bool {
	if now >= d.flushAt || now.Sub(d.flushed) < d.core.flushInterval() {
		return now >= d.flushAt
	}
	stats := d.up.Stats()
	return stats.Pending == 0 && !stats.Throttled
}

func (d *Driver) flush(now clock.Time) error {
	stats := d.up.Stats()
	if stats.Heard != d.heard {
		d.heard = stats.Heard
		d.core.Apply(now, d.up.Plan())
	}
	if stats.Cloned && !d.cloned {
		d.core.Reincarnate(rand.Uint64())
	}
	d.cloned = stats.Cloned
	d.core.Pause(stats.Full)
	if stats.Full && !d.core.Unreported() {
		return nil
	}
	return d.up.Submit(d.core.Flush(now))
}

// Run steps a core at the given interval, and whenever a plan arrives, until ctx ends.
func Run(ctx context.Context, core *Core, conn wire.Conn, up Uplink, tick time.Duration) error {
	d := NewDriver(core, conn, up)
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	// By the first look most targets have been tried.
	const firstLook, laterLooks = 20 * time.Second, 10 * time.Minute
	look := time.NewTimer(firstLook)
	defer look.Stop()
	var said []string
	var impaired evidence.Impairment
	defer func() { slog.Info("probes accounted for", "probes", core.Account()) }()
	for {
		if err := d.Step(clock.Now()); err != nil {
			return err
		}
		if now := core.Impaired(); now != impaired {
			impaired = now
			logImpairment(core, conn)
		}
		select {
		case <-look.C:
			caveats := core.Caveats()
			for _, text := range caveats {
				if !slices.Contains(said, text) {
					slog.Info(text)
				}
			}
			said = caveats
			look.Reset(laterLooks)
		case <-ctx.Done():
			return nil
		case <-up.PlanReady():
			core.Apply(clock.Now(), up.Plan())
		case <-ticker.C:
		}
	}
}

func logImpairment(core *Core, conn wire.Conn) {
	impaired := core.Impaired()
	if impaired == 0 {
		slog.Info("measuring again")
		return
	}
	details := []any{"probes", core.Account()}
	if err := wire.SendError(conn); err != nil && impaired&^(evidence.Stalled|evidence.Overrun) != 0 {
		details = append(details, "error", err)
	}
	slog.Warn("cannot measure: "+impaired.String(), details...)
}

// TickFor is the interval at which to step an agent on a real network. Waking
// costs more than a probe does, but long ticks make bursts.
func TickFor(rate float64) time.Duration {
	const packetsPerTick = 16
	return max(time.Millisecond, min(pace.Interval(rate/packetsPerTick), 20*time.Millisecond))
}
