package server

import (
	"context"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
)

// readAhead holds back the part that puts a long list in force, until this node has read the list. The others began at the same time.
func (n *Node) readAhead(upload state.Upload, part int) {
	if list, waits := upload.Awaits(part); waits {
		n.host.Shop.ReadAhead(n.host.Settings(), list)
	}
}

// pruneEvery outlasts the time between reading a list ahead and putting it in force, and any lag of a copy that is still of use.
const pruneEvery = 3 * time.Minute

func (n *Node) pruneLists(ctx context.Context) {
	for wait.Sleep(ctx, pruneEvery) {
		n.host.Shop.Prune(n.host.Settings())
	}
}
