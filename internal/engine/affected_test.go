package engine_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// BenchmarkAffected has 240 sites send three flows to each of 400,000 prefixes, over 8 providers with 4 ECMP members each. One member fails.
// Each site has three egresses, with 3,000 flows each.
func BenchmarkAffected(b *testing.B) {
	const sites, prefixes, perSite = 240, 400_000, 5000
	addr := func(kind byte, n int) netip.Addr {
		return netip.AddrFrom4([4]byte{kind, byte(n >> 16), byte(n >> 8), byte(n)})
	}
	e, now, random := engine.New(engine.Config{Shards: 1}), clock.FromSeconds(1.8e9), rand.New(rand.NewPCG(1, 1))
	for vantage := range 4 * sites {
		site, egress := vantage/4, vantage%4
		name := evidence.Vantage(fmt.Sprint("agent", site), []string{"", "a", "b", "c"}[egress])
		batch := &evidence.Batch{ID: evidence.BatchID{Agent: name, Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: fmt.Sprint("site", site), Rate: 1000}}
		for ref := range evidence.Ref(perSite - 2000*min(egress, 1)) {
			prefix := random.IntN(prefixes)
			last, dst := prefix/20, netip.AddrFrom4([4]byte{byte(20 + prefix>>16), byte(prefix >> 8), byte(prefix), 1})
			provider := (site + last/10) % 8
			if egress > 0 {
				provider = (site + egress) % 8
			}
			trace := evidence.Trace{Flow: ref, Time: now, Reached: true}
			for i, hop := range []netip.Addr{
				addr(1, site), addr(2, 8*site+provider), addr(3, provider), addr(4, 4*provider+random.IntN(4)), addr(5, provider), addr(6, 8*(last/10)+provider), addr(7, last), dst,
			} {
				trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(i + 1), Addr: hop, RTT: time.Millisecond})
			}
			batch.Flows = append(batch.Flows, evidence.FlowDef{Ref: ref, Flow: evidence.Flow{Src: addr(8, site), Dst: dst, Proto: evidence.UDP, SrcPort: uint16(ref)}})
			batch.Traces, batch.Probes = append(batch.Traces, trace), append(batch.Probes, evidence.Probes{Flow: ref, Time: now, Sent: 1, RTTs: []time.Duration{time.Millisecond}})
		}
		e.Add(batch, 0)
	}
	e.Cut(now.Add(time.Second))
	v := &verdict.Verdict{State: verdict.Named, Since: now, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: addr(3, 0), Far: addr(4, 0)}}}}
	timed := func(name string, look func(engine.Lookup)) {
		b.Run(name, func(b *testing.B) {
			var held time.Duration
			lookup := engine.Lookup{Atlas: e.Atlas, Ask: func(q *shard.Question) []*shard.Finding {
				defer func(began time.Time) { held += time.Since(began) }(time.Now())
				return e.Ask(q)
			}}
			for b.Loop() {
				look(lookup)
			}
			b.ReportMetric(held.Seconds()*1000/shard.Count/float64(b.N), "ms/shard")
		})
	}
	var record *affected.Record
	timed("survey", func(l engine.Lookup) {
		record = nil
		for _, u := range affected.Updates(nil, v, l.Affected(v), now) {
			record = u.Apply(record)
		}
	})
	if record != nil {
		b.Logf("%d prefixes, of which %d are measured, in %d bytes", record.Prefixes, record.Measured, record.Size())
	}
	table := record.Set().Table()
	timed("page", func(l engine.Lookup) {
		rows, _ := table.Page("", netip.Prefix{}, 1000, api.MaxPageSize)
		l.Alternatives(v, rows)
	})
	timed("moves", func(l engine.Lookup) { l.Alternatives(v, l.Atlas.Heaviest(table, 2000)) })
	timed("ways", func(l engine.Lookup) { l.Ways("site7", []verdict.Verdict{*v}) })
	timed("egresses", func(l engine.Lookup) { l.StrayEgresses() })
	timed("prefix", func(l engine.Lookup) {
		l.Exposure(api.Query{Prefix: netip.MustParsePrefix("20.1.1.0/24")}, []verdict.Place{v.Place})
	})
	timed("all traffic", func(l engine.Lookup) { l.Exposure(api.Query{}, nil) })
	timed("agents", func(l engine.Lookup) { l.AgentLoss(nil) })
	timed("links", func(l engine.Lookup) { l.Survey() })
}
