//go:build long

package oncall_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

const wide = 1440

func (b *browser) lookUp(typed string) { b.visit("/lookup?q="+url.QueryEscape(typed), wide) }

// awaitVerdict returns the first current verdict that fits.
func (r *rig) awaitVerdict(what string, fits func(verdict.Verdict) bool) (found verdict.Verdict) {
	r.Helper()
	r.eventually(what, func() bool {
		var answer verdict.Answer
		_ = r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts, nil, &answer) // It is asked again.
		at := slices.IndexFunc(answer.Verdicts, fits)
		if at >= 0 {
			found = answer.Verdicts[at]
		}
		return at >= 0
	})
	return found
}

func TestNoScreenCallsAFaultyOrDrainedLinkHealthy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.startCluster(1)
	b := r.openBrowser("https://" + r.addrs[0])
	r.probe(lossThenDrain.staged())
	named := r.awaitVerdict("the link's name", namesALink)
	link := named.Links[0]
	orders := []string{fmt.Sprint(link.Near, " ", link.Far), fmt.Sprint(link.Far, " ", link.Near), fmt.Sprint(link.Far, " ", verdict.Mates(link.Far)[0])}
	for _, typed := range orders {
		b.lookUp(typed)
		b.see("#health.named", "open incident")
		b.see(".verdicts", named.ID)
	}
	b.shoot("other-order")

	var hurt api.AffectedPage
	r.eventually("the whole list", func() bool {
		return r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts+"/"+named.ID+"/affected", nil, &hurt) == nil && hurt.Prefixes > 0
	})
	prefix := hurt.Rows[len(hurt.Rows)-1].Prefix.String()
	b.visit("/incidents/"+named.ID+"/affected", wide)
	b.see("table", prefix)
	b.shoot("affected")

	r.goOn(lossThenDrain.turnS, lossThenDrain.events)
	r.awaitVerdict("the drain to show", func(v verdict.Verdict) bool { return v.ID == named.ID && v.ReasonCode == verdict.Drained })
	b.visit("/", wide)
	b.see("#unconfirmed", "not confirmed")
	b.see(".verdicts", "last named on link")
	b.see(".verdicts", "AS64501")
	if b.shoot("drained"); b.isGreen() {
		t.Error("the page is green")
	}
	b.visit("/incidents/"+named.ID, wide)
	b.see("h1", "AS64501")
	b.see("#culprit", link.Far.String())
	b.shoot("drained-incident")
	for _, typed := range append(orders, link.Near.String(), link.Far.String(), prefix) {
		b.lookUp(typed)
		b.see("#health.undetermined", "Not confirmed")
		r.expect("paths "+typed, r.ask("paths", typed), "Not confirmed", named.ID+" ")
	}
	b.shoot("drained-lookup")
	r.expect("explain", r.ask("explain", named.ID), "Repair not confirmed", "AS64501", "-> "+link.Far.String())
	r.expect("verdicts", r.ask("verdicts", "--near", link.Near.String()), "last named on link", "AS64501", "not an all clear")

	r.run(program, "close", named.ID, "--note", "card swapped", "--server", r.addrs[0], "--secret-file", "secret")
	b.visit("/incidents/"+named.ID, wide)
	b.see("h1", "Closed, with no repair seen")
	b.see(".headline", "card swapped")
	b.shoot("closed")
	b.visit("/history?q="+url.QueryEscape(prefix), wide)
	b.see("table", "closed, no repair seen")
	b.shoot("closed-history")
	b.visit("/", wide)
	b.see("#calm", "No open faults")
}

func TestASickAgentAndADeadHostAreShownAsWhatTheyAre(t *testing.T) {
	t.Parallel()
	const dead = "10.10.11.0/24"
	r := newRig(t)
	r.startCluster(1)
	b := r.openBrowser("https://" + r.addrs[0])
	r.probe(threeTransits(600, hostOff(45, dead), scenario.Event{AtS: 30, Kind: scenario.AgentLoss, Agent: netip.MustParseAddr("198.18.0.2"), Loss: 0.4}))
	b.visit("/health", wide)
	b.see("#agents tbody tr:first-child .bad", "of its probes")
	b.see("#agents tbody tr:first-child", "ams-2")
	b.shoot("sick-agent")
	r.expect("status", r.ask("status", "--agents"), "of its probes", "reporting")
	b.lookUp("198.18.0.2")
	if b.see("#health", "Lost in the last two minutes"); b.isGreen() {
		t.Error("the sick agent's address is green")
	}

	host := r.awaitVerdict("the host's name", func(v verdict.Verdict) bool { return v.Scope == verdict.ScopeDestination })
	b.visit("/incidents/"+host.ID+"?paused=1", wide)
	b.see(".graph .node.targets.marked", "10.10.11.1")
	if marked := b.shown(".graph .node.marked title, .graph .node.marked text"); strings.Contains(marked, "+") || strings.Contains(marked, ",") {
		t.Errorf("more than the dead host is marked: %s", marked)
	}
	if b.shoot("dead-host"); strings.Contains(b.shown("main"), "A route moved") {
		t.Error("the page lists route changes, and there were none")
	}
}
