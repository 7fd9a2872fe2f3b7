package recount

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"hopscope/internal/lab/even"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func TestPlantedVerdictsFail(t *testing.T) {
	// The demo's links start with its 16 branches, two links each. Then comes
	// the link into the silent router, and the link out of it.
	sc := gen.Demo(1, 60)
	branch := func(n int) verdict.Link {
		return verdict.Link{Near: sc.Links[2*n].BAddr, Far: sc.Links[2*n+1].BAddr}
	}
	onward := verdict.Link{Near: sc.Links[33].BAddr, Far: sc.Links[34].BAddr}
	sc.DurationS = 220
	sc.Events = []scenario.Event{
		{AtS: 60, UntilS: 150, Kind: scenario.LinkLoss, Link: sc.Links[1].ID, From: sc.Links[1].A, Loss: 0.1},
		{AtS: 60, UntilS: 150, Kind: scenario.LinkDelay, Link: sc.Links[5].ID, From: sc.Links[5].A, AddedMs: 20},
	}
	checker := New(survey.NewGraph(sc).Alias)
	for _, batch := range even.Record(sc, even.Options{LinkRate: 200}) {
		checker.Add(batch)
	}
	for _, test := range []struct {
		name        string
		symptom     verdict.Symptom
		link        verdict.Link
		loss        float64
		sinceS, atS time.Duration
		want        string
	}{
		{"the lossy link", verdict.Loss, branch(0), 0.1, 60, 120, ""},
		{"the lossy link by another address", verdict.Loss, verdict.Link{Near: sc.Links[1].AAddr, Far: branch(0).Far}, 0.1, 60, 120, ""},
		{"the slow link", verdict.Delay, branch(2), 0, 60, 120, ""},
		{"a sibling", verdict.Loss, branch(1), 0.1, 60, 120, "probes across it suffered"},
		{"a sibling of the slow link", verdict.Delay, branch(0), 0, 60, 120, "probes across it suffered"},
		{"a link downstream, at its diluted loss", verdict.Loss, onward, 0.015, 60, 120, "that avoid"},
		{"before the fault", verdict.Loss, branch(0), 0.1, 10, 55, "probes across it suffered"},
		{"long after the repair", verdict.Loss, branch(0), 0.1, 60, 215, "probes across it suffered"},
		{"an invented link", verdict.Loss, verdict.Link{Near: branch(0).Near, Far: netip.MustParseAddr("192.0.2.1")}, 0.1, 60, 120, "no trace"},
		{"real addresses that no link joins", verdict.Loss, verdict.Link{Near: branch(0).Near, Far: onward.Far}, 0.1, 60, 120, "no trace"},
	} {
		v := verdict.Verdict{
			ID: "v-1", State: verdict.Named, Symptom: test.symptom, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{test.link}},
			Loss: test.loss, AddedDelayMs: 20, Since: even.Start.Add(test.sinceS * time.Second), Watermark: even.Start.Add(test.atS * time.Second),
		}
		got := strings.Join(checker.CheckHistory([]verdict.Line{{Answer: verdict.Answer{Verdicts: []verdict.Verdict{v}}}}), "\n")
		if (got == "") != (test.want == "") || !strings.Contains(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

// story is hand-made evidence, over addresses 192.0.2.N.
type story struct {
	*Checker
	flows uint16
}

func addr(n byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, n}) }

func link(near, far byte) verdict.Link { return verdict.Link{Near: addr(near), Far: addr(far)} }

func second(n time.Duration) clock.Time { return even.Start.Add(n * time.Second) }

// newStory makes addresses 2 and 12 one router's.
func newStory() *story {
	return &story{Checker: New(func(a netip.Addr) netip.Addr {
		if a == addr(12) {
			return addr(2)
		}
		return a
	})}
}

// flow is traced along path at second 0, and along again at 20. It sends 1,000 probes at 10 and at 30.
func (s *story) flow(lost int, path, again []byte) {
	s.flows++
	b := evidence.Batch{Flows: []evidence.FlowDef{{Flow: evidence.Flow{Src: addr(100), Dst: addr(9), SrcPort: s.flows}}}}
	for i, hops := range [][]byte{path, again} {
		trace := evidence.Trace{Time: second(time.Duration(20 * i)), Reached: hops[len(hops)-1] == 9}
		for ttl, n := range hops {
			trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(ttl + 1), Addr: addr(n)})
		}
		b.Traces = append(b.Traces, trace)
		b.Probes = append(b.Probes, evidence.Probes{Time: trace.Time.Add(10 * time.Second), Sent: 1000, RTTs: make([]time.Duration, 1000-lost)})
	}
	s.Add(&b)
}

func (s *story) contradicts(loss float64, links ...verdict.Link) bool {
	return len(s.Check(&verdict.Verdict{Symptom: verdict.Loss, Loss: loss, Place: verdict.Place{Links: links}, Since: second(5), Watermark: second(40)})) > 0
}

func TestFlowsThatDieStillCountButThoseThatLeaveDoNot(t *testing.T) {
	path := []byte{1, 2, 3, 9}
	for _, test := range []struct {
		again []byte
		want  bool
	}{{[]byte{1, 2}, false}, {[]byte{1, 7}, true}} {
		s := newStory()
		s.flow(0, path, path)
		s.flow(1000, path, test.again)
		if got := s.contradicts(0.5, link(2, 3)); got != test.want {
			t.Errorf("with the dead flow retraced as %v, contradicted is %v", test.again, got)
		}
	}
}

func TestAliasesClearAWholeClaimButNotPartOfOne(t *testing.T) {
	s := newStory()
	s.flow(300, []byte{1, 2, 3, 9}, []byte{1, 2, 3, 9})
	for range 20 {
		s.flow(0, []byte{1, 12, 3, 9}, []byte{1, 12, 3, 9})
	}
	if s.contradicts(0.3, link(1, 2), link(2, 3)) {
		t.Error("the addresses alone cannot tell these two links apart")
	}
	if !s.contradicts(0.3, link(2, 3)) {
		t.Error("the link is clean from the router's other address")
	}
	if !s.contradicts(0.3, link(1, 2), link(3, 9)) {
		t.Error("the segment lists a link that is clean by its own addresses")
	}
}

func TestSharingTheNextHopIsExcusedOnlyForAListedParallelLink(t *testing.T) {
	for _, test := range []struct {
		beside byte
		links  []verdict.Link
		want   bool
	}{
		{12, []verdict.Link{link(5, 1), link(1, 2)}, false},
		{12, []verdict.Link{link(5, 1)}, true},
		{7, []verdict.Link{link(5, 1), link(1, 2)}, true},
	} {
		s := newStory()
		hurt, well := []byte{5, 1, 2, 9}, []byte{5, 1, test.beside, 9}
		for range 40 {
			s.flow(300, hurt, hurt)
			s.flow(0, well, well)
		}
		if got := s.contradicts(0.15, test.links...); got != test.want {
			t.Errorf("with the well flows at %d, %v is contradicted: %v", test.beside, test.links, got)
		}
	}
}

func TestAWellParallelLinkIsExcusedOnlyWhereAddressesDoNotFollowLinks(t *testing.T) {
	for _, shared := range []bool{false, true} {
		s := newStory()
		hurt, well, other := []byte{1, 2, 9}, []byte{1, 12, 9}, []byte{7, 12, 9}
		s.flow(300, hurt, hurt)
		if s.flow(0, well, well); shared {
			s.flow(0, other, other)
		}
		if got := s.contradicts(0.3, link(1, 2), link(1, 12)); got == shared {
			t.Errorf("where its address follows another router too: %v, it is contradicted: %v", shared, got)
		}
	}
}

// An address whose flows fare in two ways may have those of two links.
func TestAWellParallelLinkIsExcusedBesideOneThatSparesFlows(t *testing.T) {
	for lost, want := range map[int]bool{300: true, 0: false} {
		s := newStory()
		hurt, well := []byte{1, 2, 9}, []byte{1, 12, 9}
		s.flow(300, hurt, hurt)
		s.flow(lost, hurt, hurt)
		s.flow(0, well, well)
		if got := s.contradicts(0.15, link(1, 2), link(1, 12)); got != want {
			t.Errorf("beside flows that lose 300 and %d, it is contradicted: %v", lost, got)
		}
	}
}

// One faulty link cannot hurt two addresses of a router that answers from the link in.
func TestHarmAtTwoAddressesExcusesAThird(t *testing.T) {
	for lost, want := range map[int]bool{0: true, 300: false} {
		s := &story{Checker: New(func(a netip.Addr) netip.Addr { return addr(a.As4()[3] % 10) })}
		for far, lost := range map[byte]int{2: 300, 12: lost, 22: 0} {
			s.flow(lost, []byte{1, far, 9}, []byte{1, far, 9})
		}
		if got := s.contradicts(0.3, link(1, 2), link(1, 12), link(1, 22)); got != want {
			t.Errorf("where the second address loses %d of 1,000, it is contradicted: %v", lost, got)
		}
	}
}

func TestAliasesDoNotClearTheRestOfASegmentForWantOfItsOwnProbes(t *testing.T) {
	s := newStory()
	s.flow(300, []byte{1, 2, 3, 9}, []byte{1, 2, 4, 9})
	s.flow(0, []byte{7, 12, 3, 9}, []byte{7, 12, 3, 9})
	if s.contradicts(0.3, link(1, 2), link(2, 3)) {
		t.Error("no probe shows that 2 and 12 are one router")
	}
	if !s.contradicts(0.3, link(2, 3)) {
		t.Error("the aliases clear all of the claim")
	}
}
