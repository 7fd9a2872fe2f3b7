package host

import (
	"context"
	"net/http"

	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

// Past keeps the history that outlives the log.
type Past interface {
	// Add must not wait. An addition that follows its own stamp says where a checkpoint stands.
	Add(*tier.Addition)
	// Flush returns nil once a checkpoint may pass all additions so far.
	Flush(context.Context) error
	// ServePeer answers AskPast.
	ServePeer(http.ResponseWriter, *http.Request) error
}

// AskPast calls the Past of another node with the same history of the cluster.
func (h *Host) AskPast(ctx context.Context, addr string, body []byte, read func(*http.Response) error) error {
	return h.call(ctx, addr, "past", body, read)
}

// Stamp is that of the last addition in the log, as far as this node has applied it.
func (h *Host) Stamp() (stamp clock.Time) {
	h.Inspect(func(b *tier.Book) { stamp = b.Stamp })
	return stamp
}
