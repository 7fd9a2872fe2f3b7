package server

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/evidence"
)

func importOf(records int) client.Request {
	b := testBatch("ams", 0, 0)
	b.ID, b.Hello, b.Recorded, b.Probes = evidence.BatchID{}, nil, true, slices.Repeat(b.Probes, records)
	b.Flows[0].Agent, b.Flows[0].Site = "ams", "ams"
	chunk := api.Chunk{Batch: evidence.Append(nil, b)}
	for i := range records {
		chunk.IDs = append(chunk.IDs, api.RecordID{byte(i)})
	}
	return client.Request{Method: http.MethodPost, Path: api.PathImports, Body: chunk.Append(nil)}
}

// twoHistories returns two clusters of one.
func twoHistories(t *testing.T) (own, stray cluster) {
	both := newCluster(t, 2, Config{Credential: must(auth.Parse(bytes.Repeat([]byte{1}, 32)))})
	return both[:1].start(), both[1:].start()
}

// takeStray gives a node another's log as one that it has set aside, and returns the folder in which that ends up.
func (m *member) takeStray(other *member) string {
	m.stop()
	other.stop()
	if err := os.CopyFS(filepath.Join(m.settings.Ledger.Dir, "stray-1"), os.DirFS(other.settings.Ledger.Dir)); err != nil {
		m.t.Fatal(err)
	}
	m.start()
	folder := filepath.Join(m.settings.Ledger.Dir, "salvaged-1")
	eventually(m.t, "the salvage", func() bool {
		_, err := os.Stat(folder)
		return err == nil
	})
	return folder
}

func revocationOf(id string) client.Request {
	return client.Request{Method: http.MethodPut, Path: api.PathRevocations + "/" + id}
}

func TestSalvageMergesRecordsAndRevocations(t *testing.T) {
	own, stray := twoHistories(t)
	leaked := must(own[0].settings.Credential.Issue(auth.Reader, "leaked"))
	own.do(importOf(2), nil)
	stray.do(importOf(5), nil)
	stray.do(revocationOf(leaked.ID), nil)
	own[0].takeStray(stray[0])
	if counted := own.settle().ResultsCounted; counted != 50 || !own[0].revoked(leaked.ID) {
		t.Errorf("%d of 50 results are counted; revoked: %v", counted, own[0].revoked(leaked.ID))
	}
}
