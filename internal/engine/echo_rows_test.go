package engine_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func TestAnEchoIsNotListedForASiteThatOnlySendsAcrossTheFault(t *testing.T) {
	addr := func(kind, n byte) netip.Addr { return netip.AddrFrom4([4]byte{kind, 0, n, 1}) }
	e, now := engine.New(engine.Config{Shards: 1}), clock.FromSeconds(1.8e9)
	for i, site := range []string{"sender", "echo"} {
		n := byte(i)
		trace := evidence.Trace{Time: now, Reached: true}
		for ttl, hop := range []netip.Addr{addr(1, n), addr(2, n), addr(3, n), addr(20, n)} {
			trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(ttl + 1), Addr: hop, RTT: time.Millisecond})
		}
		e.Add(&evidence.Batch{
			ID: evidence.BatchID{Agent: site, Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: site, Rate: 100},
			Flows:  []evidence.FlowDef{{Flow: evidence.Flow{Src: addr(8, n), Dst: addr(20, n), Proto: evidence.UDP}}},
			Traces: []evidence.Trace{trace}, Probes: []evidence.Probes{{Time: now, Sent: 1, RTTs: []time.Duration{time.Millisecond}}},
		}, 0)
	}
	e.Cut(now.Add(time.Second))
	prefixes := []netip.Prefix{netip.MustParsePrefix("20.0.0.0/24"), netip.MustParsePrefix("20.0.1.0/24")}
	v := &verdict.Verdict{
		State: verdict.Named, Since: now, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: addr(2, 0), Far: addr(3, 0)}}},
		Evidence: &verdict.Evidence{Echoed: true, Sites: []string{"echo", "sender"}, Prefixes: prefixes},
	}
	rows, _ := e.Affected(v).Table().Page("", netip.Prefix{}, 0, 10)
	var got string
	for _, r := range rows {
		got += fmt.Sprint(r.Site, " ", r.Prefix, " ", r.Measured, "; ")
	}
	if got != "sender 20.0.0.0/24 true; echo 20.0.1.0/24 false; " {
		t.Error(got)
	}
}
