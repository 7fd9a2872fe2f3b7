package shard

import (
	"bytes"
	"reflect"
	"testing"

	"hopscope/internal/base/record"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/planner"
)

const largeAgents = largeFrom/fleetFlows + 1

// newLargeFleet has had its agents dealt, so that they take turns.
func newLargeFleet() *fleet {
	f, terms := newFleet(largeAgents), planner.Terms{Fleet: largeAgents}
	for _, agent := range f.topo.Agents[1:] {
		part := &terms.Parts[f.config.Index]
		part.Deals = append(part.Deals, planner.Deal{Agent: agent.Name})
	}
	f.Obey(&Directive{Terms: terms})
	return f
}

func (f *fleet) reload(t *testing.T) {
	var file bytes.Buffer
	if err := f.Snapshot().Write(&file); err != nil {
		t.Fatal(err)
	}
	saved, err := Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	f.Shard = saved.Start(f.config, f.lists)
}

func TestALargeShardsChoresReachItsReports(t *testing.T) {
	for _, batches := range []int{0, 1, largeAgents} {
		f := newLargeFleet()
		var rates, views, loads, series int
		for range 4 * 90 {
			for agent := range batches {
				f.send(agent, evidence.Batch{})
			}
			r, block := f.cut()
			rates, series = rates+len(r.Rates), series+len(block)
			if r.Seen != nil {
				views++
			}
			if r.Plans.Loads != nil {
				loads++
			}
		}
		if rates == 0 || views != 1 || loads != 90 || series == 0 {
			t.Errorf("with %d batches to a cut: %d rates, %d views, %d rounds of plans and %d bytes of series", batches, rates, views, loads, series)
		}
	}
}

func TestAShardThatIsRestoredAmidItsChoresReportsTheSame(t *testing.T) {
	restoreAmidChores(t, newLargeFleet(), newLargeFleet())
}

func restoreAmidChores(t *testing.T, steady, restored *fleet) {
	const batches = 10
	for cut := range 2 * batches {
		for _, f := range []*fleet{steady, restored} {
			f.probe(cut % batches)
			if f == restored {
				f.reload(t)
			}
			f.probe(batches - cut%batches)
		}
		want, wantSeries := steady.cut()
		got, gotSeries := restored.cut()
		samePlan := reflect.DeepEqual(restored.Plan("a3", 1, plan.Versions{}), steady.Plan("a3", 1, plan.Versions{}))
		sameReport := bytes.Equal(record.For[Report]().Append(nil, got), record.For[Report]().Append(nil, want))
		if !sameReport || !bytes.Equal(gotSeries, wantSeries) || !samePlan {
			t.Fatalf("cut %d differs; the same report: %v, plan: %v", cut, sameReport, samePlan)
		}
	}
}

func TestTheFirstReportAfterResumingLacksNothing(t *testing.T) {
	f := newLargeFleet()
	for range 10 {
		f.probe(busyAgents)
		f.cut()
	}
	f.Resume()
	if r, _ := f.cut(); len(r.Rates) == 0 || r.Seen == nil {
		t.Errorf("it has %d rates, and its view is %v", len(r.Rates), r.Seen)
	}
}
