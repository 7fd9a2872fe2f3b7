package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/maintenance"
)

func (n *Node) handleMaintenance() {
	n.Handle("GET "+api.PathMaintenance, auth.Reader, n.listWindows)
	n.Handle("POST "+api.PathMaintenance, auth.Admin, n.addWindow)
	n.Handle("DELETE "+api.PathMaintenance+"/{id}", auth.Admin, n.removeWindow)
}

// windows returns those that are listed, and the cluster's time.
func (n *Node) windows() (windows []maintenance.Window, now clock.Time) {
	n.inspect(func(s *state.State) { windows, now = append([]maintenance.Window{}, s.Windows...), s.Time() })
	return slices.DeleteFunc(windows, func(w maintenance.Window) bool { return !w.Listed(now) }), now
}

// Windows returns the maintenance windows that are listed.
func (v *View) Windows() []maintenance.Window {
	windows, _ := v.node.windows()
	return windows
}

func (n *Node) listWindows(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if _, err := n.ReadAs(r.Context(), caller); err != nil {
		return err
	}
	windows, _ := n.windows()
	return WriteJSON(w, windows)
}

func (n *Node) addWindow(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	command, err := n.beginCommand(r, caller, state.ListSubject(api.Maintenance))
	if err != nil {
		return err
	}
	return n.withBody(w, r, commandBody, new(bytes.Buffer), func(body []byte) error {
		var added maintenance.Window
		in := json.NewDecoder(bytes.NewReader(body))
		in.DisallowUnknownFields()
		if err := in.Decode(&added); err != nil {
			return api.Errorf(api.Invalid, `the body must be such as {"asn": 64500, "until": "2027-01-09T04:00:00Z"}: %v`, err)
		}
		if err := n.putWindow(r, caller, command, body, &added); err != nil {
			return err
		}
		return WriteJSON(w, added)
	})
}

// AddWindow adds a window for an admin.
func (n *Node) AddWindow(r *http.Request, caller auth.Principal, added maintenance.Window) error {
	command, err := n.beginCommand(r, caller, state.ListSubject(api.Maintenance))
	if err != nil {
		return err
	}
	body, err := json.Marshal(added)
	if err != nil {
		return err
	}
	return n.putWindow(r, caller, command, body, &added)
}

// putWindow completes the window that a body asked for, and saves it.
func (n *Node) putWindow(r *http.Request, caller auth.Principal, command state.Command, body []byte, added *maintenance.Window) error {
	windows, now := n.windows()
	// Every try of a command gives the same id.
	added.ID = cmp.Or(added.ID, fmt.Sprintf("m-%08x", uint32(xxhash.Sum64(fmt.Append(nil, command.After, string(body))))))
	added.From, added.By = cmp.Or(added.From, now), closer(caller, added.By)
	added.Segments = len(added.Link) > 0
	if err := added.Validate(); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	if err := n.checkWindowSite(r.Context(), added.Site); err != nil {
		return err
	}
	if err := n.mapLink(r.Context(), added); err != nil {
		return err
	}
	if !slices.ContainsFunc(windows, func(w maintenance.Window) bool { return w.ID == added.ID }) {
		windows = append(windows, *added)
	} else if !n.overtaken(command) {
		return api.Errorf(api.Invalid, "there is a window %q already", added.ID)
	}
	return n.saveWindows(r, named(command, r, body), windows)
}

// checkWindowSite refuses a mistyped site, whose window would hold nothing. A cluster that has no agents yet cannot tell.
func (n *Node) checkWindowSite(ctx context.Context, site string) error {
	var lacks bool
	if n.inspect(func(s *state.State) { lacks = site != "" && s.LacksSite(site) }); !lacks {
		return nil
	}
	v, err := n.Read(ctx)
	if err != nil {
		return err
	}
	return v.knowsSite(site, v.LastVersions())
}

func (n *Node) removeWindow(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	return n.confirm(w, r, caller, n.RemoveWindow(r, caller, r.PathValue("id")))
}

// RemoveWindow ends a window for an admin.
func (n *Node) RemoveWindow(r *http.Request, caller auth.Principal, id string) error {
	command, err := n.beginCommand(r, caller, state.ListSubject(api.Maintenance))
	if err != nil {
		return err
	}
	windows, _ := n.windows()
	kept := slices.DeleteFunc(windows, func(w maintenance.Window) bool { return w.ID == id })
	if len(kept) == len(windows) && !n.overtaken(command) {
		return api.Errorf(api.NotFound, "there is no window %q, or it has ended", id)
	}
	return n.saveWindows(r, named(command, r, []byte(id)), kept)
}

// overtaken reports whether a command can no longer take effect. The log then says whether an earlier try of it did.
func (n *Node) overtaken(command state.Command) (is bool) {
	n.inspect(func(s *state.State) { is = s.Overtaken(command) })
	return is
}

// saveWindows fails if another command has changed the list since this one began, so no edit is lost.
func (n *Node) saveWindows(r *http.Request, command state.Command, windows []maintenance.Window) error {
	var text bytes.Buffer
	if err := maintenance.Write(&text, windows); err != nil {
		return err
	}
	if _, err := state.CheckSetting(api.Maintenance, string(api.Maintenance), text.Bytes()); err != nil {
		return err
	}
	return n.saveSetting(r.Context(), command, api.Maintenance, text.Bytes())
}
