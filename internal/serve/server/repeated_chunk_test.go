package server

import (
	"bytes"
	"net/http"
	"slices"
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

func TestAnotherChunkThatStartsLikeASavedOneIsNotConfirmed(t *testing.T) {
	c := startCluster(t, 1, Config{})
	request, ack := savedChunk(), api.ChunkAck{}
	request.Header = func(h http.Header) { h.Set("Hopscope-Import", "7") }
	c.do(request, &ack)
	request.Body = bytes.Replace(request.Body, new(api.RecordID{2})[:], new(api.RecordID{3})[:], 1)
	if c.do(request, &ack); !slices.Equal(ack.Known, []int{0}) {
		t.Errorf("it is told that %v were there already", ack.Known)
	}
}
