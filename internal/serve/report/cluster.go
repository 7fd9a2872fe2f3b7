package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// Answer lists the verdicts, named ones first, and says whether all is clear.
func Answer(a api.Answer) string {
	var w sheet
	w.line("Watermark %s, %d results counted.", Stamp(a.Watermark), a.ResultsCounted)
	if stopped := a.Watermark.Sub(a.EvidenceThrough) > api.SilentAfter; a.EvidenceThrough != 0 && stopped {
		w.line("No evidence since %s, so the network's state is unknown. This is how it stood.", Stamp(a.EvidenceThrough))
	} else if a.EvidenceThrough != 0 {
		w.line("Evidence through %s.", Stamp(a.EvidenceThrough))
	}
	if silent := slices.Concat(SilentSites(a.SitesBehind, a.SitesBlind), a.SitesQuiet); len(silent) > 0 {
		w.line("Nothing recent from: %s. Links that only they watch are unknown.", strings.Join(silent, ", "))
	}
	if len(a.SitesCrowded) > 0 {
		w.line("The map has no room for some flows from: %s. Add nodes or memory.", strings.Join(a.SitesCrowded, ", "))
	}
	for _, site := range a.SitesBlind {
		w.line("The agents at %s cannot measure: %s. Links that only they watch are unknown.", site.Site, site.Why)
	}
	verdicts := slices.Clone(a.Verdicts)
	slices.SortStableFunc(verdicts, func(x, y verdict.Verdict) int { return cmp.Compare(StageOf(&x), StageOf(&y)) })
	for i := range verdicts {
		w.line("%s", Verdict(&verdicts[i]))
		for _, step := range NextSteps(&verdicts[i]) {
			w.line("  %s", step)
		}
	}
	switch a.Health {
	case api.Healthy:
		w.line("No open faults.")
	case api.Partial:
		if a.OnlyHostsFail() {
			w.line("No faults are seen in the network. The destinations above fail beyond its last router.")
		} else {
			w.line("No faults are seen, but a part has no fresh evidence. This is not an all clear.")
		}
	case api.AtRisk:
		w.line("No fault is known to lie on it, but it may meet %s where no trace shows. This is not an all clear.", List(a.MayCross))
	case api.Unconfirmed:
		w.line("No harm is seen now, but a repair is unconfirmed. This is not an all clear.")
	case api.Unknown:
		w.line("There is no fresh evidence. This is not an all clear.")
	case api.Lossy:
		w.line("No fault is open on it, but probes were lost in the last two minutes. This is not an all clear.")
	case api.Faulty:
	}
	return w.String()
}

// SilentSites returns the sites that are behind for another cause than being blind.
func SilentSites(behind []string, blind []api.BlindSite) []string {
	return slices.DeleteFunc(slices.Clone(behind), func(site string) bool {
		return slices.ContainsFunc(blind, func(b api.BlindSite) bool { return b.Site == site })
	})
}

// History lists the changes to verdicts.
func History(h api.History) string {
	var w sheet
	for i := range h.Changes {
		w.line("%s %s", Stamp(h.Changes[i].Watermark), Verdict(&h.Changes[i]))
	}
	w.line("%d changes up to %s.", len(h.Changes), Stamp(h.Watermark))
	if h.Truncated {
		w.line("The history is full, so older changes have been dropped.")
	}
	if len(h.MayCross) > 0 {
		w.line("These may have hurt it too, since not all that they hurt is known: %s.", List(h.MayCross))
	}
	return w.String()
}

// Overview is all that the status command shows.
type Overview struct {
	api.Status
	api.Vantages
}

// Status gives the cluster's progress, and a table of its nodes.
func Status(s Overview) string {
	var w sheet
	reads := "served"
	if s.Stale != "" {
		reads = "refused: " + s.Stale
	}
	w.line("Verdicts\t%s", reads)
	w.line("Watermark\t%s", Stamp(s.Watermark))
	w.line("Evidence through\t%s", Stamp(s.EvidenceThrough))
	w.line("Results\t%d counted, %d acknowledged", s.ResultsCounted, s.ResultsAcknowledged)
	if s.ResultsUnplaced > 0 {
		w.line("Unplaced\t%d probes took an unknown path, so links' totals lack them", s.ResultsUnplaced)
	}
	w.line("Agents\t%d", s.Agents)
	w.line("Active sites\t%d", s.Sites)
	w.line("Sites behind\t%s", cmp.Or(strings.Join(s.SitesBehind, ", "), "none"))
	for _, site := range s.SitesBlind {
		w.line("Cannot measure\t%s: %s", site.Site, site.Why)
	}
	w.borrowing(s.Borrowing)
	for _, e := range s.EgressesAstray {
		w.line("Egress astray\t%s", StrayEgress(e))
	}
	w.line("Raw evidence since\t%s, on %s", Stamp(s.RawSince), s.Node)
	for _, list := range s.ListsOverdue {
		w.line("List overdue\t%s", list)
	}
	if s.Expiring != "" {
		w.line("Credentials\t%s", s.Expiring)
	}
	w.line("\nNODE\tROLE\tSTATE\tCLOCK")
	for _, node := range s.Nodes {
		role, state := "voter", "down"
		if node.Worker {
			role = "worker"
		} else if node.Addr == s.Leader {
			role = "leader"
		}
		if node.Up {
			state = "up"
		}
		w.line("%s\t%s\t%s\t%+.0f ms", node.Addr, role, state, node.ClockOffsetMs)
	}
	return w.aligned()
}

// Agents is a table of agents.
func Agents(agents []api.Agent) string {
	var w sheet
	w.line("AGENT\tSITE\tNEWEST RESULT\tRESULTS\tCLOCK\tLOSS\tSTATE\tVERSION")
	for _, a := range agents {
		w.line("%s\t%s\t%s\t%d\t%+.0f ms\t%s\t%s\t%s", a.Name, a.Site, Stamp(a.Newest), a.Results, a.ClockOffsetMs, AgentLoss(a), AgentState(a),
			cmp.Or(a.Version, "unknown"))
	}
	return w.aligned()
}

// AgentLoss gives an agent's recent loss.
func AgentLoss(a api.Agent) string {
	if a.Loss == nil {
		return "unknown"
	}
	return fmt.Sprintf("%.1f%%", 100**a.Loss)
}

// AgentState says how much an agent's results are worth.
func AgentState(a api.Agent) string {
	switch a.State {
	case api.AgentBlind:
		return "cannot measure: " + a.Blind
	case api.AgentLossy:
		return fmt.Sprintf("loses %.0f%% of its probes", 100**a.Loss)
	case api.AgentSilent, api.AgentReporting:
	}
	return string(a.State)
}
