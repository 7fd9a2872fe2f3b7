package server

import (
	"cmp"
	"context"

	"hopscope/internal/ledger/state"
)

// replayStray builds the state of a log that was set aside. It reads that log once more if a command lies past damage.
func (n *Node) replayStray(ctx context.Context, name string, stray *strayState) (state.Doubts, error) {
	var confirmations map[state.Ticket]bool
	var unread error
	confirmed := func(command state.Ticket) bool {
		if confirmations == nil {
			confirmations = map[state.Ticket]bool{}
			_, unread = n.ledger.ScavengeStray(ctx, name, func(entry []byte) { confirmations[state.Confirmed(entry)] = true })
			delete(confirmations, 0)
		}
		return confirmations[command]
	}
	doubts := state.NewDoubts()
	err := n.ledger.ReplayStray(ctx, name, stray, func(entry []byte) { doubts.Sift(stray.State, entry, confirmed) })
	return doubts, cmp.Or(err, unread)
}

// leaveDoubts tells the operator of the commands past damage that a salvage has not carried out.
func (n *Node) leaveDoubts(folder string, doubts state.Doubts) error {
	for site := range doubts.Sites {
		var active bool
		if n.inspect(func(s *state.State) { active = s.Sites[site] != nil }); active {
			n.log.Warn("a damaged log that was set aside may have retired a site, which stays active; retire it again if it is gone", "site", site)
		}
	}
	for name, list := range doubts.Lists {
		text, err := list.Text()
		if err != nil {
			return err
		}
		file := string(name) + "-unconfirmed.txt"
		n.log.Warn("a damaged log that was set aside has a list that may have been refused; it is kept in that log's folder, to set again if it should hold",
			"list", name, "file", file)
		if err := n.ledger.LeaveInStray(folder, file, text); err != nil {
			return err
		}
	}
	return nil
}
