package web

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
)

// static holds the charts' script, and uPlot as it is published.
//
//go:embed static
var static embed.FS

const (
	// pastWait is all that the past may hold up a page about the present.
	pastWait = time.Second
	// An incident's chart starts leadIn before it, or as long as it has lasted if that is more.
	leadIn       = 15 * time.Minute
	mostSubjects = 8
	pickerLayout = "2006-01-02T15:04"
)

// choice is a link to the same page with something else picked.
type choice struct {
	Label, Link string
	Current     bool
}

// picker is a page's period, and the ways to change it.
type picker struct {
	api.Period
	Presets []choice
	// Others are the parameters that its form must keep.
	Others url.Values
}

// Field gives a time as the form holds it.
func (picker) Field(t clock.Time) string { return t.Std().Format(pickerLayout) }

// pick reads a page's period, which is the usual one unless the reader has picked another.
func pick(r *http.Request, now clock.Time, usual api.Period, presets ...string) (p picker, err error) {
	p.Period, p.Others = usual, r.URL.Query()
	from, to := p.Others.Get("from"), p.Others.Get("to")
	if from+to != "" {
		var picked api.Period
		if picked, err = api.ParsePeriod(p.Others, now, usual.To.Sub(usual.From)); err == nil {
			p.Period = picked
		} else {
			err = api.Errorf(api.Invalid, "%v", err)
		}
	}
	for _, name := range []string{"from", "to", "offset"} {
		p.Others.Del(name)
	}
	bare := &url.URL{Path: r.URL.Path, RawQuery: p.Others.Encode()}
	for _, span := range presets {
		p.Presets = append(p.Presets, choice{span, with(bare, "from", span), from == span && to == ""})
	}
	if from+to != "" {
		p.Presets = append(p.Presets, choice{Label: "reset", Link: bare.String()})
	}
	return p, err
}

// past is the part of a page that looks back.
type past struct {
	Picker   picker
	Subject  api.Query
	Subjects []choice
	Series   *api.Series
	// Trouble says why there is no Series.
	Trouble string
	// Routes are the newest route changes in the period, and MoreRoutes links to them all. A link has neither.
	Routes     []series.RouteChange
	MoreRoutes string
}

// JSON is for the charts' script.
func (p *past) JSON() (string, error) {
	text, err := json.Marshal(p.Series)
	return string(text), err
}

// Lost sums up the series in words.
func (p *past) Lost() string {
	var sent, lost uint64
	for _, point := range p.Series.Points {
		sent, lost = sent+point.Sent, lost+point.Lost
	}
	return report.Share(lost, sent)
}

// Step is the time that each point sums.
func (p *past) Step() string { return report.Duration(time.Duration(p.Series.StepS) * time.Second) }

// lookBack charts the subject that the reader has picked, or else the first that was probed.
func lookBack(r *http.Request, v *server.View, usual api.Period, subjects ...api.Query) *past {
	if len(subjects) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), pastWait)
	defer cancel()
	period, err := pick(r, v.Now, usual, "1h", "6h", "1d", "7d", "35d")
	period.MayLag = true
	p, tries := &past{Picker: period, Subject: subjects[0]}, subjects
	if at := slices.IndexFunc(subjects, func(q api.Query) bool { return q.Encode() == r.FormValue("chart") }); at >= 0 {
		tries = subjects[at : at+1]
	}
	for i := 0; err == nil && i < len(tries) && (i == 0 || len(p.Series.Points) == 0); i++ {
		var found *api.Series
		if found, err = v.Series(ctx, tries[i], period.Period); i == 0 || err == nil && len(found.Points) > 0 {
			p.Subject, p.Series = tries[i], found
		}
	}
	for _, q := range subjects {
		p.Subjects = append(p.Subjects, choice{report.Asked(q), with(r.URL, "chart", q.Encode()), q == p.Subject})
	}
	if err == nil && !p.Subject.Far.IsValid() {
		err = p.addRoutes(ctx, v)
	}
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		p.Trouble = refusal.Message
	} else if err != nil {
		p.Trouble = err.Error()
	}
	return p
}

func (p *past) addRoutes(ctx context.Context, v *server.View) error {
	q := p.Subject
	q.Limit = maxMoves
	found, err := v.RouteChanges(ctx, q, p.Picker.Period)
	if err == nil {
		period := url.Values{"from": {report.Stamp(p.Picker.From)}, "to": {report.Stamp(p.Picker.To)}}
		p.Routes, p.MoreRoutes = found.Changes, "/route-changes?"+p.Subject.Encode()+"&"+period.Encode()
	}
	return err
}

// subjectsOf returns what a look-up's chart is about. An address is a router's if any probe has crossed it, and else a destination.
func subjectsOf(typed api.Query) (subjects []api.Query) {
	add := func(q api.Query) {
		if !slices.Contains(subjects, q) {
			subjects = append(subjects, q)
		}
	}
	for _, r := range api.Readings(typed) {
		if r.Addr.IsValid() {
			add(api.Query{Far: r.Addr})
			add(api.Query{Prefix: netip.PrefixFrom(r.Addr, r.Addr.BitLen())})
		} else if !typed.Addr.IsValid() {
			add(api.Query{Prefix: r.Prefix, Site: r.Site, Near: r.Near, Far: r.Far, ASN: r.ASN})
		}
		// History keeps a link under its far address, which is one of its subnet's.
		for end := r.Prefix.Addr(); r.Links && r.Prefix.Contains(end) && end.BitLen()-r.Prefix.Bits() <= 2; end = end.Next() {
			add(api.Query{Far: end})
		}
	}
	return subjects
}

// incidentPast charts an incident's links, or else the ends that suffer.
func incidentPast(r *http.Request, v *server.View, found *verdict.Verdict) *past {
	var links, ends []api.Query
	for _, place := range report.Kept(found).Concerned() {
		for _, l := range place.Links {
			links = append(links, api.Query{Near: l.Near, Far: l.Far})
		}
		for _, prefix := range place.Prefixes[:min(len(place.Prefixes), 2)] {
			ends = append(ends, api.Query{Prefix: prefix})
		}
		for _, site := range place.Sites[:min(len(place.Sites), 2)] {
			ends = append(ends, api.Query{Site: site})
		}
	}
	var subjects []api.Query
	for _, q := range slices.Concat(links[:min(len(links), mostSubjects/2)], ends) {
		if !slices.Contains(subjects, q) && len(subjects) < mostSubjects {
			subjects = append(subjects, q)
		}
	}
	end := v.Now
	if !found.Open() {
		end = cmp.Or(found.Ended, found.Measured, end)
	}
	margin := max(leadIn, end.Sub(found.Began()))
	return lookBack(r, v, api.Period{From: max(found.Began().Add(-margin), 0), To: min(end.Add(margin), v.Now)}, subjects...)
}

type routeChanges struct {
	Asked   string
	Picker  picker
	Changes []series.RouteChange
	Pager   pager
}

func showRouteChanges(p *page, r *http.Request, v *server.View) error {
	q, err := api.ParseQuery(r.URL.Query(), "prefix", "site", "asn", "from", "to")
	if err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	period, err := pick(r, v.Now, api.Period{From: v.Now.Add(-24 * time.Hour), To: v.Now}, "1h", "1d", "7d", "35d")
	if err != nil {
		return err
	}
	found, err := v.RouteChanges(r.Context(), q, period.Period)
	if err != nil {
		return err
	}
	data := routeChanges{Picker: period, Changes: found.Changes, Pager: newPager(r, q, api.Page{Next: found.Next})}
	if subject := subjectsOf(q)[0]; subject != (api.Query{}) {
		data.Asked = report.Asked(subject)
	}
	p.Template, p.Title, p.Data = "route-changes", "Route changes", data
	return nil
}
