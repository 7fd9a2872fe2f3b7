//go:build long

package accuracy

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// fromAFormerSite is a recording of 200 flows that crossed the first link of a scenario.
func fromAFormerSite(at clock.Time) *evidence.Batch {
	b, addr := &evidence.Batch{Recorded: true}, netip.MustParseAddr
	for i := range 200 {
		ref := evidence.Ref(i)
		flow := evidence.Flow{Src: addr("198.18.0.7"), Dst: netip.AddrFrom4([4]byte{10, 2, byte(i / 10), 1}), SrcPort: uint16(4000 + i), Proto: evidence.UDP}
		b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Agent: "former-1", Site: "former", Flow: flow})
		b.Traces = append(b.Traces, evidence.Trace{Flow: ref, Time: at, Hops: []evidence.Hop{{TTL: 1, Addr: addr("198.18.0.254")}, {TTL: 2, Addr: addr("100.64.0.1")}}})
		b.Probes = append(b.Probes, evidence.Probes{Flow: ref, Time: at, Sent: 1, RTTs: []time.Duration{time.Millisecond}})
	}
	return b
}

func TestAnOldRecordingAddsNothingToALiveImpact(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		imported float64
		age      time.Duration
	}{{20, 5 * time.Minute}, {45, 24 * time.Hour}} {
		var last *verdict.Verdict
		sc := ending{links: plain, events: []object{lossy(30, 70, "s0-a", 0.2, 1)}, to: 65}.scenario(t)
		run := lab.Virtual{Scenario: sc, Cores: 1, Inspect: func(now clock.Time, e *engine.Engine) {
			if now.Sub(lab.VirtualStart).Seconds() == c.imported {
				e.Add(fromAFormerSite(now.Add(-c.age)), 0)
			}
		}, Answered: func(a verdict.Answer) {
			for _, v := range a.Verdicts {
				if v.Follow(nil); v.State == verdict.Named {
					last = &v
				}
			}
		}}
		_, err := run.Run(t.Context())
		if check(t, err); last == nil {
			t.Fatalf("%+v: no name", c)
		}
		if hurt := last.Impact; last.Site != "site0" || hurt.Sites != 1 || hurt.Prefixes > 40 || hurt.TrafficShare > 0.25 {
			t.Errorf("%+v: the site is %q, and the impact %+v", c, last.Site, hurt)
		}
	}
}
