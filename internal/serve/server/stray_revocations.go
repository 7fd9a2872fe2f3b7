package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"hopscope/internal/ledger/state"
)

// strayRevocations judges those of a log that was set aside. Two histories share no clock, so only a machine's uptime can order them.
type strayRevocations struct {
	node *Node
	// undecided gives the author of each that is left to the operator.
	undecided map[string]string
}

// judge returns a revocation as the cluster should log it, unless its author is revoked, and nothing proves that it came before that.
func (r *strayRevocations) judge(c state.Change) (_ state.Change, holds bool) {
	n := r.node
	if c.Revoke == "" || n.revoked(c.Revoke) {
		return c, false
	}
	now, _ := n.clocks.now()
	n.inspect(func(s *state.State) { c, holds = s.StrayRevocation(c, now, n.config.Uptime()) })
	if !holds {
		if r.undecided == nil {
			r.undecided = map[string]string{}
		}
		r.undecided[c.Revoke] = c.By
	}
	return c, holds
}

func (r *strayRevocations) leave(folder string) error {
	const file = "revocations.txt"
	var text strings.Builder
	for _, id := range slices.Sorted(maps.Keys(r.undecided)) {
		fmt.Fprintf(&text, "%s # by %s\n", id, r.undecided[id])
		r.node.log.Warn("a log that was set aside holds a revocation whose author may have been revoked by then; revoke the credential again if that should hold",
			"id", id, "by", r.undecided[id], "file", file)
	}
	if text.Len() == 0 {
		return nil
	}
	return r.node.ledger.LeaveInStray(folder, file, []byte(text.String()))
}
