package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

const budgetStart = clock.Time(time.Hour)

// crowdOfTrials returns a solver whose trials are in turn young and leaning, named, and quiet.
func crowdOfTrials(trials int) *Solver {
	const members = 400
	s := New(Defaults())
	s.Now = budgetStart
	for i := range trials {
		t := &trial{Live: true, Suspect: place{Kind: arrival}, Members: make([]*member, members), Opened: s.Now - 1, Aimed: s.Now - 1, Looked: s.Now}
		switch i % 3 {
		case 0:
			t.Leaning = true
		case 1:
			t.Finding, t.Problem = finding{Kind: inNetwork, Final: true}, "v-1"
		default:
			t.Finding, t.Suspect.Kind = finding{Kind: atEnd, Final: true}, target
		}
		s.Trials = append(s.Trials, t)
	}
	return s
}

// lookFor offers every trial at each step, and returns each one's looks and their cost in all.
func lookFor(s *Solver, span, step time.Duration) (looks map[*trial]int, cost float64) {
	looks = map[*trial]int{}
	for end := s.Now.Add(span); s.Now < end; {
		before := s.Now
		s.Now = s.Now.Add(step)
		for _, t := range s.afford(s.court(), append([]*trial(nil), s.Trials...), before) {
			t.Looked = s.Now
			looks[t]++
			cost += t.lookCost()
		}
	}
	return looks, cost
}

func TestLooksUseTheirBudgetInStepsOfUsualLength(t *testing.T) {
	const span = time.Minute
	for _, step := range []time.Duration{100 * time.Millisecond, slotLength, stepLooks} {
		s := crowdOfTrials(150)
		looks, cost := lookFor(s, span, step)
		if share := cost / (span + lookCredit).Seconds() / s.params.Looks; share < 0.9 || share > 1.05 {
			t.Errorf("steps of %v: looks took %.2f of their budget", step, share)
		}
		if len(looks) < len(s.Trials) {
			t.Errorf("steps of %v: %d trials were never looked at", step, len(s.Trials)-len(looks))
		}
	}
}

func TestLongStepsEarnNoMoreLooksAndStarveNoTrial(t *testing.T) {
	const steps = 40
	for _, step := range []time.Duration{time.Second, 3 * time.Second} {
		s := crowdOfTrials(150)
		for _, trial := range s.Trials {
			trial.Problem = "" // A verdict's is looked at on credit.
		}
		looks, cost := lookFor(s, steps*step, step)
		if share := cost / (steps * stepLooks).Seconds() / s.params.Looks; share < 0.9 || share > 1.05 {
			t.Errorf("steps of %v: looks took %.2f of what a step may", step, share)
		}
		if len(looks) < len(s.Trials) {
			t.Errorf("steps of %v: %d trials were never looked at", step, len(s.Trials)-len(looks))
		}
		const short = 100 * time.Millisecond
		if _, cost := lookFor(s, short, short); cost > 2*short.Seconds()*s.params.Looks {
			t.Errorf("after steps of %v, a short one had %.0f saved up", step, cost)
		}
	}
}

func TestAnAlarmIsLookedAtOftenUntilItsFirstProbesAreIn(t *testing.T) {
	s := crowdOfTrials(150)
	s.Spent = s.Now
	unheard, calm := s.Trials[0], s.Trials[3]
	unheard.Leaning, calm.Leaning, calm.Heard = false, false, s.Now.Add(firstProbes)
	looks, _ := lookFor(s, s.params.Patience, slotLength/2)
	if looks[unheard] < 3*max(1, looks[calm]) {
		t.Errorf("it had %d looks, and one whose probes have shown no harm %d", looks[unheard], looks[calm])
	}
}

func TestAShortBudgetGoesFirstToTrialsThatMayNameAFault(t *testing.T) {
	s := crowdOfTrials(90)
	s.Spent = s.Now
	looks, _ := lookFor(s, 2*s.params.Patience, slotLength/2)
	leaning, named, quiet := looks[s.Trials[0]], looks[s.Trials[1]], looks[s.Trials[2]]
	if leaning < 4*named || named <= quiet {
		t.Errorf("a leaning trial had %d looks, a named one %d and a quiet one %d", leaning, named, quiet)
	}
}

func TestAShortBudgetGoesToYoungTrialsBeforeThoseThatAreStuck(t *testing.T) {
	s := crowdOfTrials(150)
	s.Spent = s.Now
	young, stuck, moving := s.Trials[0], s.Trials[3], s.Trials[6]
	for _, old := range []*trial{stuck, moving} {
		old.Problem, old.Opened = "v-2", s.Now.Add(-40*time.Second)
	}
	stuck.Aimed = stuck.Opened
	looks, _ := lookFor(s, s.params.Patience, slotLength/2)
	if looks[young] < 2*looks[moving] || looks[young] <= 2*looks[stuck] || looks[stuck] == 0 {
		t.Errorf("a young trial had %d looks, an old one that has just moved %d, and one that is stuck %d", looks[young], looks[moving], looks[stuck])
	}
}

func TestAVerdictsTrialIsLookedAtHoweverShortTheBudget(t *testing.T) {
	const spans = 4
	s := crowdOfTrials(300)
	s.params.Looks = 1
	looks, _ := lookFor(s, spans*s.params.Patience, slotLength)
	if n := looks[s.Trials[1]]; n < spans {
		t.Errorf("it had %d looks, want %d", n, spans)
	}
}

func TestASmallFleetAndARecordingHaveEveryLook(t *testing.T) {
	const steps = 40
	recorded := crowdOfTrials(300)
	for _, trial := range recorded.Trials {
		trial.Live = false
	}
	for name, s := range map[string]*Solver{"small": crowdOfTrials(15), "recorded": recorded} {
		looks, _ := lookFor(s, steps*slotLength/2, slotLength/2)
		for _, trial := range s.Trials {
			if looks[trial] != steps {
				t.Fatalf("%s: a trial had %d of %d looks", name, looks[trial], steps)
			}
		}
	}
}

func TestAnEvictedTrialRaisesTheThresholdOfAlarms(t *testing.T) {
	for _, evicted := range []bool{false, true} {
		s := New(Defaults())
		s.Trials = []*trial{{Live: true, Evicted: evicted, end: wasUnplaced}}
		s.conclude()
		if raised := s.Wary > 0; raised != evicted {
			t.Errorf("evicted %v: the threshold rose by %v", evicted, s.Wary)
		}
	}
}
