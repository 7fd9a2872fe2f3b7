package server

import "hopscope/internal/ledger/state"

// readAhead holds back the part that puts a long list in force, until this node has read the list. The others began at the same time.
func (n *Node) readAhead(upload state.Upload, part int) {
	if list, waits := upload.Awaits(part); waits {
		n.host.Shop.ReadAhead(n.host.Settings(), list)
	}
}
