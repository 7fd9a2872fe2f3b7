package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

// closeVerdict works while reads are stale too, since a verdict whose sites are gone is just what an operator may need to close.
func (n *Node) closeVerdict(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	id := r.PathValue("id")
	command, err := n.beginCommand(r, caller, state.VerdictSubject(id))
	if err != nil {
		return err
	}
	return n.withBody(w, r, commandBody, new(bytes.Buffer), func(body []byte) error {
		var asked api.Close
		if err := json.Unmarshal(body, &asked); err != nil {
			return api.Errorf(api.Invalid, `the body must be such as {"note": "why"}: %v`, err)
		}
		if err := asked.Validate(); err != nil {
			return err
		}
		ticket := newTicket()
		entry, err := state.ChangeEntry(ticket, state.Change{Close: &state.Closure{ID: id, By: closer(caller, asked.By), Note: asked.Note}})
		if err == nil {
			err = n.commitCommand(r.Context(), named(command, r, body), ticket, entry)
		}
		return n.confirm(w, r, caller, err)
	})
}

// closer puts the credential's name first, since anyone can claim any other.
func closer(caller auth.Principal, claimed string) string {
	if caller.Name == "" || claimed == "" || claimed == caller.Name {
		return cmp.Or(caller.Name, claimed, "an operator")
	}
	return fmt.Sprintf("%s (%s)", caller.Name, claimed)
}
