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

// Driver connects an agent's cores to a network and a cluster. One goroutine may step many.
type Driver struct {
	conn wire.Conn
	// vantage is the agent itself, and the first of vantages.
	*vantage
	vantages []*vantage
	receive  func(clock.Time, []byte)
	dropped  uint64
}

// vantage is a core with its way out and its uplink.
type vantage struct {
	core *Core
	way  wire.Sender
	up   Uplink
	// before are the vantages that were added earlier.
	before []*vantage

	send             Send
	flushEvery       time.Duration
	flushAt, flushed clock.Time
	heard            clock.Time
	// cloned is set from a clash of identity until the uplink has seen the new one.
	cloned bool
	// impaired is what Run last logged.
	impaired evidence.Impairment
	// Only the agent itself is ever asked for a trace.
	demand onDemand
}

// NewDriver returns a driver. It closes neither conn nor up.
func NewDriver(core *Core, conn wire.Conn, up Uplink) *Driver {
	d := &Driver{conn: conn, dropped: conn.Dropped()}
	d.add(core, conn, up, FlushInterval)
	d.vantage = d.vantages[0]
	d.receive = func(at clock.Time, packet []byte) {
		for _, v := range d.vantages {
			v.core.gather(at, packet, v.send)
		}
		if survey := d.demand.survey; survey != nil {
			survey.Receive(at, packet, d.send)
		}
	}
	return d
}

// AddEgress gives the connection's next egress a core, made from Config.Vantages.
func (d *Driver) AddEgress(core *Core, up Uplink) {
	d.add(core, wire.Egress(d.conn, len(d.vantages)-1), up, egressFlush)
}

func (d *Driver) add(core *Core, way wire.Sender, up Uplink, flushEvery time.Duration) {
	for _, v := range d.vantages {
		v.core.fellows = append(v.core.fellows, core)
		core.fellows = append(core.fellows, v.core)
	}
	for _, t := range core.targets.list {
		core.targetHost(t.host.Addr)
	}
	d.vantages = append(d.vantages, &vantage{core: core, way: way, up: up, before: d.vantages, send: way.Send, flushEvery: flushEvery})
}

// Step does what is due. Call it every 50 ms or sooner. It fails only if a
// batch cannot be spooled.
func (d *Driver) Step(now clock.Time) error {
	for _, v := range d.vantages {
		select {
		case <-v.up.PlanReady():
			v.takePlan(now)
		default:
		}
	}
	// Receiving comes first, so that the tick acts on the replies, and misses none that has come.
	d.conn.Receive(d.receive)
	d.demand.tick(now, d.core, d.send)
	for _, v := range d.vantages {
		v.core.matchGathered()
		v.core.Tick(now, v.send)
	}
	if dropped := d.conn.Dropped(); dropped != d.dropped {
		d.dropped = dropped
		for _, v := range d.vantages {
			v.core.Discard()
		}
	}
	d.conn.Flush()
	for _, v := range d.vantages {
		if v.due(now) {
			if err := v.flush(now); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *vantage) takePlan(now clock.Time) {
	v.core.Apply(now, v.core.withoutSharedPeers(v.up.Plan(), v.before))
}

// due hurries a batch only while the cluster keeps up.
func (v *vantage) due(now clock.Time) bool {
	if now >= v.flushAt {
		return true
	}
	if hurried := v.core.flushInterval(); hurried == FlushInterval || now.Sub(v.flushed) < hurried {
		return false
	}
	stats := v.up.Stats()
	return stats.Pending == 0 && !stats.Throttled && stats.Thin == 0
}

func (v *vantage) flush(now clock.Time) error {
	// The first batch goes at once, for a plan. The second spreads a fleet's batches out.
	wait := v.flushEvery
	if v.flushAt == 0 {
		wait = time.Duration(v.core.cfg.Incarnation % uint64(wait))
	}
	v.flushAt, v.flushed = now.Add(wait), now
	stats := v.up.Stats()
	if stats.Heard != v.heard {
		v.heard = stats.Heard
		v.takePlan(now)
	}
	v.demand.take(stats.Trace, v.core)
	if stats.Cloned && !v.cloned {
		v.core.Reincarnate(rand.Uint64())
	}
	v.cloned = stats.Cloned
	v.core.Thin(stats.Thin)
	v.core.Pause(stats.Full)
	if stats.Full && !v.core.Unreported() {
		return nil
	}
	return v.up.Submit(v.core.Flush(now))
}

// Run steps at the given interval, and whenever the agent's own plan arrives, until ctx ends.
func (d *Driver) Run(ctx context.Context, tick time.Duration) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	// By the first look most targets have been tried.
	const firstLook, laterLooks = 20 * time.Second, 10 * time.Minute
	look := time.NewTimer(firstLook)
	defer look.Stop()
	var said []string
	defer func() {
		for _, v := range d.vantages {
			v.log().Info("probes accounted for", "probes", v.core.Account())
		}
	}()
	for {
		if err := d.Step(clock.Now()); err != nil {
			return err
		}
		for _, v := range d.vantages {
			v.logImpairment()
		}
		select {
		case <-look.C:
			caveats := d.core.Caveats()
			for _, text := range caveats {
				if !slices.Contains(said, text) {
					slog.Info(text)
				}
			}
			said = caveats
			look.Reset(laterLooks)
		case <-ctx.Done():
			return nil
		case <-d.up.PlanReady():
			d.takePlan(clock.Now())
		case <-ticker.C:
		}
	}
}

func (v *vantage) log() *slog.Logger {
	if _, egress := evidence.SplitVantage(v.core.cfg.Name); egress != "" {
		return slog.With("egress", egress)
	}
	return slog.Default()
}

func (v *vantage) logImpairment() {
	impaired := v.core.Impaired()
	if impaired == v.impaired {
		return
	}
	if v.impaired = impaired; impaired == 0 {
		v.log().Info("measuring again")
		return
	}
	details := []any{"probes", v.core.Account()}
	if err := wire.SendError(v.way); err != nil && impaired&^(evidence.Stalled|evidence.Overrun) != 0 {
		details = append(details, "error", err)
	}
	v.log().Warn("cannot measure: "+impaired.String(), details...)
}

// TickFor is the interval at which to step an agent on a real network. Waking
// costs more than a probe does, but long ticks make bursts.
func TickFor(rate float64) time.Duration {
	const packetsPerTick = 16
	return max(time.Millisecond, min(pace.Interval(rate/packetsPerTick), 20*time.Millisecond))
}
