// Package web serves the pages that on-call staff read. They are drawn whole on
// the server; their script fetches the page again, copies a report, and loads the charts.
package web

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"html/template"
	"net/http"
	"net/url"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/names"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
)

var (
	//go:embed pages/*.html
	files embed.FS
	// nameless draws a page that has no templates of its own.
	nameless = parse(func() names.Table { return nil })

	// The style is inline because it holds the warning of a lost server, which
	// must not depend on a second request.
	//go:embed style.css
	style string
	//go:embed live.js
	script string
	policy = "default-src 'none'; style-src 'self' " + allow(style) + "; script-src 'self' " + allow(script) +
		"; connect-src 'self'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

func parse(table func() names.Table) *template.Template {
	return template.Must(template.New("").Funcs(helpers).Funcs(placeHelpers(table)).ParseFS(files, "pages/*.html"))
}

// allow names inline text in a content security policy.
func allow(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// page is one page's content, in the frame that all share.
type page struct {
	// Template draws Data, under the navigation entry Tab.
	Template, Tab, Title string
	Data                 any
	// Live pages update themselves. Pause and Resume are links that change that.
	Live          bool
	Pause, Resume string
	Search        string
	// Past, if set, has charts.
	Past *past
	// Retry is set on a page that refuses its input.
	Retry *retry

	Node string
	// Through is how far the evidence goes. Silent is set once that is too long ago for an all clear, and Blind once reads are refused.
	Now, Through  clock.Time
	Silent, Blind bool
	// Network has its health, and the sites that show nothing of it.
	Network api.Answer

	// isHome, if set, tells the agents' own network.
	isHome    func(uint32, *verdict.Verdict) bool
	redirect  string
	templates *template.Template
}

// A page stops being green once the evidence is silentAfter old. With the wait for its next update that is within api.SilentAfter.
const silentAfter = 6 * time.Second

func (p *page) describe(v *server.View) {
	p.Now, p.Through, p.Network, p.Blind = v.Now, v.EvidenceThrough(), v.Network(), v.Fresh() != nil
	p.Silent = p.Blind || p.Now.Sub(p.Through) > silentAfter
}

// SitesBehind returns those that have been silent for a minute.
func (p *page) SitesBehind() []string {
	return report.SilentSites(p.Network.SitesBehind, p.Network.SitesBlind)
}

// Tone is the class of a headline about something of the given health. Only this makes one green.
func (p *page) Tone(h api.Health) string {
	switch {
	case h == api.Healthy && !p.Silent:
		return "cleared"
	case h == api.Faulty:
		return "named"
	}
	return "undetermined"
}

// Aging reports whether an all clear must lapse early, should no update come.
func (p *page) Aging() bool { return p.Now.Sub(p.Through) > 2*time.Second }

// Style returns the style sheet.
func (*page) Style() template.CSS { return template.CSS(style) }

// Script returns the script of a live page.
func (*page) Script() template.JS { return template.JS(script) }

// Mount adds the pages to a node that is not running yet.
func Mount(node *server.Node) {
	templates := parse(node.Names)
	for _, route := range []struct {
		pattern, tab string
		live         bool
		fill         func(*page, *http.Request, *server.View) error
	}{
		{"/{$}", "Incidents", true, showIncidents},
		{"/incidents/{id}", "Incidents", true, showIncident},
		{"/incidents/{id}/affected", "Incidents", false, showAffected},
		{"/lookup", "Look up", false, showLookup},
		{"/trace", "Trace", false, showTraceForm},
		{"/maintenance", "Maintenance", false, showMaintenance},
		{"/history", "History", false, showHistory},
		{"/route-changes", "History", false, showRouteChanges},
		{"/report", "History", false, showProvider},
		{"/coverage", "Coverage", false, showCoverage},
		{"/health", "Health", true, showHealth},
	} {
		node.Handle("GET "+route.pattern, auth.Reader, func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
			p := &page{Tab: route.tab, Title: route.tab, Node: node.Addr(), Now: clock.Now(), Search: r.FormValue("q"), templates: templates}
			view, err := node.ReadAs(r.Context(), caller)
			if err == nil {
				p.describe(view)
				err = route.fill(p, r, view)
			}
			refusal, refused := errors.AsType[*api.Error](err)
			switch {
			case err == nil && p.redirect != "":
				http.Redirect(w, r, p.redirect, http.StatusSeeOther)
				return nil
			case err == nil:
				p.pace(r.URL, route.live)
				return p.write(w, http.StatusOK)
			case !refused || refusal.Code == api.Unauthorized:
				return err
			}
			p.refuse(refusal)
			p.Retry = retryOf(r, refusal)
			p.pace(r.URL, p.Template == "refused")
			return p.write(w, refusal.HTTPStatus())
		})
	}
	node.Handle("GET /static/{file}", auth.Reader, server.Plain(http.FileServerFS(static)))
	node.Handle("GET /report.csv", auth.Reader, sendProviderCSV(node))
	// These tell a reader, on the page, that they need an admin.
	node.Handle("POST /trace", auth.Reader, runTrace(node))
	node.Handle("POST /maintenance", auth.Reader, editMaintenance(node))
	node.Handle("GET /incidents/{id}/report", auth.Reader, func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		view, err := node.ReadAs(r.Context(), caller)
		if err != nil {
			return err
		}
		found, err := findVerdict(view, r.PathValue("id"))
		if err == nil {
			send(w, http.StatusOK, "text/plain", []byte(report.Ticket(new(view.Found(found)), report.ForProvider)))
		}
		return err
	})
}

func (p *page) refuse(refusal *api.Error) {
	p.Template, p.Title, p.Data = "refused", "STATE UNKNOWN", refusal
	if refusal.Code == api.NotFound || refusal.Code == api.Invalid || refusal.Code == api.TooLarge {
		p.Template, p.Title = "missing", "Not found"
	}
	if refusal.Code == api.Invalid {
		p.Title = "Not understood"
	}
}

// A retry is a form that has what the reader typed, for a request that was not understood.
type retry struct {
	Action string
	Fields url.Values
}

func retryOf(r *http.Request, refusal *api.Error) *retry {
	fields := r.URL.Query()
	if len(fields) == 0 || refusal.Code != api.Invalid && refusal.Code != api.TooLarge {
		return nil
	}
	return &retry{r.URL.EscapedPath(), fields}
}

func (p *page) pace(u *url.URL, live bool) {
	switch {
	case live && u.Query().Get("paused") == "":
		p.Live, p.Pause = true, with(u, "paused", "1")
	case live:
		p.Resume = with(u, "paused", "")
	}
}

// with returns a link to the same page with one parameter changed.
func with(u *url.URL, name, value string) string {
	query := u.Query()
	if query.Set(name, value); value == "" {
		query.Del(name)
	}
	return (&url.URL{Path: u.Path, RawQuery: query.Encode()}).String()
}

func (p *page) write(w http.ResponseWriter, status int) error {
	var body bytes.Buffer
	for _, name := range []string{"top", p.Template, "bottom"} {
		if err := cmp.Or(p.templates, nameless).ExecuteTemplate(&body, name, p); err != nil {
			return err
		}
	}
	send(w, status, "text/html", body.Bytes())
	return nil
}

func send(w http.ResponseWriter, status int, mediaType string, body []byte) {
	h := w.Header()
	h.Set("Content-Type", mediaType+"; charset=utf-8")
	h.Set("Content-Security-Policy", policy)
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	w.WriteHeader(status)
	_, _ = w.Write(body) // It fails only if the reader has gone.
}
