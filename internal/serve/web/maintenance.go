package web

import (
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/serve/server"
)

// plannedWork lists the maintenance windows, above a form for another.
type plannedWork struct {
	Windows []maintenance.Window
	// Held has the open verdicts in each window, by its id.
	Held  map[string][]string
	Sites []string
	// Typed is what the form held when it got Refusal.
	Typed   url.Values
	Refusal *api.Error
}

func (work *plannedWork) fill(p *page, v *server.View) {
	work.Windows, work.Sites, work.Held = v.Windows(), siteNames(v), map[string][]string{}
	for i := range v.Verdicts {
		if held := &v.Verdicts[i]; held.Open() {
			work.Held[held.Maintenance] = append(work.Held[held.Maintenance], held.ID)
		}
	}
	p.Template, p.Data = "maintenance", work
}

func showMaintenance(p *page, _ *http.Request, v *server.View) error {
	new(plannedWork).fill(p, v)
	return nil
}

func editMaintenance(node *server.Node) server.Handler {
	return func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		view, err := node.ReadAs(r.Context(), caller)
		if err != nil {
			return err
		}
		r.Body = http.MaxBytesReader(w, r.Body, formBytes)
		err = changeWindows(node, r, caller, view.Now)
		if err == nil {
			http.Redirect(w, r, "/maintenance", http.StatusSeeOther) // A reload must not add the window again.
			return nil
		}
		work := &plannedWork{Typed: r.PostForm}
		if !errors.As(err, &work.Refusal) {
			return err
		}
		p := &page{Tab: "Maintenance", Title: "Maintenance", Node: node.Addr()}
		p.describe(view)
		work.fill(p, view)
		return p.write(w, work.Refusal.HTTPStatus())
	}
}

func changeWindows(node *server.Node, r *http.Request, caller auth.Principal, now clock.Time) error {
	if err := r.ParseForm(); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	if !caller.May(auth.Admin) {
		return api.Errorf(api.Denied, "a window stops pages, so it needs an admin's credential, and yours only reads")
	}
	if r.PostForm.Has("remove") {
		return node.RemoveWindow(r, caller, r.PostForm.Get("remove"))
	}
	window, err := readWindow(r.PostForm, now)
	if err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	return node.AddWindow(r, caller, window)
}

func readWindow(form url.Values, now clock.Time) (w maintenance.Window, err error) {
	field := func(name string) string { return strings.TrimSpace(form.Get(name)) }
	w = maintenance.Window{Site: field("site"), Note: field("note"), From: now}
	if text := field("asn"); text != "" {
		asn, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(text), "AS"), 10, 32)
		if err != nil || asn == 0 {
			return w, errors.New("a provider is an AS number, such as 64500")
		}
		w.ASN = uint32(asn)
	}
	for text := range strings.FieldsSeq(strings.ReplaceAll(field("link"), ",", " ")) {
		end, err := netip.ParseAddr(text)
		if err != nil {
			return w, errors.New("a link is the addresses at its two ends, such as 192.0.2.0, 192.0.2.1")
		}
		w.Link = append(w.Link, end)
	}
	if text := field("from"); text != "" {
		w.From, err = api.ParseTime(text, now)
		if err != nil {
			return w, err
		}
	}
	lasts, err := time.ParseDuration(field("for"))
	if err != nil {
		return w, errors.New("say how long it lasts, such as 4h or 90m")
	}
	w.Until = w.From.Add(lasts)
	return w, nil
}
