package shard

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// fewAgents make the smaller of two maps.
const fewAgents = 70

// watched is a fleet whose flows are watched, both on the map and in the tally.
type watched struct {
	*fleet
	tables []watch
}

func newWatched(t *testing.T, agents int) watched {
	f := newFleet(agents)
	f.cut()
	return watched{f, []watch{watchTable(t, &f.topo.Flows), watchTable(t, &f.tally.Flows)}}
}

// flowsTouchedBy goes by the table in which most were.
func (w watched) flowsTouchedBy(do func()) (flows int) {
	for _, table := range w.tables {
		table.reset()
	}
	do()
	for _, table := range w.tables {
		flows = max(flows, table.touched())
	}
	return flows
}

// cutWork returns the flows that each of some cuts touches before it reports, in order of size.
func (w watched) cutWork() (flows []int) {
	for range 24 {
		w.probe(busyAgents)
		flows = append(flows, w.flowsTouchedBy(func() { w.cut() }))
	}
	slices.Sort(flows)
	return flows
}

// questionWork returns the flows that are touched by each thing that can be asked about one link.
func (w watched) questionWork(t *testing.T) map[string]int {
	link := verdict.Link{Near: fleetAddr(4, 0, 1), Far: fleetAddr(5, 0, 1)}
	across := []seam.Match{{Near: []netip.Addr{link.Near}, Far: []netip.Addr{link.Far}}}
	var crossing, beside, links *Finding
	order := seam.Order{Trial: 1, Census: across, Draws: []seam.Draw{{Through: across, Count: 8}}}
	work := map[string]int{
		"an order": w.flowsTouchedBy(func() { w.Obey(&Directive{Solved: true, Orders: seam.Orders{Trials: []seam.Order{order}}}) }),
		"crossing": w.flowsTouchedBy(func() {
			crossing = w.Answer(&Question{Topic: AboutCrossing, Places: []verdict.Place{{Links: []verdict.Link{link}}}})
		}),
		"beside": w.flowsTouchedBy(func() { beside = w.Answer(&Question{Topic: AboutBeside, Vicinity: crossing.Vicinity}) }),
		"counts": w.flowsTouchedBy(func() { links = w.Answer(&Question{Topic: AboutLinks, Links: []verdict.Link{link}}) }),
	}
	if news := w.desk.Trials[0].News; news.Reach.Flows == 0 || len(news.Drawn) == 0 || len(beside.Ends) == 0 || len(links.Links) != 1 {
		t.Fatalf("the link is not found: %+v, %+v, %+v", news, beside, links)
	}
	return work
}

func TestWorkFollowsTheNewsAndNotTheMap(t *testing.T) {
	const news = busyAgents * fleetFlows
	for _, agents := range []int{fewAgents, 10 * fewAgents} {
		w := newWatched(t, agents)
		flows := agents * fleetFlows
		// Each second, a slice of the map is swept for flows to forget.
		most := 2*news + flows/16
		cuts := w.cutWork()
		if cuts[0] < news || slices.Max(cuts) > most {
			t.Errorf("with %d flows, and news of %d, cuts touch %v", flows, news, cuts)
		}
		for what, touched := range w.questionWork(t) {
			if touched > 4*fleetFlows {
				t.Errorf("with %d flows, %s touches %d", flows, what, touched)
			}
		}
	}
}
