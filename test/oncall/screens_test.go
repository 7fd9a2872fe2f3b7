//go:build long

package oncall_test

import (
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
