package lab

import (
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/agent"
	"hopscope/internal/base/hugeheap"
	"hopscope/internal/lab/direct"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// BenchmarkWarmLanes times a second of some Kestrel sites' agents and their packets, on one core, without uplinks.
// Warming them takes two minutes. In a profile, the tag "part=timed" marks what is timed.
func BenchmarkWarmLanes(b *testing.B) {
	const sites, warm = 16, 65 * time.Second
	made, err := gen.Realistic.New("internet", "kestrel", 1)
	if err != nil {
		b.Fatal(err)
	}
	hugeheap.Populate(b.Context(), 3<<30)
	sc, now := made.Scenario, VirtualStart
	sc.Sites = sc.Sites[:sites]
	engine, fleet := NewEngine(sc, 1), direct.Attach(emu.New(sc, now), len(sc.Agents()), agentsPerLane, func() clock.Time { return now })
	var drivers []*agent.Driver
	var uplinks []*virtualUplink
	for i, a := range sc.Agents() {
		u := &virtualUplink{core: agent.NewCore(agentConfig(sc, a, uint64(i+1)*0x9e3779b97f4a7c15), now), ready: make(chan struct{}, 1)}
		drivers, uplinks = append(drivers, agent.NewDriver(u.core, fleet.Conn(i), u)), append(uplinks, u)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var spent time.Duration
	second := func(part string) (sent uint64) {
		for range time.Second / step {
			now = now.Add(step)
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("part", part)))
			spent -= threadTime()
			for i, lane := range slices.Collect(slices.Chunk(drivers, agentsPerLane)) {
				if err := stepAll(lane, func() clock.Time { return now }); err != nil {
					b.Fatal(i, err)
				}
			}
			spent += threadTime()
			pprof.SetGoroutineLabels(b.Context())
			for _, u := range uplinks {
				if u.submitted {
					engine.AddAll([]*evidence.Batch{&u.batch})
					u.acknowledge(now, engine.Plan(u.batch.ID.Agent, u.batch.ID.Incarnation, u.core.Versions()))
				}
			}
		}
		engine.Cut(now)
		for _, u := range uplinks {
			sent += u.core.Sent()
		}
		return sent
	}
	var before, after uint64
	for range warm / time.Second {
		before = second("warming")
	}
	runtime.GC()
	for spent = 0; b.Loop(); {
		after = second("timed")
	}
	b.ReportMetric(float64(spent)/float64(after-before), "ns/probe")
	b.ReportMetric(float64(after-before), "probes")
}

// threadTime leaves out the time in which a busy machine runs others.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // This clock always exists.
	return time.Duration(t.Nano())
}
