package server

import (
	"net/http"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestAnImportWatchesALinkOnlyWhereThereIsNoFleet(t *testing.T) {
	c := startCluster(t, 1, Config{})
	b := traced(testBatch("office", 0, 0), "100.64.0.1", "100.64.0.2")
	b.ID, b.Hello, b.Recorded, b.Flows[0].Agent, b.Flows[0].Site = evidence.BatchID{}, nil, true, "laptop", "office"
	chunk := api.Chunk{Batch: evidence.Append(nil, b), IDs: []api.RecordID{{1}, {2}}}
	c.do(client.Request{Method: http.MethodPost, Path: api.PathImports, Body: chunk.Append(nil)}, nil)
	c.settle()
	if err := c.insist(get(api.PathVerdicts+"?far=100.64.0.2"), nil); err != nil {
		t.Errorf("with no fleet: %v", err)
	}
	c.do(post(traced(testBatch("fra", 1, 0), "100.64.1.1", "100.64.1.2")), nil)
	c.settle()
	if err := c.insist(get(api.PathVerdicts+"?near=100.64.0.1&far=100.64.0.2"), nil); codeOf(err) != api.Stale {
		t.Errorf("with a fleet that does not cross it: %v", err)
	}
}
