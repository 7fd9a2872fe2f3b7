package web

import (
	"cmp"
	"fmt"
	"html/template"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/names"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

var helpers = template.FuncMap{
	"symptom": report.Symptom, "contact": report.Contact, "meaning": report.Meaning, "bounds": report.Bounds,
	"harm": report.Harm, "share": report.Share, "time": report.Time, "network": report.Network,
	"names": report.List[string], "total": report.Total,
	"rivals": report.Rivals, "ownEnds": report.OwnEnds,
	"mapFlow": func(f api.MapFlow) string { return arrows(report.MapFlow(f)) },
	"flow":    func(f verdict.FlowEvidence) string { return arrows(report.Flow(f)) },

	"age":   age,
	"count": report.Count, "plural": report.Plural, "traffic": report.Traffic, "impact": report.Impact, "advice": report.Advice, "doubts": report.Doubts,
	"lasted": report.Lasted, "spell": report.Spell, "outdated": report.Outdated, "health": report.Health, "linksHealth": report.LinksHealth, "host": api.IsHost,
	"hurt": report.Hurt, "state": report.State, "reason": report.Reason, "kept": report.Kept, "began": report.Began, "reach": report.Reach, "tone": tone,
	"alternative": report.Alternative, "strayEgress": report.StrayEgress,
	"agentState": report.AgentState, "agentLoss": report.AgentLoss,
	"asked": report.Asked, "watched": report.Watched, "sharers": report.Sharers, "has": slices.Contains[[]uint32],
	"percent": func(x float64) string { return fmt.Sprintf("%.2f%%", 100*x) },
	"search": func(words ...any) string {
		return "/lookup?q=" + url.QueryEscape(strings.TrimSpace(fmt.Sprintln(words...)))
	},
	"site": func(name string) string { return "/lookup?site=" + url.QueryEscape(name) },
}

// placeHelpers word places, with the names that a table has for their addresses at that moment.
func placeHelpers(table func() names.Table) template.FuncMap {
	named := func(text string) string { return table().Annotate(arrows(text)) }
	return template.FuncMap{
		"arrows":   named,
		"where":    func(v *verdict.Verdict) string { return named(report.Where(v)) },
		"place":    func(p verdict.Place) string { return named(report.Place(p)) },
		"link":     func(l verdict.Link) string { return named(report.Link(l)) },
		"rival":    func(r verdict.Rival) string { return named(report.Rival(r)) },
		"suspects": func(v *verdict.Verdict) string { return named(report.Suspects(v)) },
		"hops":     func(path []netip.Addr) string { return named(hops(path)) },
		// A graph has room for a router's name or its address, but not both.
		"router": func(label string) string {
			addr, _ := netip.ParseAddr(label)
			return cmp.Or(fmt.Sprintf("%.17s", table()[addr].Router), label)
		},
	}
}

var arrows = strings.NewReplacer(" -> ", " → ", " <-> ", " ↔ ").Replace

// tone is the class that gives a verdict its colour.
func tone(v *verdict.Verdict) string {
	if report.StageOf(v) == report.Closed {
		return "closed"
	}
	return string(v.State)
}

func age(then, now clock.Time) string {
	if then == 0 {
		return "never"
	}
	return report.Duration(now.Sub(then)) + " ago"
}

func hops(path []netip.Addr) string {
	texts := make([]string, len(path))
	for i, addr := range path {
		texts[i] = report.Hop(addr)
	}
	return strings.Join(texts, "  ")
}
