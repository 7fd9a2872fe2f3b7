package state

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

// Alerts are derived from the changes, so a fault that outlasts its window must make one.
func TestTheStartAndEndOfAWindowAreChangesToItsVerdicts(t *testing.T) {
	s, v := New(), linkVerdict(verdict.Named, "100.64.0.2", 0)
	s.Version, s.Windows, v.ASNs = entryVersion, []maintenance.Window{{ID: "m", From: 10, Until: 20, ASN: 1}}, []uint32{1}
	for v.Watermark = 1; v.Watermark < 30; v.Watermark++ {
		s.Committed.Verdicts = s.follow([]verdict.Verdict{v})
	}
	if c := s.Changes; len(c) != 3 || c[1].Maintenance != "m" || c[1].Watermark != 10 || !slices.Equal(c[1].Planned, []verdict.Spell{{From: 10, To: 20}}) || c[2].Maintenance != "" || c[2].Watermark != 20 {
		t.Errorf("the changes are %+v", c)
	}
}

func TestALinksWindowHoldsItsFaultInTheOtherVersionOfIP(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*verdict.Verdict)
		held   bool
	}{
		"its counterpart":    {func(*verdict.Verdict) {}, true},
		"another fault":      {func(v *verdict.Verdict) { v.Counterpart = "" }, false},
		"in another network": {func(v *verdict.Verdict) { v.ASNs = []uint32{2} }, false},
		"a wider place":      {func(v *verdict.Verdict) { v.Scope = verdict.ScopeSegment }, false},
	} {
		s, four, six := New(), linkVerdict(verdict.Named, "100.64.0.2", 0), linkVerdict(verdict.Named, "2001:db8::2", 0)
		four.ID, four.Counterpart, six.ID, six.Counterpart = "v-2", "v-1", "v-1", "v-2"
		c.change(&six)
		s.Version, s.Windows = entryVersion, []maintenance.Window{{ID: "m", From: 10, Until: 20, Link: []netip.Addr{four.Links[0].Near, four.Links[0].Far}}}
		for six.Watermark = 1; six.Watermark < 30; six.Watermark++ {
			// The two do not clear in one answer.
			if four.Watermark = six.Watermark; six.Watermark == 15 {
				four.State = verdict.Cleared
			}
			s.Committed.Verdicts = s.follow([]verdict.Verdict{six, four})
			if held := s.Committed.Verdicts[0].Maintenance == "m"; held != (c.held && six.Watermark >= 10 && six.Watermark < 20) {
				t.Errorf("%s, at %d: held is %v", name, six.Watermark, held)
			}
		}
	}
}

func TestANewWindowTellsTheHistoryOfEndedVerdictsThatItHolds(t *testing.T) {
	l, v := &timeline{State: New()}, linkVerdict(verdict.Named, "100.64.0.2", 0)
	v.ASNs, v.Watermark = []uint32{1}, at(10)
	l.solve(10, v)
	v.State, v.Watermark = verdict.Cleared, at(20)
	l.solve(20, v)
	l.solve(30)
	var text bytes.Buffer
	for i, c := range []struct {
		asn   uint32
		from  float64
		tells bool
	}{{2, 5, false}, {1, 25, false}, {1, 12, true}, {3, 1, false}, {1, 5, true}} {
		must(0, maintenance.Write(&text, []maintenance.Window{{ID: fmt.Sprint(i), From: at(c.from), Until: at(100), ASN: c.asn}}))
		told := l.Apply(NewUpload(uint64(i), api.Maintenance, text.Bytes()).Entry(1, 0)).Work.Versions
		if len(l.Windows) != i+1 || len(l.Changes) != 2 || (len(told) == 1) != c.tells || c.tells && (!slices.Equal(told[0].Planned, []verdict.Spell{{From: at(c.from), To: at(100)}}) || told[0].Open()) {
			t.Errorf("window %d tells of %+v", i, told)
		}
	}
}

func TestTheHistoryHearsOfAnOpenNamesWindowsBeforeTheirTime(t *testing.T) {
	l, v := &timeline{State: New()}, linkVerdict(verdict.Named, "100.64.0.2", 0)
	v.ASNs, v.Watermark = []uint32{1}, at(10)
	l.solve(10, v)
	for i, windows := range [][]maintenance.Window{{{ID: "m", From: at(50), Until: at(60), ASN: 1}}, nil} {
		var text bytes.Buffer
		must(0, maintenance.Write(&text, windows))
		told := l.Apply(NewUpload(uint64(i), api.Maintenance, text.Bytes()).Entry(1, 0)).Work.Versions
		if len(told) != 1 || len(told[0].Planned) != len(windows) || told[0].Watermark <= v.Watermark || len(l.Changes) != 1 {
			t.Errorf("with %d windows it tells of %+v", len(windows), told)
		}
	}
}

func TestALateWindowThatIsRemovedSoonIsRetracted(t *testing.T) {
	late := maintenance.Window{ID: "m", From: at(5), Until: at(2000), ASN: 1}
	twin, short, timely := late, late, late
	twin.ID, short.Until, timely.From = "twin", at(60), at(30)
	past := late
	past.Until = at(20)
	for name, c := range map[string]struct {
		windows   []maintenance.Window
		removed   float64
		retracted bool
	}{
		"a slip":                       {[]maintenance.Window{late}, 100, true},
		"one for the past, kept":       {[]maintenance.Window{past}, 631, false},
		"work that ends early":         {[]maintenance.Window{late}, 631, false},
		"one that was added in time":   {[]maintenance.Window{timely}, 100, false},
		"one that has ended by itself": {[]maintenance.Window{short}, 100, false},
		"another has the same times":   {[]maintenance.Window{late, twin}, 100, false},
	} {
		for _, state := range []verdict.State{verdict.Named, verdict.Cleared} {
			l, v, uploads := &timeline{State: New()}, linkVerdict(verdict.Named, "100.64.0.2", 0), uint64(0)
			list := func(now float64, windows []maintenance.Window) []verdict.Verdict {
				var text bytes.Buffer
				must(0, maintenance.Write(&text, windows))
				v.Watermark, uploads = at(now), uploads+1
				l.solve(now, v)
				return l.Apply(NewUpload(uploads, api.Maintenance, text.Bytes()).Entry(1, 0)).Work.Versions
			}
			v.ASNs, v.Watermark = []uint32{1}, at(10)
			l.solve(10, v)
			v.State = state
			list(30, c.windows)
			l.State = restored(l.State)
			more := append(slices.Clone(c.windows), maintenance.Window{ID: "other", From: at(5), Until: at(2000), ASN: 2})
			list(40, more)
			told := list(c.removed, more[1:])
			if got := len(told) == 1 && told[0].Retracted != nil; got != c.retracted || got &&
				(!slices.Equal(told[0].Retracted, []verdict.Spell{late.Times()}) || !slices.Equal(told[0].Planned, []verdict.Spell{{From: at(30), To: at(100)}})) {
				t.Errorf("%s, %s: it tells of %+v", name, state, told)
			}
		}
	}
}
