package alert

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// A firing alert lapses unless it is renewed within its lease. That of one about a verdict is long,
// so that an outage of Hopscope does not read as a repair of the network.
const (
	faultLease     = 24 * time.Hour
	conditionLease = 15 * time.Minute
)

func (a *Alert) expires(now clock.Time) clock.Time {
	if a.Verdict != nil {
		return now.Add(faultLease)
	}
	return now.Add(conditionLease)
}

func (c *Config) link(a *Alert) string {
	base := strings.TrimSuffix(c.PageURL, "/")
	if a.Verdict == nil {
		return base + "/health"
	}
	if a.Name == Storm {
		return base + "/"
	}
	return base + "/incidents/" + url.PathEscape(a.Subject)
}

func (c *Config) summary(a *Alert) string {
	if c.names == nil {
		return a.Summary
	}
	return c.names().Annotate(a.Summary)
}

// postable is an alert in version 2 of Alertmanager's API. Labels identify it,
// so they keep what was known when it began to fire.
type postable struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     clock.Time        `json:"startsAt,omitzero"`
	EndsAt       clock.Time        `json:"endsAt,omitzero"`
	GeneratorURL string            `json:"generatorURL"`
}

func (c *Config) forAlertmanager(alerts []Alert, now clock.Time) any {
	body := make([]postable, len(alerts))
	for i, a := range alerts {
		p := postable{
			Labels:      c.labels(&a),
			Annotations: map[string]string{"summary": c.summary(&a)},
			StartsAt:    a.Starts, EndsAt: cmp.Or(a.Ends, a.expires(now)), GeneratorURL: c.link(&a),
		}
		if a.guessed && a.Ends == 0 {
			// Alertmanager then dates it by its own clock, and ends it after its resolve_timeout.
			p.StartsAt, p.EndsAt = 0, 0
		} else if a.presumed {
			// To an Alertmanager whose clock is behind, an end dated now would be an alert that fires.
			p.StartsAt, p.EndsAt = a.Starts.Add(-conditionLease), a.Ends.Add(-conditionLease)
		}
		if v := a.Verdict; v != nil {
			p.Annotations["impact"] = report.Impact(v)
			p.Annotations["state"], p.Annotations["call"] = string(v.State), report.Contact(v)+report.Unsure(v)
			p.Annotations["watermark"] = v.Watermark.Std().Format(time.RFC3339Nano)
			p.Annotations["description"] = strings.Join(slices.Concat(
				[]string{"Since " + report.Time(v.Began()) + "."}, report.NextSteps(v), []string{"For the evidence: hopscope explain " + v.ID}), " ")
		}
		if a.Outcome != "" {
			p.Annotations["outcome"] = a.Outcome
		}
		body[i] = p
	}
	return body
}

func (c *Config) labels(a *Alert) map[string]string {
	labels := map[string]string{"alertname": a.Name, "cluster": c.Cluster, "severity": string(a.Severity()), "key": c.key(a)}
	if a.isOwn() {
		labels["node"] = a.Subject
	}
	if a.Name == Unconfirmed {
		// By this a route can hold open the pager's incident for the fault.
		labels["fault_severity"] = string(a.Labelled.Graded())
	}
	if a.Under != "" {
		labels["under"] = c.under(a)
	}
	if v := a.Labelled; v != nil && a.Name != Storm {
		labels["verdict"], labels["symptom"] = v.ID, string(v.Symptom)
		addPlaceLabels(labels, v)
	}
	return labels
}

// addPlaceLabels lets a network's maintenance, or a site's, be silenced or routed.
func addPlaceLabels(labels map[string]string, v *verdict.Verdict) {
	labels["scope"] = cmp.Or(string(v.Scope), string(verdict.Undetermined))
	var asns []string
	for _, asn := range slices.Sorted(slices.Values(parties(v))) {
		asns = append(asns, fmt.Sprint(asn))
	}
	if asns != nil {
		labels["asn"] = strings.Join(asns, ",")
	}
	if v.Site != "" {
		labels["site"] = v.Site
	}
}

func (c *Config) key(a *Alert) string { return c.Cluster + "/" + a.key() }

func (c *Config) under(a *Alert) string {
	if a.Under == "" {
		return ""
	}
	return c.Cluster + "/" + a.Under
}

// Message is the body of a webhook call.
type Message struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	Alerts  []Item `json:"alerts"`
	// Open is left out by a node that has no quorum.
	Open *Open `json:"open,omitempty"`
}

// Open lists every alert about a verdict that was firing at one time. One that began earlier and is not
// listed has ended. Nothing else can end the alert for a verdict that the cluster has lost with its disks.
type Open struct {
	At   clock.Time `json:"at"`
	Keys []string   `json:"keys"`
}

// Item is one alert in a Message.
type Item struct {
	Key      string `json:"key"`
	Name     string `json:"name"`
	Status   string `json:"status"`
	Severity string `json:"severity"`
	Summary  string `json:"summary"`
	Outcome  string `json:"outcome,omitempty"`
	URL      string `json:"url"`
	Under    string `json:"under,omitempty"`

	StartsAt  clock.Time `json:"starts_at"`
	EndsAt    clock.Time `json:"ends_at,omitzero"`
	ExpiresAt clock.Time `json:"expires_at,omitzero"`

	Verdict *verdict.Verdict `json:"verdict,omitempty"`
}

func (c *Config) forWebhook(alerts []Alert, now clock.Time) any {
	body := Message{Version: 1, Cluster: c.Cluster}
	for _, a := range alerts {
		item := Item{
			Key: c.key(&a), Name: a.Name, Status: "resolved", Severity: string(a.Severity()), Summary: c.summary(&a),
			Outcome: a.Outcome, URL: c.link(&a), Under: c.under(&a), StartsAt: a.Starts, EndsAt: a.Ends,
		}
		if a.Ends == 0 {
			item.Status, item.ExpiresAt = "firing", a.expires(now)
		}
		if a.Verdict != nil {
			item.Verdict = new(*a.Verdict)
			item.Verdict.Evidence, item.Verdict.Record = nil, nil
		}
		body.Alerts = append(body.Alerts, item)
	}
	return body
}

func (m *Message) listOpen(all []Alert, now clock.Time) {
	m.Open = &Open{At: now, Keys: []string{}}
	for _, a := range all {
		if a.Verdict != nil && a.throughDoubt().Ends == 0 {
			m.Open.Keys = append(m.Open.Keys, (&Config{Cluster: m.Cluster}).key(&a))
		}
	}
}
