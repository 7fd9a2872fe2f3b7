package server

import (
	"bytes"
	"net/http"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

// postImported says which of some records the cluster holds.
func (n *Node) postImported(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	return n.withBody(w, r, chunkBody, new(bytes.Buffer), func(body []byte) error {
		chunk, err := api.ParseChunk(body)
		if err != nil {
			return err
		}
		if _, err := n.ReadAs(r.Context(), caller); err != nil {
			return err
		}
		var ack api.ChunkAck
		n.inspect(func(s *state.State) { ack.Known = s.Known(&chunk) })
		return WriteJSON(w, ack)
	})
}
