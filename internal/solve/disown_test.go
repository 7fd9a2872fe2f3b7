package solve

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

func TestANameThatStaysRefutedGivesUpItsSeverityAndItsWindow(t *testing.T) {
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.0"), Far: netip.MustParseAddr("100.64.0.1")}
	windows := []maintenance.Window{{ID: "m-1", Link: []netip.Addr{link.Near, link.Far}, Until: clock.FromSeconds(1000)}}
	s := New(Defaults())
	s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(100)
	p := s.newProblem(loss, period{s.Now, s.Now, s.Now})
	named := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}
	p.take(&trial{Finding: finding{Kind: inNetwork, Place: named, Holds: []place{s.placeOf(link)}, Rate: 0.03}})
	flow := &seam.Flow{Agent: "agent", Live: true, Reached: true, Hops: []seam.Hop{{Addr: link.Near}, {Addr: link.Far}}}
	p.life.Watch(&incident.Panel{Placed: true, Rate: 0.03, Share: 1, Flows: []incident.Candidate{{Flow: flow, From: 1, To: 2, Suffered: true}}}, s.Now)
	var last *verdict.Verdict
	after := func(d time.Duration) *verdict.Verdict {
		s.Now = s.Now.Add(d)
		s.disownRefuted()
		v := *p.verdict()
		v.Watermark = s.Now
		v.Follow(last)
		v.Maintenance = maintenance.Covering(windows, &v, "m-1")
		last = &v
		return last
	}
	p.life.Describe(&incident.Finding{Place: named, Seen: s.Now, Loss: 0.03, Impact: verdict.Impact{TrafficShare: 0.2, Prefixes: 9}, Evidence: new(verdict.Evidence)}, s.Now)
	after(time.Second)
	p.life.Describe(&incident.Finding{Reason: refuted}, s.Now)
	after(time.Second)
	if v := after(40 * time.Second); v.Severity != verdict.Critical || v.LastNamed == nil || v.Maintenance == "" {
		t.Fatalf("a trial may yet prove it again, but it is %+v", v)
	}
	v := after(5 * time.Second)
	if v.Severity != verdict.Info || v.LastNamed != nil || v.Candidates != nil || v.Maintenance != "" || v.RefutedAt != s.Now || p.placed() {
		t.Errorf("it keeps something of its name: %+v", v)
	}
	if !v.Open() || len(p.life.Groups) == 0 {
		t.Errorf("what still suffers is no longer watched: %+v", v)
	}
}
