package web

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/serve/server"
)

type traceForm struct {
	api.TraceRequest
	Sites []string
	// Result or Refusal is set once the form has been sent.
	Result  *api.Trace
	Refusal *api.Error
}

func newTraceForm(r *http.Request) *traceForm {
	return &traceForm{TraceRequest: api.TraceRequest{Site: r.FormValue("site"), Target: strings.TrimSpace(r.FormValue("target"))}}
}

func (f *traceForm) fill(p *page, v *server.View) {
	f.Sites, p.Template, p.Data = siteNames(v), "trace", f
}

func showTraceForm(p *page, r *http.Request, v *server.View) error {
	newTraceForm(r).fill(p, v)
	return nil
}

func (f *traceForm) run(node *server.Node, w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if !caller.May(auth.Admin) {
		return api.Errorf(api.Denied, "a trace sends probes, so it needs an admin's credential, and yours only reads")
	}
	result, err := node.Trace(w, r, caller, f.TraceRequest)
	if err != nil {
		return err
	}
	return json.Unmarshal(result, &f.Result)
}

func runTrace(node *server.Node) server.Handler {
	return func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		r.Body = http.MaxBytesReader(w, r.Body, formBytes)
		form, status := newTraceForm(r), http.StatusOK
		err := form.run(node, w, r, caller)
		if errors.As(err, &form.Refusal) {
			status = form.Refusal.HTTPStatus()
		} else if err != nil {
			return err
		}
		view, err := node.ReadAs(r.Context(), caller)
		if err != nil {
			return err
		}
		p := &page{Tab: "Trace", Title: "Trace", Node: node.Addr()}
		p.describe(view)
		form.fill(p, view)
		return p.write(w, status)
	}
}
