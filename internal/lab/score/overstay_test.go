package score

import (
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

func TestVerdictsOpenInCalmAndStalePagesAreCounted(t *testing.T) {
	named := line(0, links(link(a, b1, 0))).Verdicts[0]
	refuted := suspecting(named.ID, named.Place)
	refuted.LastNamed = &verdict.LastNamed{Place: named.Place}
	refuted.Explain(verdict.Refuted)
	disowned := suspecting(named.ID)
	disowned.RefutedAt = second(240)
	cleared := named
	cleared.State = verdict.Cleared
	// The first fault lasts from 100 to 200 s.
	first, later := lossy("ab1", "a"), lossy("ab2", "a")
	later.AtS, later.UntilS = 190, 0
	for name, c := range map[string]struct {
		events        []scenario.Event
		then          []verdict.Line
		inCalm, pages int
	}{
		"cleared in time":                  {[]scenario.Event{first}, []verdict.Line{at(230, cleared)}, 0, 0},
		"refuted for good":                 {[]scenario.Event{first}, []verdict.Line{at(210, refuted)}, 1, 1},
		"refuted, beside another fault":    {[]scenario.Event{first, later}, []verdict.Line{at(210, refuted)}, 0, 1},
		"open, but with no more of a name": {[]scenario.Event{first}, []verdict.Line{at(210, refuted), at(240, disowned)}, 1, 0},
		"two more that never paged":        {[]scenario.Event{first}, []verdict.Line{at(150, named, suspecting("v-8"), suspecting("v-9")), at(230, cleared, suspecting("v-8"), suspecting("v-9"))}, 2, 0},
	} {
		history := append([]verdict.Line{at(110, named)}, c.then...)
		history = append(history, at(390, history[len(history)-1].Verdicts...))
		report := judgeOf(t, c.events...).Score(history)
		if s := report.Summary(); s.OpenInCalm != c.inCalm || s.StalePages != c.pages {
			t.Errorf("%s: %v", name, report.Blemishes())
		}
	}
}
