//go:build long

package steering

import (
	"bytes"
	"encoding/gob"
	"flag"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

var surveySize = flag.String("survey-size", "kestrel-wide", "the size of the network that BenchmarkSurveys maps")

var mappedAt = lab.VirtualStart.Add(time.Minute)

// mapped returns an engine that knows three flows to each prefix, without playing their probes. One hop in ten is a hole.
func mapped(sc *scenario.Scenario, network *emu.Network) *engine.Engine {
	const flowsEach, holes = 3, 0.1
	e, agents, random := lab.NewEngine(sc, 1), sc.Agents(), rand.New(rand.NewPCG(sc.Seed, 1))
	for n, agent := range agents {
		b := &evidence.Batch{ID: evidence.BatchID{Agent: agent.Name, Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: agent.Site, Rate: 1000}}
		for ref := range evidence.Ref(flowsEach * len(sc.Prefixes) / len(agents)) {
			dst := sc.Prefixes[(n+int(ref)*len(agents))%len(sc.Prefixes)].Target
			flow := evidence.Flow{Src: agent.Addrs[0], Dst: dst, Proto: evidence.TCP, SrcPort: uint16(30000 + ref), DstPort: 443}
			b.Flows = append(b.Flows, evidence.FlowDef{Ref: ref, Flow: flow})
			b.Traces = append(b.Traces, traceOf(network, ref, flow, func() bool { return random.Float64() < holes }))
			b.Probes = append(b.Probes, evidence.Probes{Flow: ref, Time: mappedAt, Sent: 1, RTTs: []time.Duration{time.Millisecond}})
		}
		e.Add(b, 0)
	}
	for second := range time.Duration(4) {
		e.Cut(mappedAt.Add((1 + second) * time.Second))
	}
	return e
}

func traceOf(network *emu.Network, ref evidence.Ref, flow evidence.Flow, hole func() bool) evidence.Trace {
	trace := evidence.Trace{Flow: ref, Time: mappedAt}
	for ttl := uint8(1); ttl < 30 && !trace.Reached; ttl++ {
		from := network.Answer(lab.VirtualStart, flow, ttl).From
		if trace.Reached = from == flow.Dst; trace.Reached || from.IsValid() && !hole() {
			trace.Hops = append(trace.Hops, evidence.Hop{TTL: ttl, Addr: from, RTT: time.Duration(ttl) * time.Millisecond})
		}
	}
	return trace
}

// overTheWire gives each question and finding the coding that they have between nodes.
func overTheWire(e *engine.Engine, sent *int) engine.Lookup {
	carry := func(from, to any) {
		var wire bytes.Buffer
		if err := gob.NewEncoder(&wire).Encode(from); err != nil {
			panic(err)
		}
		*sent += wire.Len()
		if err := gob.NewDecoder(&wire).Decode(to); err != nil {
			panic(err)
		}
	}
	return engine.Lookup{Atlas: e.Atlas, Ask: func(q *shard.Question) []*shard.Finding {
		findings := e.Ask(q)
		for i, f := range findings {
			findings[i] = new(shard.Finding)
			carry(q, new(shard.Question))
			carry(f, findings[i])
		}
		return findings
	}}
}

// faultsOf names the links that a scenario's faults lie on, as the map shows them.
func faultsOf(sc *scenario.Scenario, look engine.Lookup) (verdicts []*verdict.Verdict, faults []emu.Step) {
	links, steps := sc.LinkIndex(), someLinks(sc, look, -1)
	named := slices.SortedFunc(maps.Keys(steps), func(a, b verdict.Link) int { return a.Far.Compare(b.Far)*2 + a.Near.Compare(b.Near) })
	for _, event := range sc.Events {
		at := links[event.Link]
		step := emu.Step{Link: at, Back: event.From == sc.Links[at].B}
		if i := slices.IndexFunc(named, func(l verdict.Link) bool { return steps[l] == step }); i >= 0 && event.Kind == scenario.LinkLoss {
			place := verdict.Place{Scope: verdict.ScopeLink, Links: named[i : i+1]}
			verdicts, faults = append(verdicts, &verdict.Verdict{State: verdict.Named, Since: mappedAt, Place: place}), append(faults, step)
		}
	}
	return verdicts, faults
}

// BenchmarkSurveys makes the lists of 40 faults of a generated network, and then makes them again. It counts all nodes' work.
func BenchmarkSurveys(b *testing.B) {
	net, err := gen.Realistic.New("internet", *surveySize, *seed)
	if err == nil {
		err = gen.Schedule{Faults: 40, HoldS: 500, GapS: 1}.Stage(net, gen.Options{WarmS: 100})
	}
	if err != nil {
		b.Fatal(err)
	}
	tr, sent := newTruth(net.Scenario), 0
	look := overTheWire(mapped(tr.sc, tr.network), &sent)
	verdicts, faults := faultsOf(tr.sc, look)
	var directory *engine.Directory
	b.Run("directory", func(b *testing.B) {
		for b.Loop() {
			directory = look.Directory(mappedAt)
		}
	})
	records := make([]*affected.Record, len(verdicts))
	for _, round := range []string{"first", "again"} {
		b.Run(round, func(b *testing.B) {
			before := slices.Clone(records)
			for sent = 0; b.Loop(); {
				for i, v := range verdicts {
					records[i] = before[i]
					for _, u := range affected.Updates(before[i], v, look.AffectedAmong(v, directory), mappedAt) {
						records[i] = u.Apply(records[i])
					}
				}
			}
			surveys := float64(b.N * len(verdicts))
			b.ReportMetric(b.Elapsed().Seconds()*1000/surveys, "ms/survey")
			b.ReportMetric(float64(sent)/1e6/surveys, "MB/survey")
		})
	}
	for i, record := range records {
		hurt, rows, total := tr.sample(record, faults[i])
		b.Logf("%d prefixes and %d rows in %d bytes; %d of %d sampled rows are hurt", record.Prefixes, total, record.Size(), hurt, rows)
	}
}

// sample holds some evenly spaced rows of a record to the truth.
func (tr *truth) sample(record *affected.Record, fault emu.Step) (hurt, rows, total int) {
	const sampled = 50
	table := record.Set().Table()
	_, total = table.Page("", netip.Prefix{}, 0, 0)
	for n := range min(sampled, total) {
		page, _ := table.Page("", netip.Prefix{}, n*total/min(sampled, total), 1)
		p := slices.IndexFunc(tr.sc.Prefixes, func(p scenario.Prefix) bool { return p.Prefix == page[0].Prefix })
		site := slices.IndexFunc(tr.sc.Sites, func(s scenario.Site) bool { return s.ID == page[0].Site })
		if p < 0 {
			continue
		}
		if rows++; tr.exits(site, 0, &tr.sc.Prefixes[p], fault) != nil {
			hurt++
		}
	}
	return hurt, rows, total
}
