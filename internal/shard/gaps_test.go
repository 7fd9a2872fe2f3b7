package shard

import (
	"testing"

	"hopscope/internal/model/evidence"
)

func TestAStartWithNoFlowsYetOutlastsATidying(t *testing.T) {
	f := newFleet(1)
	f.seqs = append(f.seqs, 0)
	for end := f.now + 2*pruneEvery; f.now < end; f.cut() {
		f.send(1, evidence.Batch{Hello: &evidence.Hello{Site: "ams", Rate: fleetFlows}})
	}
	f.send(1, evidence.Batch{})
	if run := f.Shelf.Starts[start{"a1", 1}]; run.lacks() {
		t.Errorf("it seems to lack batches: %+v", run)
	}
}
