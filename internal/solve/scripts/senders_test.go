//go:build long

package scripts

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

// fixedSenders runs two senders at each site that take no plans. Each has four flows to every target, probes each twice
// every half second, and retraces every 10 s. At restartAt, if it is set, all start again on new ports.
func fixedSenders(t *testing.T, sc *scenario.Scenario, seconds, restartAt int) diary {
	e := engine.New(engine.Config{Solver: func() engine.Solver { return solving.New(solving.Defaults()) }})
	e.SetTargets(targetsBut(sc, ""))
	walker, answers := emu.New(sc, lab.VirtualStart).Walker(), make(diary, seconds)
	id := evidence.BatchID{Incarnation: 1}
	for tick := range 2 * seconds {
		now := lab.VirtualStart.Add(time.Duration(tick) * time.Second / 2)
		if id.Seq++; tick == 2*restartAt && tick > 0 {
			id.Incarnation, id.Seq = 2, 1
		}
		for n := range 2 * len(sc.Sites) {
			site := sc.Sites[n/2]
			id.Agent = fmt.Sprint(site.ID, "-", n%2)
			b := &evidence.Batch{ID: id, Hello: &evidence.Hello{Site: site.ID, Rate: float64(16 * len(sc.Prefixes))}}
			for i := range 4 * len(sc.Prefixes) {
				port := uint16(20000 + 1000*int(id.Incarnation) + 100*(n%2) + i)
				def := evidence.FlowDef{Ref: evidence.Ref(i), Flow: evidence.Flow{Src: site.Agents[0], Dst: sc.Prefixes[i/4].Target, SrcPort: port, DstPort: 33434, Proto: evidence.UDP}}
				if id.Seq == 1 {
					b.Flows = append(b.Flows, def)
				}
				if id.Seq%20 == 1 {
					b.Traces = append(b.Traces, traceOf(walker, def, now))
				}
				p := evidence.Probes{Flow: def.Ref, Time: now, Sent: 2}
				for k := range time.Duration(p.Sent) {
					if got := walker.Probe(now.Add(k*time.Millisecond), def.Flow, 0); got.From.IsValid() {
						p.RTTs = append(p.RTTs, got.RTT)
					}
				}
				b.Probes = append(b.Probes, p)
			}
			e.Add(b, 0)
		}
		e.Cut(now)
		answers[tick/2] = slices.Clone(e.Cut(now.Add(time.Second / 4)).Verdicts)
	}
	t.Log(answers)
	return answers
}

func traceOf(walker *emu.Walker, def evidence.FlowDef, at clock.Time) evidence.Trace {
	trace := evidence.Trace{Flow: def.Ref, Time: at}
	for ttl := uint8(1); ttl < 10 && !trace.Reached; ttl++ {
		got := walker.Probe(at, def.Flow, ttl)
		trace.Hops, trace.Reached = append(trace.Hops, evidence.Hop{TTL: ttl, Addr: got.From, RTT: got.RTT}), got.Reached
	}
	return trace
}

// cores has six sites that reach four points of presence by any of four cores.
func cores(t *testing.T, events ...object) *scenario.Scenario {
	links := ""
	for c := range 4 {
		for i := range 6 {
			links += fmt.Sprintf(" s%d-c%d", i, c)
		}
		for i := range 4 {
			links += fmt.Sprintf(" c%d-d%d", c, i)
		}
	}
	return network(t, links, events...)
}

func TestSendersThatTakeNoPlansGetTheirLinkNamed(t *testing.T) {
	t.Parallel()
	const end = 55
	wrong := errors.New("35 s of loss got no name")
	for s, verdicts := range fixedSenders(t, cores(t, between(20, end, loss("c1-d2", "c1", 0.03))), end, 0) {
		for _, v := range verdicts {
			if v.State == verdict.Named && v.Scope == verdict.ScopeReturnPath {
				t.Fatalf(pooled.FalseBlame+": at %d s a fault on the way out is named as a way back", s)
			} else if v.State == verdict.Named && len(v.Links) > 0 {
				wrong = nil
			}
		}
	}
	knownbug.MayShow(t, `35 s of loss got no name`, wrong)
}

// The new flows never see their round trips without the delay.
func TestADelayWithNoPlaceOutlastsARestartOfEveryAgent(t *testing.T) {
	t.Parallel()
	const restart, repair, end = 45, 170, 200
	answers := fixedSenders(t, network(t, unplaceable, between(20, repair, delay("out-d5", "out", 60))), end+1, restart)
	answers.staysOpen(t, restart-1, repair, [2]float64{})
	if v := answers.only(t, end); v.State != verdict.Cleared {
		t.Errorf("after the repair it is %s", v.State)
	}
}
