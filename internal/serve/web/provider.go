package web

import (
	"bytes"
	"net/http"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
)

type provider struct {
	*api.Report
	Picker picker
	CSV    string
}

func readProvider(r *http.Request, v *server.View) (data provider, _ error) {
	q, err := api.ParseFilter(r.URL.Query(), "asn", "from", "to")
	if err != nil {
		return data, api.Errorf(api.Invalid, "%v", err)
	}
	if data.Picker, err = pick(r, v.Now, api.Period{From: v.Now.Add(-30 * 24 * time.Hour), To: v.Now}, "1d", "7d", "30d"); err == nil {
		data.Report, err = v.Report(r.Context(), q, data.Picker.Period)
	}
	data.CSV = "/report.csv?" + r.URL.Query().Encode()
	return data, err
}

func showProvider(p *page, r *http.Request, v *server.View) (err error) {
	if p.Template, p.Title, p.Search = "provider", "Report", r.FormValue("asn"); p.Search != "" {
		p.Data, err = readProvider(r, v)
	}
	return err
}

func sendProviderCSV(node *server.Node) server.Handler {
	return func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		view, err := node.ReadAs(r.Context(), caller)
		if err != nil {
			return err
		}
		data, err := readProvider(r, view)
		if err != nil {
			return err
		}
		var body bytes.Buffer
		if err = report.ProviderCSV(&body, data.Report); err == nil {
			send(w, http.StatusOK, "text/csv", body.Bytes())
		}
		return err
	}
}
