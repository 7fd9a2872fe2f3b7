package server

import (
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

// Ids that begin alike reach the limit with few records.
func TestImportedRecordsAreRememberedUpToALimit(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.settle()
	nth := func(n byte) client.Request {
		request := savedChunk()
		chunk := must(api.ParseChunk(request.Body))
		chunk.IDs = make([]api.RecordID, api.ChunkRecords)
		for i := range chunk.IDs {
			chunk.IDs[i] = api.RecordID{2: n, 3: byte(i), 4: byte(i >> 8)}
		}
		request.Body = chunk.Append(nil)
		return request
	}
	var ack api.ChunkAck
	c.do(nth(0), &ack)
	c.do(nth(1), &ack)
	if err := c.try(nth(2), &ack); codeOf(err) != api.TooLarge {
		t.Errorf("past the limit: %v", err)
	}
	if c.do(nth(0), &ack); len(ack.Known) != api.ChunkRecords {
		t.Errorf("at the limit, %d records are still known", len(ack.Known))
	}
}
