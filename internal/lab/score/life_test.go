package score

import (
	"regexp"
	"strings"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func at(atS float64, verdicts ...verdict.Verdict) verdict.Line {
	return verdict.Line{AtS: atS, Answer: verdict.Answer{Watermark: second(atS), Verdicts: verdicts}}
}

func second(s float64) clock.Time { return clock.FromSeconds(1.8e9 + s) }

func naming(id string, p verdict.Place) verdict.Verdict {
	return verdict.Verdict{ID: id, State: verdict.Named, Symptom: verdict.Loss, Place: p}
}

func suspecting(id string, places ...verdict.Place) verdict.Verdict {
	return verdict.Verdict{ID: id, State: verdict.Undetermined, Symptom: verdict.Loss, Candidates: places}
}

func TestEnds(t *testing.T) {
	named := line(0, links(link(a, b1, 0))).Verdicts[0]
	unnamed := func(id string, reason verdict.ReasonCode) verdict.Verdict {
		return verdict.Verdict{ID: id, State: verdict.Undetermined, Symptom: verdict.Loss, ReasonCode: reason}
	}
	cleared := named
	cleared.State = verdict.Cleared
	brief, lasting, eased := lossy("ab1", "a"), lossy("ab1", "a"), lossy("ab1", "a")
	lasting.UntilS, eased.AtS, eased.UntilS = 0, 200, 300
	drain := scenario.Event{AtS: 140, UntilS: 300, Kind: scenario.LinkCost, Link: "ab1", CostAB: 9, CostBA: 9}
	unconfirmed := unnamed("v-1", verdict.Drained)
	unconfirmed.Unconfirmed = true
	closed := func(code verdict.ReasonCode, into string) verdict.Verdict {
		v := named
		v.Close(code, verdict.Closing{})
		v.MergedInto = into
		return v
	}
	one := func(e ...scenario.Event) []scenario.Event { return e }
	for name, c := range map[string]struct {
		events          []scenario.Event
		then            []verdict.Line
		allClear, stuck int
	}{
		"cleared after the repair":   {one(brief), []verdict.Line{at(205, cleared), at(300)}, 0, 0},
		"cleared before it":          {one(brief), []verdict.Line{at(150, cleared), at(160, named), at(205, cleared)}, 1, 0},
		"gone before it":             {one(brief), []verdict.Line{at(150)}, 1, 0},
		"another stays open":         {one(brief), []verdict.Line{at(150, cleared, unnamed("v-2", verdict.TooWide))}, 1, 0},
		"cleared as it eases":        {one(brief, eased), []verdict.Line{at(205, cleared)}, 1, 0},
		"gone when unconfirmed":      {one(lasting), []verdict.Line{at(150, unnamed("v-1", verdict.Unprobed)), at(760)}, 1, 0},
		"unconfirmed too soon":       {one(lasting), []verdict.Line{at(150, unnamed("v-1", verdict.Unprobed)), at(300)}, 1, 0},
		"open long after the repair": {one(brief), []verdict.Line{at(210, unnamed("v-1", verdict.TooWeak)), at(270, cleared)}, 0, 1},
		"gone at an unknown time":    {one(brief), []verdict.Line{at(210, unnamed("v-1", verdict.TooWeak)), at(270)}, 0, 1},
		"said to be drained":         {one(brief), []verdict.Line{at(150, unnamed("v-1", verdict.Drained)), at(270, cleared)}, 0, 1},
		"open after a drain":         {one(brief, drain), []verdict.Line{at(150, unnamed("v-1", verdict.Drained)), at(370, cleared)}, 0, 1},
		"merged":                     {one(brief), []verdict.Line{at(150, closed(verdict.Merged, "v-2"), unnamed("v-2", verdict.TooWide)), at(155, unnamed("v-2", verdict.TooWide)), at(205)}, 0, 0},
		"merged into nothing":        {one(brief), []verdict.Line{at(150, closed(verdict.Merged, "v-2"))}, 1, 0},
		"merged, and then gone":      {one(brief), []verdict.Line{at(150, closed(verdict.Merged, "v-2"), unnamed("v-2", verdict.TooWide)), at(170)}, 1, 0},
		"closed by hand":             {one(brief), []verdict.Line{at(150, closed(verdict.ClosedByHand, "")), at(160)}, 0, 0},
		"closed as no fault":         {one(brief), []verdict.Line{at(150, closed(verdict.NoFault, ""))}, 1, 0},
		"expired while it pages":     {one(lasting), []verdict.Line{at(150, closed(verdict.Expired, ""))}, 1, 0},
		"expired when unconfirmed":   {one(lasting), []verdict.Line{at(150, unconfirmed), at(390, closed(verdict.Expired, ""))}, 0, 0},
		"open, and not probed":       {one(brief, drain), []verdict.Line{at(150, unnamed("v-1", verdict.Drained)), at(270, cleared)}, 0, 0},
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

var onAB1, onCD, onAE = links(link(a, b1, 0)), links(link(c, d, 0)), links(link(a, "100.64.0.17", 0))

func TestAVerdictOnTwoFaultsIsNotExcusedByOneElsewhere(t *testing.T) {
	judge := judgeOf(t, lossy("ab1", "a"), lossy("cd", "c"), lossy("ae", "a"))
	both, other := suspecting("v-1", onAB1, onCD), suspecting("v-2", onAE)
	for name, c := range map[string]struct {
		left     []verdict.Verdict
		allClear int
	}{
		"neither keeps a verdict": {[]verdict.Verdict{other}, 2},
		"one gets its own":        {[]verdict.Verdict{other, naming("v-3", onCD)}, 1},
	} {
		report := judge.Score([]verdict.Line{at(110, both, other), at(150, c.left...)})
		if got := report.Summary().FalseAllClear; got != c.allClear {
			t.Errorf("%s: %v", name, report.Problems())
		}
	}
}

func TestAnOutagePutsOffWhenAVerdictIsStuck(t *testing.T) {
	judge, open := judgeOf(t, lossy("ab1", "a")), suspecting("v-1", onAB1)
	open.Explain(verdict.Unwatched)
	judge.Watched, judge.Outages = true, []Outage{{190, 250}}
	for goneS, stuck := range map[float64]int{305: 0, 315: 1} {
		if report := judge.Score([]verdict.Line{at(110, open), at(goneS), at(400)}); report.Summary().Stuck != stuck {
			t.Errorf("gone at %g s: %v", goneS, report.Problems())
		}
	}
}

func TestBlemishes(t *testing.T) {
	relapse := lossy("ab1", "a")
	relapse.AtS, relapse.UntilS = 230, 300
	timed := func(state verdict.State, sinceS, endedS float64) verdict.Verdict {
		v := naming("v-1", onAB1)
		v.State, v.Since, v.Ended = state, second(sinceS), second(endedS)
		return v
	}
	first, merged, unknown := naming("v-1", onAB1), suspecting("v-2", onAB1), timed(verdict.Named, 20, 0)
	merged.Close(verdict.Merged, verdict.Closing{})
	merged.MergedInto, unknown.SinceUnknown = "v-1", true
	for name, c := range map[string]struct {
		history  []verdict.Line
		want     string
		unmerged int
	}{
		"true times":        {[]verdict.Line{at(110, timed(verdict.Named, 101, 0)), at(310, timed(verdict.Cleared, 101, 297))}, "", 0},
		"an early since":    {[]verdict.Line{at(110, timed(verdict.Named, 20, 0)), at(310, timed(verdict.Cleared, 20, 300))}, "WRONG SINCE", 0},
		"marked as unknown": {[]verdict.Line{at(110, unknown), at(310, unknown)}, "", 0},
		"a late end":        {[]verdict.Line{at(110, timed(verdict.Named, 101, 0)), at(310, timed(verdict.Cleared, 101, 308))}, "WRONG END", 0},
		"slow to show":      {[]verdict.Line{at(135, first), at(310, first)}, "UNNOTICED", 0},
		"in calm":           {[]verdict.Line{at(50, suspecting("v-9", onAE)), at(70), at(110, first), at(310, first)}, "IN CALM,OPEN IN", 0},
		"astray":            {[]verdict.Line{at(110, first, suspecting("v-9", onAE)), at(310, first)}, "ASTRAY", 0},
		"a new id":          {[]verdict.Line{at(110, first), at(210), at(240, naming("v-2", onAB1))}, "SECOND ID,CLEARED IN", 1},
		"a merged id":       {[]verdict.Line{at(110, first, suspecting("v-2", onAB1)), at(120, first, merged), at(310, first)}, "SECOND ID", 0},
	} {
		report := judgeOf(t, lossy("ab1", "a"), relapse).Score(c.history)
		var got []string
		for _, line := range report.Blemishes() {
			got = append(got, regexp.MustCompile(`^[A-Z]+( [A-Z]+)?`).FindString(line))
		}
		if strings.Join(got, ",") != c.want || report.Summary().Unmerged != c.unmerged {
			t.Errorf("%s: %q", name, report.Blemishes())
		}
	}
}

func TestTheWrongNetworkIsFalseBlame(t *testing.T) {
	judge := judgeOf(t, lossy("ab1", "a"))
	for i := range judge.view.Scenario.Routers {
		judge.view.Scenario.Routers[i].ASN = 64500 + uint32(i)
	}
	for _, v := range []verdict.Verdict{naming("v-1", onAB1), suspecting("v-1", onAB1)} {
		for asn, blame := range map[uint32]int{64501: 0, 64502: 0, 64505: 1} {
			v.ASNs = []uint32{asn}
			if report := judge.Score([]verdict.Line{at(110, v), at(150, v)}); report.Summary().FalseBlame != blame {
				t.Errorf("%s in AS%d: %v", v.State, asn, report.Problems())
			}
		}
	}
}

func TestASickTargetsVerdictIsNotAboutAFaultOnTheWayToIt(t *testing.T) {
	host := beyond(verdict.ScopeDestination, 1)
	sick := scenario.Event{AtS: 100, UntilS: 140, Kind: scenario.TargetLoss, Prefix: host.Prefixes[0], Loss: 0.2}
	report := judgeOf(t, lossy("ab1", "a"), sick).Score([]verdict.Line{at(110, naming("v-1", host)), at(150)})
	if report.Summary().FalseAllClear != 0 {
		t.Error(report.Problems())
	}
}

func TestAClaimIsNotReadInAnOutage(t *testing.T) {
	judge := judgeOf(t, lossy("ab1", "a"))
	judge.Outages = []Outage{{190, 300}}
	for goneS, blame := range map[float64]int{300.25: 0, 305: 1} {
		if report := judge.Score([]verdict.Line{at(110, naming("v-1", onAB1)), at(goneS)}); report.Summary().FalseBlame != blame {
			t.Errorf("gone at %g s: %v", goneS, report.Problems())
		}
	}
}

func TestLastingHarmWithNoVerdictIsHidden(t *testing.T) {
	fault := lossy("ab1", "a")
	fault.UntilS = 300
	for name, c := range map[string]struct {
		lines   []verdict.Line
		outages []Outage
		hidden  int
	}{
		"never shown":     {hidden: 1},
		"shown in time":   {lines: []verdict.Line{at(190, suspecting("v-1", onAB1))}},
		"shown too late":  {lines: []verdict.Line{at(210, suspecting("v-1", onAB1))}, hidden: 1},
		"not shown again": {lines: []verdict.Line{at(110, suspecting("v-1", onAB1)), at(150)}, hidden: 1},
		"out of sight":    {outages: []Outage{{150, 280}}},
	} {
		judge := judgeOf(t, fault)
		judge.Watched, judge.Outages = true, c.outages
		if report := judge.Score(append(c.lines, at(305), at(400))); report.Summary().Hidden != c.hidden {
			t.Errorf("%s: %v", name, report.Problems())
		}
	}
}
