package shard

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const boundsEpoch = clock.Time(1_800_000_000 * time.Second)

func wayBack() *evidence.Batch {
	flow := evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("198.18.1.1"), Proto: evidence.UDP, SrcPort: 8620}
	return &evidence.Batch{
		ID: evidence.BatchID{Agent: "a", Incarnation: 1}, Hello: &evidence.Hello{Site: "ams", Rate: 100, ReflectPort: 8620}, Flows: []evidence.FlowDef{{Flow: flow}},
	}
}

func TestAReportHoldsLittleOfOneWayBack(t *testing.T) {
	s, b := New(Config{}, new(Lists)), wayBack()
	b.Retired = make([]evidence.Ref, 1000)
	for i := range 1000 {
		b.Traces = append(b.Traces, evidence.Trace{Time: boundsEpoch + clock.Time(i)})
	}
	s.Add(b, 0, 1)
	s.mirrored = nil // As after a restore.
	s.Add(b, 0, 1)
	mirrors := s.Cut(boundsEpoch).Mirrors
	if len(mirrors) != mirrorsPerCut+1 || mirrors[mirrorsPerCut-1].Trace.Time != boundsEpoch+999 || !mirrors[mirrorsPerCut].Retired {
		t.Errorf("the report has %d pieces of news, and should end with the newest trace and the retirement", len(mirrors))
	}
}

func TestRepliesThatWaitForTheirFlowAreBounded(t *testing.T) {
	s, b := New(Config{}, new(Lists)), wayBack()
	const each = maxOrphanReplies / 3
	b.Flows, b.Probes = nil, slices.Repeat([]evidence.Probes{{Sent: each, RTTs: make([]time.Duration, each)}}, 2)
	for range 3 {
		s.Add(b, 0, 1)
	}
	if len(s.Waiting) != 3 {
		t.Errorf("%d records of %d replies are waiting", len(s.Waiting), each)
	}
}

func TestSitesThatHaveLeftTheMapAreForgotten(t *testing.T) {
	s, now := New(Config{}, new(Lists)), boundsEpoch
	for day := range 3 {
		b := &evidence.Batch{Recorded: true}
		for i := 0; len(b.Flows) < 10; i++ {
			if def := wayBack().Flows[0]; s.owns(fmt.Sprint(day, "-", i)) {
				def.Ref, def.Site, def.Agent = evidence.Ref(i), fmt.Sprint(day, "-", i), fmt.Sprint(day, "-", i)
				b.Flows, b.Probes = append(b.Flows, def), append(b.Probes, evidence.Probes{Flow: def.Ref, Time: now, Sent: 1})
			}
		}
		s.Add(b, 0, 1)
		if sites := s.Cut(now).Sites; len(sites) != 10 || len(s.topo.Sites) != 11 {
			t.Fatalf("on day %d, %d sites are reported and %d kept", day, len(sites), len(s.topo.Sites)-1)
		}
		for end := now.Add(keepSite + time.Hour); now < end; now = now.Add(time.Minute) {
			s.Cut(now)
		}
	}
}
