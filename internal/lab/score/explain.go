package score

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// Describe gives an event with the ids and addresses needed to find it in a verdict.
func (j *Judge) Describe(e *scenario.Event) string {
	var where string
	switch {
	case e.Link != "":
		l := j.view.Affected(e)[0]
		near, far := j.view.Ends(l)
		routers := j.view.Scenario.Routers
		where = fmt.Sprintf("%s %v>%v", j.view.Name(l),
			cmp.Or(routers[near].ReplyAddr, j.view.FarAddr(l.Reverse(), netip.Addr{})),
			cmp.Or(routers[far].ReplyAddr, j.view.FarAddr(l, netip.Addr{})))
		if e.From == "" {
			where += " both ways"
		}
	case e.Router != "":
		where = j.view.RouterName(j.view.Router(e.Router))
	case e.Agent.IsValid():
		where = e.Agent.String()
	default:
		where = e.Prefix.String()
	}
	return fmt.Sprintf("%s %s%s from %g to %g s", e.Kind, where, amounts(e), e.AtS, end(e))
}

func amounts(e *scenario.Event) string {
	var text strings.Builder
	values := []float64{e.Loss, e.FlowShare, e.BurstMs, e.AddedMs}
	for i, name := range []string{"loss", "flow_share", "burst_ms", "added_ms"} {
		if values[i] != 0 {
			fmt.Fprintf(&text, " %s=%.3g", name, values[i])
		}
	}
	return text.String()
}

// whyFalse lists what was really happening when a claim was wrong, faults first.
func (j *Judge) whyFalse(c *Claim, atS float64) string {
	var faults, decoys []string
	for i := range j.view.Scenario.Events {
		e := &j.view.Scenario.Events[i]
		switch {
		case e.AtS > atS || end(e)+graceS < atS:
		case survey.IsFault(e):
			faults = append(faults, j.Describe(e))
		default:
			decoys = append(decoys, j.Describe(e))
		}
	}
	truth := slices.Concat(faults, decoys)
	truth = truth[:min(len(truth), 5)]
	return fmt.Sprintf("read at %.1f s as %s %v; the truth: %s",
		atS, c.Verdict.Symptom, c.Verdict.Links[:min(4, len(c.Verdict.Links))], cmp.Or(strings.Join(truth, "; "), "nothing was wrong"))
}

// whyMissed says what the link carries, and what was last said of any verdict
// that appeared while the fault lasted.
func (j *Judge) whyMissed(e *scenario.Event, history []verdict.Line) string {
	var probes, replies float64
	view := j.surveyAt(e.AtS)
	for _, l := range j.view.Affected(e) {
		probes, replies = probes+view.Use(l).Probes, replies+view.Use(l).Replies
	}
	// Only the last word of the first few verdicts is shown, and to describe one is costly.
	const shown = 4
	type word struct {
		verdict.Verdict
		atS float64
	}
	var words []word
	index, earlier := map[string]int{}, map[string]bool{}
	for _, line := range history {
		for _, v := range line.Verdicts {
			earlier[v.ID] = earlier[v.ID] || line.AtS < e.AtS
			if earlier[v.ID] || line.AtS > end(e) || v.State == verdict.Cleared {
				continue
			}
			if _, seen := index[v.ID]; !seen {
				index[v.ID], words = len(words), append(words, word{})
			}
			words[index[v.ID]] = word{v, line.AtS}
		}
	}
	var said []string
	for _, w := range words[:min(len(words), shown)] {
		said = append(said, j.summarise(&w.Verdict, w.atS))
	}
	return fmt.Sprintf("it carries %.2f%% of even probes and %.2f%% of replies; %s", 100*probes, 100*replies,
		cmp.Or(strings.Join(said, "; "), "no verdict appeared"))
}

func (j *Judge) summarise(v *verdict.Verdict, atS float64) string {
	if v.State == verdict.Named {
		return fmt.Sprintf("%s named %s at %.0f s", v.ID, j.Names(&v.Place), atS)
	}
	var suspects []string
	for i := range v.Candidates[:min(3, len(v.Candidates))] {
		suspects = append(suspects, j.Names(&v.Candidates[i]))
	}
	return fmt.Sprintf("%s undetermined at %.0f s (%s) %q", v.ID, atS, v.Reason, suspects)
}
