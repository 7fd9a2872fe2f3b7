package server

import (
	"net/http"
	"testing"

	"hopscope/internal/model/api"
)

func TestAnImportThatRepeatsAChunkIsToldThatItSavedIt(t *testing.T) {
	c := startCluster(t, 1, Config{})
	for i, run := range []string{"7", "7", "8", "", "7"} {
		var ack api.ChunkAck
		request := savedChunk()
		request.Header = func(h http.Header) { h.Set("Hopscope-Import", run) }
		if c.do(request, &ack); (len(ack.Known) == 0) != (run == "7") {
			t.Errorf("try %d, of run %q, is told that %v were there already", i, run, ack.Known)
		}
	}
}
