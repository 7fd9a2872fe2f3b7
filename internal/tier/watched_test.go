package tier

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
)

// report commits one probe from a site's agent, on a flow that it may define.
func (s *sim) report(site string, incarnation uint64, ref evidence.Ref, defines bool) {
	b := &evidence.Batch{
		ID:     evidence.BatchID{Agent: site, Incarnation: incarnation, Seq: uint64(len(s.log)) + 1},
		Probes: []evidence.Probes{{Flow: ref, Time: s.now, Sent: 1, RTTs: []time.Duration{time.Millisecond}}},
	}
	if defines {
		flow := evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("198.18.9.1"), Proto: evidence.UDP, SrcPort: uint16(ref)}
		b.Flows = []evidence.FlowDef{{Ref: ref, Agent: site, Site: site, Flow: flow}}
	}
	r := state.NewReceipt(b, api.Sender{Clock: s.now, NotBefore: s.now}, s.now)
	r.Site = site // As its credential says.
	if out := s.commit(state.BatchEntry(0, r, evidence.Append(nil, b))); !out.Took {
		s.Fatal(out.Err)
	}
}

func TestASiteIsFreshOnlyByResultsThatAreOnTheMap(t *testing.T) {
	s := newSim(t, 1, 1)
	s.report("ams", 1, 1, true)
	s.report("fra", 1, 1, true)
	pass := func(span time.Duration) state.Solved {
		for end := s.now.Add(span); s.now < end; s.runFor(4 * time.Second) {
			s.report("ams", 1, 1, false)
			s.report("fra", 2, 1, false)
			s.report("lon", 1, 1, false)
		}
		return s.State.Latest()
	}
	a := pass(state.StaleAfter + 5*time.Second)
	if behind := a.Answer(s.now).SitesBehind; !slices.Equal(behind, []string{"fra", "lon"}) || a.Stale(s.now) == "" {
		t.Errorf("with one site of three on the map, %v are behind, and reads are refused for %q", behind, a.Stale(s.now))
	}
	s.report("fra", 2, 1, true)
	a = pass(4 * time.Second)
	if behind := a.Answer(s.now).SitesBehind; !slices.Equal(behind, []string{"lon"}) || a.Stale(s.now) != "" {
		t.Errorf("with two on the map, %v are behind, and reads are refused for %q", behind, a.Stale(s.now))
	}
}

func TestEveryCopyRationsItsFlowsWhileOneHostIsShortOfMemory(t *testing.T) {
	s := newSim(t, 3, 1)
	s.runFor(2 * time.Second)
	id := ID(shard.Of("ams"))
	s.Book.setFitness(s.Book.Shards[id].Hosts[1].Addr, Fitness{Short: true})
	s.commit(state.CutEntry(s.now + 1))
	for ref := range evidence.Ref(2000) {
		s.report("ams", 1, ref, true)
	}
	s.runFor(time.Second)
	if line := s.Book.Shards[id]; line.Probes != 2000 || line.Unplaced < 1000 || line.Differed > 0 || !s.anyCopy(id).Full() {
		t.Errorf("of %d probes %d are unplaced, and the copies differed %d times", line.Probes, line.Unplaced, line.Differed)
	}
}

func TestTheAnswerListsASiteWithAFewRefusedFlows(t *testing.T) {
	s := newSim(t, 3, 1)
	s.runFor(2 * time.Second)
	id := ID(shard.Of("ams"))
	s.Book.setFitness(s.Book.Shards[id].Hosts[1].Addr, Fitness{Short: true})
	s.commit(state.CutEntry(s.now + 1))
	for ref := range evidence.Ref(600) {
		s.report("ams", 1, ref, true)
	}
	for range 200 {
		s.report("ams", 1, 1, false)
	}
	s.runFor(2 * time.Second)
	a := s.State.Latest()
	if !slices.Equal(a.Crowded, []string{"ams"}) || a.Stale(s.now) != "" || s.Book.Shards[id].Differed > 0 {
		t.Errorf("%v are crowded, reads are refused for %q, and the copies differed %d times", a.Crowded, a.Stale(s.now), s.Book.Shards[id].Differed)
	}
}

func TestCopiesLeaveANodeThatIsShortOfMemoryOnlyForOnesWithRoom(t *testing.T) {
	b, up := busyCluster(t)
	for _, n := range up {
		b.setFitness(n.Addr, Fitness{Full: true})
	}
	b.setFitness("0", Fitness{Full: true, Short: true})
	if p := b.Place(up, Stalls{}, epoch, true); p != nil {
		t.Errorf("with no room anywhere, it moves %+v", p.Hosts)
	}
	b.setFitness("1", Fitness{})
	b.setFitness("2", Fitness{})
	if settle(t, b, up); b.Short() != 0 {
		t.Errorf("the shards %016b are still short of memory", b.Short())
	}
}
