package state

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// timeline applies entries at times given in seconds from the epoch.
type timeline struct {
	*State
	seq uint64
}

// report sends evidence of the given age from an agent whose clock is fast by skew.
func (l *timeline) report(site string, now, age, skew float64) Outcome {
	l.seq++
	return l.Apply(batchEntry(agentBatch(site, l.seq, 1, at(now-age+skew)), api.Sender{Clock: at(now + skew)}, at(now)))
}

// stream is some seconds of reports that end at now.
func (l *timeline) stream(site string, now, skew float64) {
	for before := 3.0; before >= 0; before-- {
		l.report(site, now-before, 1, skew)
	}
}

// load imports evidence of the given age at 99 s.
func (l *timeline) load(site string, age float64) {
	const now = 99
	l.seq++
	b := recorded(site, 1, at(now-age))
	l.Apply(ChunkEntry(1, &api.Chunk{IDs: []api.RecordID{recordID(int(l.seq))}, Batch: evidence.Append(nil, b)}, b, at(now)))
}

func (l *timeline) solve(now float64, verdicts ...verdict.Verdict) {
	cut := l.Apply(CutEntry(at(now))).Work.Cut
	l.Apply(must(AnswerEntry(Solved{Cut: *cut, Verdicts: verdicts}, l.Latest())))
}

func (l *timeline) read(now float64) string {
	latest := l.Latest()
	if latest.Stale(at(now)) != "" {
		return "stale"
	}
	return fmt.Sprint(latest.Answer(at(now)).SitesBehind)
}

func TestWhenReadsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*timeline)
		want   string
	}{
		"no evidence yet":                   {func(*timeline) {}, "stale"},
		"fresh evidence":                    {func(l *timeline) { l.report("a", 99, 1, 0) }, "[]"},
		"agents cut off":                    {func(l *timeline) { l.report("a", 39, 0, 0) }, "stale"},
		"an old backlog":                    {func(l *timeline) { l.report("a", 99, 300, 0) }, "stale"},
		"a slow clock":                      {func(l *timeline) { l.stream("a", 99, -600) }, "[]"},
		"one request that may only be late": {func(l *timeline) { l.report("a", 99, 1, -600) }, "stale"},
		"a fast clock":                      {func(l *timeline) { l.stream("a", 99, 600) }, "[]"},
		"a fast clock that fell silent":     {func(l *timeline) { l.stream("a", 10, 600) }, "stale"},
		"future-dated results":              {func(l *timeline) { l.report("a", 99, -600, 0) }, "stale"},
		"half of the sites behind": {func(l *timeline) {
			l.report("a", 0, 0, 0)
			l.report("b", 99, 0, 0)
		}, "[a]"},
		"a site that has only sent a backlog": {func(l *timeline) {
			l.Apply(batchEntry(agentBatch("a", 1, 1, at(0)), api.Sender{Clock: at(99), Backlog: true}, at(99)))
			l.report("b", 99, 0, 0)
		}, "[a]"},
		"over half behind": {func(l *timeline) {
			l.report("a", 0, 0, 0)
			l.report("b", 0, 0, 0)
			l.report("c", 99, 0, 0)
		}, "stale"},
		"over half silent for days": {func(l *timeline) {
			l.report("a", -1e6, 0, 0)
			l.report("b", -1e6, 0, 0)
			l.report("c", 99, 0, 0)
		}, "stale"},
		"one agent that claims the silent sites in turn": {func(l *timeline) {
			for i, site := range []string{"a", "b", "c"} {
				l.report(site, 0, 0, 0)
				b := agentBatch("rogue", uint64(i+1), 1, at(99))
				b.Hello.Site = site
				l.Apply(batchEntry(b, api.Sender{}, at(99)))
			}
		}, "stale"},
		"silent sites retired": {func(l *timeline) {
			l.report("a", 0, 0, 0)
			l.report("b", 0, 0, 0)
			l.report("c", 99, 0, 0)
			l.Apply(must(ChangeEntry(1, Change{RetireSite: "a"})))
		}, "[b]"},
		"taken by a node whose time was wrong": {func(l *timeline) {
			l.report("a", 3600, 0, -3600)
			l.solve(1)
		}, "stale"},
		"a site renamed twice": {func(l *timeline) {
			for i, now := range []float64{0, 1, 99} {
				b := agentBatch("a", uint64(i+1), 1, at(now))
				b.Hello.Site = fmt.Sprint("name-", i)
				l.Apply(batchEntry(b, api.Sender{}, at(now)))
			}
		}, "[]"},
		"requests that waited out a pause": {func(l *timeline) {
			l.report("a", 0, 0, 0)
			for sent := 1.0; sent < 30; sent++ {
				l.seq++
				l.Apply(batchEntry(agentBatch("a", l.seq, 1, at(sent)), api.Sender{Clock: at(sent)}, at(99)))
			}
		}, "stale"},
		"a recent import": {func(l *timeline) { l.load("a", 10) }, "[]"},
		"an old import":   {func(l *timeline) { l.load("a", 120) }, "stale"},
		"a future import": {func(l *timeline) { l.load("a", -3600) }, "stale"},
		"old imports beside a live fleet": {func(l *timeline) {
			l.report("a", 99, 0, 0)
			l.load("b", 120)
			l.load("c", 120)
			l.load("d", 86400)
		}, "[b c]"},
		"recent imports beside a dead fleet": {func(l *timeline) {
			l.report("a", 0, 0, 0)
			l.load("b", 1)
			l.load("c", 1)
		}, "stale"},
		"a recent import under a dead site's name": {func(l *timeline) {
			l.report("a", 0, 0, 0)
			l.load("a", 1)
		}, "stale"},
		"a recent import beside a fleet that probes no target": {func(l *timeline) {
			l.solve(1)
			l.Apply(NewUpload(1, api.Targets, []byte("198.18.9.0/24\n")).Entry(1, 0))
			b := agentBatch("a", 1, 1, at(99))
			b.Probes[0].OneWay = true
			l.Apply(batchEntry(b, api.Sender{}, at(99)))
			l.load("b", 1)
		}, "stale"},
	} {
		l := &timeline{State: New()}
		c.before(l)
		if l.solve(100); l.read(100) != c.want {
			t.Errorf("%s: got %s, want %s", name, l.read(100), c.want)
		}
	}
}

func TestEvidenceThroughFollowsHalfOfTheSitesAndStandsStill(t *testing.T) {
	l := &timeline{State: New()}
	through := func(now float64) clock.Time {
		l.solve(now)
		latest := l.Latest()
		return latest.Answer(at(now)).EvidenceThrough
	}
	if got := through(0); got != 0 {
		t.Errorf("with no evidence: %v", got.Std())
	}
	for i, site := range []string{"a", "b", "c"} {
		l.report(site, float64(10+i), 1, 0)
	}
	for _, now := range []float64{13, 100, 1e6} {
		if got := through(now); got != at(10) {
			t.Errorf("at %v s: %v", now, got.Sub(epoch))
		}
	}
	if got := l.read(1e6); got != "stale" {
		t.Errorf("with no active site: %s", got)
	}
}

func TestProbingOnlyOtherAgentsIsBlindnessOnceTargetsWereListed(t *testing.T) {
	l := &timeline{State: New()}
	between := func(now float64, agents bool) string {
		l.seq++
		b := agentBatch("a", l.seq, 1, at(now))
		b.Probes[0].OneWay = agents
		l.Apply(batchEntry(b, api.Sender{}, at(now)))
		l.solve(now)
		return l.read(now)
	}
	got := []string{between(0, true), between(100, true)}
	l.Apply(NewUpload(1, api.Targets, []byte("198.18.9.0/24\n")).Entry(1, 0))
	got = append(got, between(110, false), between(169, true), between(171, true), between(172, false))
	if want := []string{"[]", "[]", "[]", "[]", "stale", "[]"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestStalledInferenceReadsAsStale(t *testing.T) {
	l := &timeline{State: New()}
	l.report("a", 0, 0, 0)
	l.solve(0)
	l.report("a", 61, 0, 0)
	l.Apply(CutEntry(at(61)))
	if got := l.read(59) + " then " + l.read(61); got != "[] then stale" {
		t.Error(got)
	}
}

func TestOffsetFollowsClockButNotJitter(t *testing.T) {
	l := &timeline{State: New()}
	for i := range 40 {
		if got := l.report("a", float64(i), 0, -0.1*float64(i%4)).Work.Offset; got != 0 {
			t.Fatalf("delay moved the offset to %v", got)
		}
	}
	var got time.Duration
	for i := range 12 {
		got = l.report("a", float64(40+i), 0, -300).Work.Offset
	}
	if got != 300*time.Second {
		t.Errorf("after the clock fell back 300 s, the offset is %v", got)
	}
}

func linkVerdict(state verdict.State, far string, evidenceTo float64) verdict.Verdict {
	link := verdict.Link{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr(far)}
	return verdict.Verdict{
		ID: "v-1", State: state, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}},
		Evidence: &verdict.Evidence{To: at(evidenceTo)},
	}
}

func TestAnswersNeverGoBackward(t *testing.T) {
	s := New()
	older, newer := s.Apply(CutEntry(at(1))).Work.Cut, s.Apply(CutEntry(at(2))).Work.Cut
	if s.Apply(CutEntry(at(1.5))).Took {
		t.Error("a cut went backward")
	}
	for _, cut := range []Cut{*newer, *older, {Time: at(3)}} {
		s.Apply(must(AnswerEntry(Solved{Cut: cut}, Solved{})))
	}
	if got := s.Latest().Time; got != at(2) {
		t.Errorf("the watermark is %v", got.Std())
	}
}

func TestEvidenceIsLoggedSparinglyAndOutlivesItsVerdict(t *testing.T) {
	l := &timeline{State: New()}
	for _, step := range []struct {
		now        float64
		state      verdict.State
		far        string
		evidenceTo float64
	}{
		{1, verdict.Named, "100.64.0.2", 1},
		{2, verdict.Named, "100.64.0.2", 1},
		{3, verdict.Named, "100.64.0.3", 3},
		{9, verdict.Named, "100.64.0.3", 9},
		{10, verdict.Cleared, "100.64.0.3", 10},
	} {
		l.solve(step.now, linkVerdict(step.state, step.far, step.now))
		if v, _ := l.Record().Verdict("v-1"); v.Evidence.To != at(step.evidenceTo) {
			t.Errorf("at %v the evidence is from %v", step.now, v.Evidence.To.Sub(epoch))
		}
	}
	l.solve(11)
	if v, ok := l.Record().Verdict("v-1"); !ok || v.Evidence == nil {
		t.Errorf("a past verdict: %+v", v)
	}
	var states []verdict.State
	for _, change := range l.Record().Changes {
		states = append(states, change.State)
	}
	if !slices.Equal(states, []verdict.State{verdict.Named, verdict.Named, verdict.Cleared}) {
		t.Errorf("history: %v", states)
	}
}

func TestClusterTimeIgnoresOneBadClock(t *testing.T) {
	const off = 10 * time.Minute
	voters := []string{"a", "b", "c"}
	type clocks = map[string]time.Duration
	for name, c := range map[string]struct{ heard, logged clocks }{
		"one fast":                  {clocks{"a": 0, "b": off, "c": 0}, nil},
		"one slow":                  {clocks{"a": 0, "b": -off, "c": 0}, nil},
		"one fast and one dead":     {clocks{"a": 0, "b": off}, clocks{"b": off}},
		"one slow and one dead":     {clocks{"a": 0, "b": -off}, clocks{"b": -off}},
		"one set back in an outage": {clocks{"a": 0, "b": -off}, nil},
	} {
		var k Timekeeper
		ours := at(-12345)
		for voter, ahead := range c.heard {
			k.Hear(voter, epoch.Add(ahead), ours)
		}
		k.SawCut(at(-3600), ours)
		k.Vote(voters, c.logged)
		if now, ok := k.Now(ours.Add(70 * time.Second)); !ok || now != at(70) {
			t.Errorf("%s: off by %v, ready %v", name, now.Sub(at(70)), ok)
		}
	}
}

func TestClusterTimeKeepsMovingWhenClocksFallBack(t *testing.T) {
	var k Timekeeper
	k.Vote([]string{"a"}, nil)
	if _, ok := k.Now(epoch); ok {
		t.Error("ready before hearing any clock")
	}
	k.SawCut(at(600), epoch)
	k.Hear("a", epoch, epoch)
	k.Vote([]string{"a"}, nil)
	if now, _ := k.Now(at(100)); now != at(699) {
		t.Errorf("100 s on, cluster time is at %v", now.Sub(epoch))
	}
	if now, _ := k.Now(at(1e5)); now != at(1e5) {
		t.Errorf("it never rejoined the clocks: %v", now.Sub(epoch))
	}
}

func TestSlowSolvesDoNotPileUp(t *testing.T) {
	for _, solve := range []time.Duration{10 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second} {
		s := New()
		var queued []*Cut
		var busy time.Duration
		now := epoch
		for ; now < at(600); now = now.Add(CutInterval) {
			if s.CutDue(now, len(queued)) {
				queued = append(queued, s.Apply(CutEntry(now)).Work.Cut)
			}
			for busy += CutInterval; len(queued) > 0 && busy >= solve; busy, queued = busy-solve, queued[1:] {
				s.Apply(must(AnswerEntry(Solved{Cut: *queued[0]}, Solved{})))
			}
			if len(queued) == 0 {
				busy = 0
			}
		}
		if age := now.Sub(s.Latest().Time); age > CutInterval+4*solve {
			t.Errorf("with solves of %v, the watermark is %v old", solve, age)
		}
	}
}
