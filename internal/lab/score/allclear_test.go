package score

import (
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

func TestEnds(t *testing.T) {
	named := line(0, links(link(a, b1, 0))).Verdicts[0]
	unnamed := func(id string, reason verdict.ReasonCode) verdict.Verdict {
		return verdict.Verdict{ID: id, State: verdict.Undetermined, Symptom: verdict.Loss, ReasonCode: reason}
	}
	cleared := named
	cleared.State = verdict.Cleared
	at := func(atS float64, verdicts ...verdict.Verdict) verdict.Line {
		return verdict.Line{AtS: atS, Answer: verdict.Answer{Verdicts: verdicts}}
	}
	brief, lasting, eased := lossy("ab1", "a"), lossy("ab1", "a"), lossy("ab1", "a")
	lasting.UntilS, eased.AtS, eased.UntilS = 0, 200, 300
	one := func(e ...scenario.Event) []scenario.Event { return e }
	for name, c := range map[string]struct {
		events          []scenario.Event
		then            []verdict.Line
		allClear, stuck int
	}{
		"cleared after the repair":   {one(brief), []verdict.Line{at(205, cleared), at(300)}, 0, 0},
		"cleared before it":          {one(brief), []verdict.Line{at(150, cleared), at(160, named), at(205, cleared)}, 1, 0},
		"gone before it":             {one(brief), []verdict.Line{at(150)}, 1, 0},
		"another stays open":         {one(brief), []verdict.Line{at(150, cleared, unnamed("v-2", verdict.TooWide))}, 0, 0},
		"cleared as it eases":        {one(brief, eased), []verdict.Line{at(205, cleared)}, 1, 0},
		"unconfirmed":                {one(lasting), []verdict.Line{at(150, unnamed("v-1", verdict.Unprobed)), at(760)}, 0, 0},
		"unconfirmed too soon":       {one(lasting), []verdict.Line{at(150, unnamed("v-1", verdict.Unprobed)), at(300)}, 1, 0},
		"open long after the repair": {one(brief), []verdict.Line{at(210, unnamed("v-1", verdict.TooWeak)), at(270, cleared)}, 0, 1},
		"gone at an unknown time":    {one(brief), []verdict.Line{at(210, unnamed("v-1", verdict.TooWeak)), at(270)}, 0, 1},
		"open, and not probed":       {one(brief), []verdict.Line{at(150, unnamed("v-1", verdict.Drained)), at(270, cleared)}, 0, 0},
	} {
		report := judgeOf(t, c.events...).Score(append([]verdict.Line{at(110, named)}, c.then...))
		if s := report.Summary(); s.FalseAllClear != c.allClear || s.Stuck != c.stuck || s.Errors() < c.allClear {
			t.Errorf("%s: %v", name, report.Problems())
		}
	}
}

func TestALimitedHostsVerdictMayGoBesideALightFault(t *testing.T) {
	for name, c := range map[string]struct {
		replyRate, loss float64
		allClear        int
	}{
		"its limit explains it": {2, 0.96, 0},
		"the fault explains it": {2, 0.05, 1},
		"it has no limit":       {0, 0.96, 1},
	} {
		judge, host := judgeOf(t, lossy("ab1", "a")), beyond(verdict.ScopeDestination, 1)
		judge.hosts.prefixes[host.Prefixes[0]].ReplyRate = c.replyRate
		v := verdict.Verdict{ID: "v-1", State: verdict.Undetermined, Symptom: verdict.Loss, Loss: c.loss, Candidates: []verdict.Place{host}}
		report := judge.Score([]verdict.Line{{AtS: 110, Answer: verdict.Answer{Verdicts: []verdict.Verdict{v}}}, {AtS: 115}})
		if report.Summary().FalseAllClear != c.allClear {
			t.Errorf("%s: %v", name, report.Problems())
		}
	}
}
