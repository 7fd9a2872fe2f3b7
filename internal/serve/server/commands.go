package server

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

// The server looks for a closed connection only once the body is read, and is given this long to see it.
const hangUpNotice = 20 * time.Millisecond

var errHeld = api.Errorf(api.NoQuorum, "this node has just been paused, so it cannot tell how old the command is; it is safe to repeat")

// beginCommand fixes the place of a command among the others, before its body is read.
func (n *Node) beginCommand(r *http.Request, caller auth.Principal, subject string) (state.Command, error) {
	held := n.clocks.stalled(clock.Now())
	if _, err := n.ReadAs(r.Context(), caller); err != nil {
		return state.Command{}, err
	}
	command := state.Command{Author: caller.ID, Subject: subject, After: n.commandCount()}
	if text := r.Header.Get(api.HeaderAfter); text != "" {
		seen, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return command, api.Errorf(api.Invalid, "%s must be a number", api.HeaderAfter)
		}
		command.After = min(command.After, seen)
	} else if held || n.clocks.stalled(clock.Now()) {
		return command, errHeld
	}
	return command, nil
}

func (n *Node) commandCount() (count uint64) {
	n.inspect(func(s *state.State) { count = s.Commands })
	return count
}

// commitCommand drops a command whose sender has hung up, and so may have given later ones.
func (n *Node) commitCommand(ctx context.Context, command state.Command, ticket state.Ticket, entry []byte) error {
	if !command.Partial && !wait.Sleep(ctx, hangUpNotice) {
		return errUnconfirmed
	}
	_, err := n.commit(ctx, commandPatience, ticket, command.Entry(entry))
	return err
}
