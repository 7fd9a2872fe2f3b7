//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// A blackHole is a day on which the link a-m1 drops what it is given, until its repair.
type blackHole struct {
	links  string
	events []object
	// restart and paused are as in lab.Virtual.
	restart func(float64, int, *agent.Config) bool
	paused  func(float64) bool
	// From one second until the repair, a verdict must name the link, or list it if it need not be named.
	from, repair float64
	named        bool
	// unmapped is set if no trace has crossed the link, so that no verdict can list it.
	unmapped bool
	// known, if set, is the one complaint that a known bug accounts for, from the second knownFrom on.
	known     string
	knownFrom float64
}

const (
	blamed  = "a healthy place is named"
	untold  = "no verdict tells of the link"
	overdue = "a verdict outlasts the repair"
)

const (
	twoBranches   = uplinks + "a-m0 m0-z a-m1 m1-z " + lastHops
	threeBranches = twoBranches + "a-m2 m2-z "
	// In narrow, the link is the first of its branches, which serve a quarter of the targets.
	narrow = "s0-y s1-y s2-y s3-y s4-y s5-y y-e1 y-e2 y-e3 y-a a-m1 m1-z a-m0 m0-z a-m2 m2-z z-e0 "
)

func allStop(second float64) bool { return second >= 60 && second < 64 }

func restartAt(seconds ...float64) func(float64, int, *agent.Config) bool {
	return func(second float64, _ int, _ *agent.Config) bool { return slices.Contains(seconds, second) }
}

func restartInTurn(second float64, i int, _ *agent.Config) bool { return int(second) == 60+3*i }

func TestFlowsThatEndInABlackHole(t *testing.T) {
	t.Parallel()
	dies := func(at, share float64) object { return lossy(at, 0, "a-m1", 1, share) }
	drained := func(at float64) object { return costed(at, 100, "a-m1", 9, 9) }
	for name, b := range map[string]blackHole{
		"one of two is drained and put back":   {links: twoBranches, events: []object{dies(40, 0), drained(60)}, from: 140, repair: 190},
		"one of three is drained and put back": {links: threeBranches, events: []object{dies(40, 0), drained(60)}, from: 140, repair: 190},
		"a new branch is dead":                 {links: threeBranches, events: []object{dies(0, 0), drained(0)}, from: 140, repair: 190, unmapped: true},
		"its router rehashes":                  {links: threeBranches, events: []object{dies(40, 0), rehashed(70, "a")}, from: 60, repair: 160},
		"agents restart while it is named":     {links: threeBranches, events: []object{dies(40, 0)}, restart: restartInTurn, from: 55, repair: 780},
		"it dies while agents restart":         {links: threeBranches, events: []object{dies(62, 0)}, paused: allStop, restart: restartAt(64), known: untold, knownFrom: 64, from: 130, repair: 190},
		"it is put back, and agents restart":   {links: threeBranches, events: []object{dies(40, 0), drained(60)}, restart: restartAt(130), from: 120, repair: 260},
		"agents restart twice":                 {links: twoBranches, events: []object{dies(40, 0)}, restart: restartAt(64, 160), from: 55, repair: 280},
		"it drops half, and agents restart":    {links: threeBranches, events: []object{dies(40, 0.5)}, restart: restartAt(80), from: 70, repair: 140},
		"agents restart beside a firewall":     {links: threeBranches, events: []object{dies(40, 0), lossy(0, 0, "a-m1", 1, 0.1)}, restart: restartAt(64), from: 90, repair: 100, named: true},
		"a new first branch is dead":           {links: narrow, events: []object{dies(0, 0), drained(0)}, from: 140, repair: 260, unmapped: true},
		"agents that seldom cross it restart":  {links: narrow, events: []object{dies(40, 0)}, restart: restartInTurn, from: 60, repair: 260},
		"it dies beside a drained branch":      {links: threeBranches, events: []object{dies(80, 0), costed(20, 0, "a-m0", 9, 9)}, from: 95, repair: 110, named: true},
		"it only dies":                         {links: threeBranches, events: []object{dies(40, 0)}, from: 55, repair: 160, named: true},
		"it drops half of its flows":           {links: threeBranches, events: []object{dies(40, 0.5)}, from: 70, repair: 100, named: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := b.run(t); b.known != "" {
				knownbug.Shows(t, `at \d+ s `+b.known, err) // No verdict was open to ask for the dead flows.
			}
		})
	}
}

// No probe tells this from a link that drops half of its flows, so neither gets a name.
func TestADeadNewBranchBesideTheOnlyLinkIsUndetermined(t *testing.T) {
	t.Parallel()
	events := []object{lossy(0, 0, "a-m1", 1, 0), costed(0, 40, "a-m1", 9, 9)}
	check(t, blackHole{links: twoBranches, events: events, from: 70, repair: 70, unmapped: true}.run(t))
}

func TestADeadOnlyWayKeepsItsVerdictAfterARestart(t *testing.T) {
	t.Parallel()
	links := "s0-a s1-a s2-a s3-a s4-a s5-a a-e1 a-e2 a-e3 a-m1 m1-e0"
	day := blackHole{links: links, events: []object{lossy(40, 0, "a-m1", 1, 0)}, restart: restartAt(64), unmapped: true, from: 60, repair: 720}
	check(t, day.run(t))
}

// run fails on an answer that is not as wanted, but returns the first that the known bug accounts for.
func (b blackHole) run(t *testing.T) error {
	t.Helper()
	b.events[0]["until_s"] = b.repair
	sc := ending{links: b.links, events: b.events, to: b.repair + 90}.scenario(t)
	dead := sc.Links[slices.Index(strings.Fields(b.links), "a-m1")]
	holds := func(p verdict.Place) bool {
		return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Far == dead.BAddr })
	}
	var hard, known string
	run := lab.Virtual{Scenario: sc, Cores: 1, Restart: b.restart, Paused: b.paused, Answered: func(a verdict.Answer) {
		at := a.Watermark.Sub(lab.VirtualStart).Seconds()
		fail := func(failed bool, what string) {
			first := &hard
			if what == b.known && at >= b.knownFrom {
				first = &known
			}
			if failed && *first == "" {
				*first = fmt.Sprintf("at %.0f s %s", at, what)
			}
		}
		due, told, seen, open := at >= b.from && at <= b.repair, false, false, 0
		for _, v := range a.Verdicts {
			if !v.Open() {
				continue
			}
			open++
			fail(v.State == verdict.Named && !holds(v.Place), blamed)
			fail(due && v.ReasonCode == verdict.Drained, "traffic is said not to cross the link")
			told = told || holds(v.Place) || !b.named && (b.unmapped || slices.ContainsFunc(v.Candidates, holds))
			shown := v.ReasonCode == verdict.DeadEnd || slices.ContainsFunc(v.Whereabouts(), holds)
			seen = seen || shown && a.Watermark.Sub(v.Measured) < 10*time.Second
		}
		fail(at == b.repair && b.restart != nil && b.known != untold && !seen, "the new flows have shown nothing")
		fail(due && !told, untold)
		fail(due && b.named && open > 1, "it has a second verdict")
		fail(b.restart == nil && at >= b.repair+40 && open > 0, "a verdict waits for bursts")
		fail(at >= b.repair+80 && open > 0, overdue)
	}}
	story := narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); hard != "" {
		t.Errorf("%s:%s", strings.Replace(hard, blamed, pooled.FalseBlame+": "+blamed, 1), story)
	}
	if known != "" {
		return fmt.Errorf("%s:%s", known, story)
	}
	return nil
}

// A filter that has always dropped a few flows is no fault, and hides none.
func TestAFirewallThatAlwaysDroppedSomeFlows(t *testing.T) {
	t.Parallel()
	const breaks = 90
	for name, day := range map[string]struct {
		filtered, broken string
		share            float64
	}{
		"a sibling drops half of its flows": {"a-m0", "a-m1", 0.5},
		"the filtered link dies":            {"a-m0", "a-m0", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			events := []object{lossy(0, 0, day.filtered, 1, 0.1), lossy(breaks, 0, day.broken, 1, day.share)}
			sc := ending{links: narrow, events: events, to: breaks + 30}.scenario(t)
			far := sc.Links[slices.Index(strings.Fields(narrow), day.broken)].BAddr
			early, named := false, false
			run := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) {
				early = early || len(a.Verdicts) > 0 && a.Watermark.Sub(lab.VirtualStart).Seconds() < breaks
				named = slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool {
					return v.State == verdict.Named && slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Far == far })
				})
			}}
			story := narrate(&run)
			_, err := run.Run(t.Context())
			if check(t, err); early || !named {
				t.Errorf("a verdict while it was calm: %t, the fault is named: %t%s", early, named, story)
			}
		})
	}
}

// More dead flows are drawn on the link that is put back than on its sibling, whose flows move onto it.
func TestADeadLinkSpeaksForNoSibling(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("testdata/dead-link-put-back.json")
	check(t, err)
	run := lab.Virtual{Scenario: sc, Cores: 1}
	story := narrate(&run)
	result, err := run.Run(t.Context())
	check(t, err)
	report := score.NewJudge(sc).Score(result.History.Lines)
	if len(report.Problems()) > 0 || !strings.Contains(story.String(), string(verdict.DeadEnd)) {
		t.Errorf("a healthy place is named, or no verdict tells of the dead end: %v%s", report.Problems(), story)
	}
}
