package server

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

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

// named gives every try of a command one Origin, if its sender asks. The content counts, so an id that is used again confirms nothing else.
func named(command state.Command, r *http.Request, content []byte) state.Command {
	if id := r.Header.Get(api.HeaderCommand); id != "" {
		name := fmt.Sprintf("%q %q %q %d %d", id, command.Author, command.Subject, command.After, xxhash.Sum64(content))
		command.Origin = state.Ticket(xxhash.Sum64String(name) | 1)
	}
	return command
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
	if _, err := n.commit(ctx, commandPatience, ticket, command.Entry(entry)); err != nil || command.Partial {
		return err
	}
	// The command holds without this. Only a salvage past damage needs it, and otherwise leaves the command to the operator.
	note, confirmation := newTicket(), command.Confirmation(ticket)
	confirmation.Given, _ = n.clocks.now()
	if entry, err := state.ChangeEntry(note, confirmation); err == nil {
		_, _ = n.commit(ctx, evidencePatience, note, entry)
	}
	return nil
}
