package server

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"runtime"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func (n *Node) getSetting(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	name := api.Setting(r.PathValue("name"))
	if _, err := state.CheckSetting(name, "", nil); err != nil {
		return err
	}
	if _, err := n.ReadAs(r.Context(), caller); err != nil {
		return err
	}
	list, err := n.unpacked.share(n.packedSetting(name))
	if err == nil {
		writeBody(w, contentText, list.text)
	}
	runtime.KeepAlive(list)
	return err
}

func (n *Node) packedSetting(name api.Setting) (setting state.Setting) {
	n.inspect(func(s *state.State) { setting = s.Setting(name) })
	return setting
}

func (n *Node) setting(name api.Setting) ([]byte, error) { return n.packedSetting(name).Text() }

func (n *Node) putSetting(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	name := api.Setting(r.PathValue("name"))
	maxAge, err := parseMaxAge(r.URL.Query())
	if err = cmp.Or(mayReplace(caller, name, r.URL.Query()), err); err != nil {
		return err
	}
	command, err := n.beginCommand(r, caller, state.ListSubject(name))
	if err != nil {
		return err
	}
	return n.withBody(w, r, settingBody, new(bytes.Buffer), func(text []byte) error {
		saved, err := n.checkReplacement(name, text, r.URL.Query())
		if err != nil {
			return err
		}
		if err := n.saveSetting(r.Context(), named(command, r, text), name, text); err != nil {
			return err
		}
		if err := n.saveMaxAge(r.Context(), caller.ID, name, maxAge); err != nil {
			return err
		}
		n.log.Info("changed a setting", "setting", name, "entries", saved.Entries, "by", caller)
		return WriteJSON(w, saved)
	})
}

func (n *Node) saveSetting(ctx context.Context, command state.Command, name api.Setting, text []byte) error {
	return n.saveUpload(ctx, command, state.NewUpload(uint64(newTicket()), name, text))
}

func (n *Node) saveUpload(ctx context.Context, command state.Command, upload state.Upload) error {
	partial := command.Partial
	for part := range upload.Parts() {
		n.readAhead(upload, part)
		ticket := newTicket()
		command.Partial = partial || part < upload.Parts()-1
		if err := n.commitCommand(ctx, command, ticket, upload.Entry(ticket, part)); err != nil {
			return err
		}
	}
	return nil
}

// offerNetworks puts the node's AS file in the log, so that every replica uses it.
// It gives way to a list that was set after this node started.
func (n *Node) offerNetworks(ctx context.Context) {
	text, started := n.config.Networks, cmp.Or(n.config.Started, time.Now())
	if text == nil || !n.awaitCurrent(ctx) {
		return
	}
	// The node may have been out of touch ever since, so its start can only be placed by how long ago it was.
	now, _ := n.clocks.now()
	command, pending := state.Command{Subject: state.ListSubject(api.Networks)}, false
	n.inspect(func(s *state.State) {
		command.After, pending = s.Commands, s.OverwrittenAt(command.Subject) <= now.Add(-time.Since(started))
	})
	for pending && wait.Sleep(ctx, 50*time.Millisecond) {
		old, err := n.setting(api.Networks)
		n.inspect(func(s *state.State) { pending = !s.Overtaken(command) })
		pending = pending && (err != nil || !bytes.Equal(old, text)) && n.saveSetting(ctx, command, api.Networks, text) != nil
	}
}

// doubtLists tells the operator of each list from an earlier release that may now be read otherwise.
func (n *Node) doubtLists(ctx context.Context) {
	var inherited []state.Setting
	if n.awaitCurrent(ctx) {
		n.inspect(func(s *state.State) { inherited = s.InheritedSettings() })
	}
	for _, setting := range inherited {
		text, err := setting.Text()
		if err = cmp.Or(err, state.InheritedDoubt(setting.Name, text)); err != nil {
			n.log.Warn(err.Error())
		}
	}
}

// awaitCurrent reports whether the node caught up with the cluster before ctx ended.
func (n *Node) awaitCurrent(ctx context.Context) bool {
	for wait.Sleep(ctx, 50*time.Millisecond) {
		if _, err := n.Read(ctx); err == nil {
			return true
		}
	}
	return false
}

func (n *Node) getRevocations(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if _, err := n.ReadAs(r.Context(), caller); err != nil {
		return err
	}
	var ids []string
	n.inspect(func(s *state.State) { ids = s.Revocations() })
	return WriteJSON(w, ids)
}

// getRevocation lets a client check a node before it shows that node a token.
// Only a node that is current may clear an id.
func (n *Node) getRevocation(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	isRevoked := func() (revoked bool) {
		n.inspect(func(s *state.State) { revoked = s.IsRevoked(r.PathValue("id")) })
		return revoked
	}
	if !isRevoked() {
		if _, err := n.inTouch(r.Context(), caller); err != nil {
			return err
		}
	}
	// The caller has the node's certificate, and cannot trust its own clock.
	var node auth.Principal
	if text := r.FormValue("expires"); text != "" && node.Expires.UnmarshalText([]byte(text)) != nil {
		return api.Errorf(api.Invalid, "the expires parameter must be an RFC 3339 time")
	}
	now, known := n.clocks.median()
	return WriteJSON(w, api.Revocation{Revoked: isRevoked() || known && node.ExpiredBy(now)})
}

func (n *Node) revoke(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	id := r.PathValue("id")
	if err := auth.CheckRevocable(id); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	view, err := n.ReadAs(r.Context(), caller)
	if err != nil {
		return err
	}
	// It overwrites nothing, so it is no Command, and holds however late it comes.
	ticket := newTicket()
	entry, err := state.ChangeEntry(ticket, state.Change{Revoke: id, By: caller.ID, Given: view.Now, Uptime: n.config.Uptime()})
	if err == nil {
		_, err = n.commit(r.Context(), commandPatience, ticket, entry)
	}
	return n.confirm(w, r, caller, err)
}

func (n *Node) retireSite(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	site := r.PathValue("name")
	command, err := n.beginCommand(r, caller, state.SiteSubject(site))
	if err != nil {
		return err
	}
	return n.confirm(w, r, caller, n.saveRetirement(r.Context(), named(command, r, nil), site))
}

func (n *Node) saveRetirement(ctx context.Context, command state.Command, site string) error {
	var change state.Change
	n.inspect(func(s *state.State) { change = s.Retirement(site) })
	return n.saveChange(ctx, command, change)
}

func (n *Node) saveChange(ctx context.Context, command state.Command, change state.Change) error {
	ticket := newTicket()
	entry, err := state.ChangeEntry(ticket, change)
	if err != nil {
		return err
	}
	return n.commitCommand(ctx, command, ticket, entry)
}
