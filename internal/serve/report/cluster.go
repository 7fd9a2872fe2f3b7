package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// SilentAfter is the longest that evidence may be missing before nothing is called healthy.
const SilentAfter = 10 * time.Second

// Silent reports whether an answer's evidence has stopped, though it is still served.
func Silent(a verdict.Answer) bool { return silentSince(a.EvidenceThrough, a.Watermark) }

func silentSince(through, now clock.Time) bool { return through != 0 && now.Sub(through) > SilentAfter }

// Answer lists the verdicts, named ones first.
func Answer(a verdict.Answer) string {
	var w sheet
	w.line("Watermark %s, %d results counted.", Stamp(a.Watermark), a.ResultsCounted)
	if Silent(a) {
		w.line("No evidence since %s, so the network's state is unknown. This is how it stood.", Stamp(a.EvidenceThrough))
	} else if a.EvidenceThrough != 0 {
		w.line("Evidence through %s.", Stamp(a.EvidenceThrough))
	}
	if len(a.SitesBehind) > 0 {
		w.line("Nothing recent from: %s. Links that only they watch are unknown.", strings.Join(a.SitesBehind, ", "))
	}
	for _, state := range []verdict.State{verdict.Named, verdict.Undetermined, verdict.Cleared} {
		for i := range a.Verdicts {
			if a.Verdicts[i].State == state {
				w.line("%s", Verdict(&a.Verdicts[i]))
				for _, step := range NextSteps(&a.Verdicts[i]) {
					w.line("  %s", step)
				}
			}
		}
	}
	if !Silent(a) && !slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.State != verdict.Cleared }) {
		w.line("No open faults.")
	}
	return w.String()
}

// History lists the changes to verdicts.
func History(h api.History) string {
	var w sheet
	for i := range h.Changes {
		w.line("%s %s", Stamp(h.Changes[i].Watermark), Verdict(&h.Changes[i]))
	}
	w.line("%d changes up to %s.", len(h.Changes), Stamp(h.Watermark))
	return w.String()
}

// Status gives the cluster's progress, and a table of its nodes.
func Status(s api.Status) string {
	var w sheet
	reads := "served"
	if s.Stale != "" {
		reads = "refused: " + s.Stale
	}
	w.line("Verdicts\t%s", reads)
	w.line("Watermark\t%s", Stamp(s.Watermark))
	w.line("Evidence through\t%s", Stamp(s.EvidenceThrough))
	w.line("Results\t%d counted, %d acknowledged", s.ResultsCounted, s.ResultsAcknowledged)
	w.line("Agents\t%d", s.Agents)
	w.line("Active sites\t%d", s.Sites)
	w.line("Sites behind\t%s", cmp.Or(strings.Join(s.SitesBehind, ", "), "none"))
	w.line("Raw evidence since\t%s, on %s", Stamp(s.RawSince), s.Node)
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
	w.line("AGENT\tSITE\tNEWEST RESULT\tRESULTS\tCLOCK")
	for _, a := range agents {
		w.line("%s\t%s\t%s\t%d\t%+.0f ms", a.Name, a.Site, Stamp(a.Newest), a.Results, a.ClockOffsetMs)
	}
	return w.aligned()
}
