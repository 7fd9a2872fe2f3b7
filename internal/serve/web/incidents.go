package web

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
	"hopscope/internal/serve/server"
)

// maxCalls is how many networks head the list of incidents, and maxHosts how many hosts end it.
const maxCalls, maxHosts = 8, 20

// table is a list of verdicts as every page shows it.
type table struct {
	Now  clock.Time
	Rows []*verdict.Verdict
}

type incidents struct {
	// Unseen ones are open, but nothing shows how their places are. Ended ones have just cleared or been closed.
	Named, Undetermined, Unseen, Ended table
	// Sick are the agents that lose many of their probes.
	Sick []string
	// Hosts are single destinations that fail, which is no fault of the network. A large fleet always has some.
	Hosts     table
	HostCount int
	// Unnamed is the largest harm that pages without a name.
	Unnamed *verdict.Verdict
	// Calls are those whose faults hurt the most traffic, of Parties in all.
	Calls   []*call
	Parties int
	Sites   int
}

// call is one party to phone.
type call struct {
	Who string
	// ASN is 0 if the party is not one known network.
	ASN uint32
	// Home is set for the agents' own network.
	Home   bool
	Faults int
	// reach sums the traffic that each fault hurts.
	reach float64
	// Worst is the fault that hurts the most.
	Worst *verdict.Verdict
}

func showIncidents(p *page, r *http.Request, v *server.View) error {
	if err := v.Fresh(); err != nil {
		return err
	}
	var sick []string
	for _, a := range v.Agents(r.Context()) {
		if a.State == api.AgentLossy {
			sick = append(sick, a.Name)
		}
	}
	p.isHome = v.IsHome
	p.listIncidents(v.Verdicts, v.Sites, sick)
	return nil
}

func (p *page) listIncidents(verdicts []verdict.Verdict, sites int, sick []string) {
	at := func(stages ...report.Stage) table {
		return newTable(p.Now, verdicts, func(v *verdict.Verdict) bool { return slices.Contains(stages, report.StageOf(v)) && !api.IsHost(v) })
	}
	data := incidents{
		Named: at(report.Named), Undetermined: at(report.Undetermined), Unseen: at(report.Unseen), Ended: at(report.Closed, report.Cleared), Sites: sites, Sick: sick,
	}
	data.Hosts = newTable(p.Now, verdicts, func(v *verdict.Verdict) bool { return v.Open() && api.IsHost(v) })
	data.HostCount = len(data.Hosts.Rows)
	data.Hosts.Rows = data.Hosts.Rows[:min(data.HostCount, maxHosts)]
	for _, v := range data.Undetermined.Rows {
		if v.Severity == verdict.Critical && (data.Unnamed == nil || reach(v) > reach(data.Unnamed)) {
			data.Unnamed = v
		}
	}
	all := p.calls(data.Named.Rows)
	data.Calls, data.Parties = all[:min(len(all), maxCalls)], len(all)
	p.Template, p.Data = "incidents", data
	if n := len(data.Named.Rows); n > 0 {
		p.Title = fmt.Sprintf("(%d) Incidents", n)
	}
}

// newTable puts those that page first, and then the newest, an order that an update does not shuffle.
func newTable(now clock.Time, verdicts []verdict.Verdict, keep func(*verdict.Verdict) bool) table {
	t := table{Now: now}
	for i := range verdicts {
		if keep(&verdicts[i]) {
			t.Rows = append(t.Rows, &verdicts[i])
		}
	}
	slices.SortStableFunc(t.Rows, func(a, b *verdict.Verdict) int {
		return cmp.Or(cmp.Compare(b.Graded().Rank(), a.Graded().Rank()), cmp.Compare(b.Began(), a.Began()))
	})
	return t
}

// calls groups faults by whom to call. A fault at a border counts for both sides, but nobody phones their own network.
func (p *page) calls(named []*verdict.Verdict) (all []*call) {
	byName := map[string]*call{}
	for _, v := range named {
		parties, possible := report.Parties(v)
		if parties == nil {
			parties = possible
		}
		if parties == nil {
			parties = []verdict.Owner{{}}
		}
		isHome := func(o verdict.Owner) bool { return o.ASN != 0 && p.isHome != nil && p.isHome(o.ASN, v) }
		if others := slices.DeleteFunc(slices.Clone(parties), isHome); len(others) > 0 {
			parties = others
		}
		for _, owner := range parties {
			who := cmp.Or(report.Network(owner.ASN, owner.Name), report.Contact(v))
			c := byName[who]
			if c == nil {
				c = &call{Who: who, ASN: owner.ASN, Home: isHome(owner), Worst: v}
				byName[who], all = c, append(all, c)
			}
			c.reach += reach(v)
			if c.Faults++; reach(v) > reach(c.Worst) {
				c.Worst = v
			}
		}
	}
	// Those who can be phoned come first.
	slices.SortStableFunc(all, func(a, b *call) int {
		return cmp.Or(cmp.Compare(min(b.ASN, 1), min(a.ASN, 1)), cmp.Compare(b.reach, a.reach), cmp.Compare(b.Faults, a.Faults))
	})
	return all
}

// reach is the share of traffic that a fault hurts. One stored without that goes by its destinations, after the rest.
func reach(v *verdict.Verdict) float64 {
	switch {
	case v.Impact != nil:
		return v.Impact.TrafficShare
	case v.Evidence != nil:
		return 1e-12 * float64(v.Evidence.PrefixCount)
	}
	return 0
}
