package report

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"text/tabwriter"

	"hopscope/internal/model/api"
	"hopscope/internal/model/names"
	"hopscope/internal/model/verdict"
)

// A ticket shows so many flows of each kind, and so many rows over time.
const (
	ticketFlows = 3
	ticketRows  = 24
)

// sheet is text in which tabs line up.
type sheet struct{ strings.Builder }

func (s *sheet) line(format string, args ...any) { fmt.Fprintf(s, format+"\n", args...) }

func (s *sheet) aligned() string {
	var out, trimmed strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, s.String())
	_ = w.Flush() // A Builder takes every write.
	for line := range strings.Lines(out.String()) {
		trimmed.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return trimmed.String()
}

// An Audience is whom a ticket or a report is for.
type Audience bool

const (
	// ForProvider leaves out the operator's traffic, and its paths and egresses through other networks.
	ForProvider Audience = false
	// ForOperator leaves out nothing.
	ForOperator Audience = true
)

// Ticket sets out a verdict's evidence for a reader who has never heard of Hopscope, after a warning if it no longer stands.
func Ticket(found *api.Found, to Audience) string {
	v, reach := &found.Verdict, found.Affected
	if to == ForProvider {
		v, reach = forProvider(v), nil
	}
	text := explain(v, reach, found.Names)
	if !found.Dropped {
		return text
	}
	return "No longer followed, and not proven to be repaired. It was merged into another incident, or lost from sight.\n" +
		"This is how it last stood.\n\n" + text
}

// Explain is the operator's Ticket for a bare verdict.
func Explain(v *verdict.Verdict) string { return explain(v, nil, nil) }

func explain(v *verdict.Verdict, reach *api.Reach, table names.Table) string {
	var s sheet
	s.summary(v)
	if reach != nil {
		s.line("In all:\t%s", Reach(reach))
		if len(reach.Sites) > 0 {
			s.line("All sites:\t%s", List(reach.Sites))
		}
	}
	v = Kept(v)
	if v.Evidence == nil {
		s.line("\nThe cluster holds no detailed evidence for this verdict.")
	} else {
		s.measurements(v)
		s.flows(v, true, "The worst sampled flows that cross it. Trace with the same addresses, ports and any flow label to take the same branch.")
		s.flows(v, false, "Flows that go round it")
		s.series(v)
		s.rivals(Rivals(v))
	}
	var named sheet
	named.WriteString(table.Annotate(s.String()))
	return named.aligned()
}

func (s *sheet) summary(v *verdict.Verdict) {
	kept := Kept(v)
	switch stage := StageOf(v); {
	case stage == Named:
		s.line("Subject: %s %s\n", Symptom(v), Place(v.Place))
	case stage == Cleared:
		s.line("Subject: Over: %s %s\n", Symptom(v), Where(v))
	case stage == Closed:
		s.line("Subject: Closed: %s %s\n", Symptom(v), Where(kept))
	case kept != v:
		s.line("Subject: Repair not confirmed: %s %s\n", Symptom(v), Where(kept))
	default:
		s.line("Subject: Undetermined: %s. Do not send this as blame.\n", Symptom(v))
	}
	s.line("%s\n", Meaning(v))
	s.line("Reference:\t%s (%s)", v.ID, State(v))
	if kept.Scope != "" {
		s.line("For:\t%s", Contact(v))
	}
	for _, note := range [][2]string{{"Note", Doubts(v)}, {"Next", Advice(v)}, {"Affects", Impact(v)}} {
		if note[1] != "" {
			s.line("%s:\t%s", note[0], note[1])
		}
	}
	if v.Only != 0 {
		s.line("Only:\t%s suffer, so test with those. Other packets may pass.", v.Only.Packets())
	}
	for _, addr := range kept.Routers {
		s.line("Router:\t%s", addr)
	}
	// A router's links only show where its harm was seen, and some are other networks'.
	for i := 0; i < len(kept.Links) && kept.Scope != verdict.ScopeRouter; i++ {
		s.line("Link:\t%s", Link(kept.Links[i]))
		if ends := OwnEnds(kept.Links, i); ends != "" {
			s.line("\t%s", ends)
		}
	}
	if kept == v {
		for _, place := range v.Candidates {
			s.line("Suspected:\t%s", Place(place))
		}
		if last := v.LastNamed; last != nil && v.State == verdict.Undetermined {
			s.line("Last named:\t%s, until %s", Place(last.Place), Time(last.At))
		}
	}
	s.times(v)
	if e := v.Evidence; e != nil {
		s.line("Range:\t%s", Bounds(v))
		// Evidence is renewed less often than the impact, so only one of them gives counts.
		impact := cmp.Or(v.Impact, &verdict.Impact{Sites: len(e.Sites), Prefixes: e.PrefixCount})
		if impact.Sites > 0 {
			s.line("Seen from:\t%d of our sites%s", impact.Sites, sample(e.Sites, impact.Sites))
			s.line("Toward:\t%s%s", Plural(impact.Prefixes, "prefix", "prefixes"), sample(e.Prefixes, impact.Prefixes))
		}
	}
}

// sample lists some or all of count things.
func sample[T any](known []T, count int) string {
	switch {
	case len(known) == 0 || count == 0:
		return ""
	case len(known) == count:
		return ": " + List(known)
	case len(known) > count:
		return "; earlier it was " + List(known)
	}
	return ", among them " + List(known)
}

func (s *sheet) times(v *verdict.Verdict) {
	s.line("Since:\t%s", Began(v))
	if v.Closed != nil {
		s.line("Closed:\t%s", Time(v.Closed.At))
	}
	if lasted := Lasted(v); lasted != "" {
		s.line("Ended:\t%s, after %s", Time(v.Ended), lasted)
	}
	if v.Recurrences > 0 {
		s.line("Recurred:\t%s", Plural(v.Recurrences, "time", "times"))
	}
	for _, spell := range v.Spells {
		s.line("Spell:\t%s", Spell(spell))
	}
	// The watermark goes on after the last probe that bears on this verdict.
	to := cmp.Or(v.Measured, v.Watermark)
	if v.Evidence != nil {
		to = cmp.Or(v.Measured, v.Evidence.To, v.Watermark)
	}
	s.line("Evidence to:\t%s", Time(to))
}

func (s *sheet) measurements(v *verdict.Verdict) {
	e := v.Evidence
	s.line("\nEnd-to-end probes, %s to %s", Time(e.From), Time(e.To))
	s.line("  Crossing it:\t%s %s\ton %d flows", Share(e.Crossing.Bad, e.Crossing.Sent), Harm(v.Symptom), e.Crossing.Flows)
	if e.Avoiding.Sent > 0 {
		s.line("  Going round it:\t%s %s\ton %d flows", Share(e.Avoiding.Bad, e.Avoiding.Sent), Harm(v.Symptom), e.Avoiding.Flows)
	}
	s.line("These probes were addressed to hosts beyond the routers, so a router's limit")
	s.line("on its own ICMP replies does not count as loss.")
}

func (s *sheet) flows(v *verdict.Verdict, crossing bool, title string) {
	namedOn := func(f verdict.FlowEvidence) []bool {
		return NamedHops(v.Place, f, func(addr netip.Addr) netip.Addr { return addr })
	}
	// A flow that crosses only beside the named place would send the provider down another branch.
	// Nor does one go round the place if its path shows it.
	flows := slices.DeleteFunc(slices.Clone(v.Evidence.Flows), func(f verdict.FlowEvidence) bool {
		return f.Crosses != crossing || len(v.Links) > 0 && slices.Contains(namedOn(f), true) != crossing
	})
	if crossing {
		// These are for the provider to try, and a flow with no harm yet would show them nothing.
		slices.SortStableFunc(flows, func(a, b verdict.FlowEvidence) int { return cmp.Compare(b.Bad, a.Bad) })
	}
	if len(flows) > 0 {
		s.line("\n%s", title)
	}
	for _, f := range flows[:min(len(flows), ticketFlows)] {
		s.line("\n  %s from %s: %s %s", Flow(f), f.Site, Share(f.Bad, f.Sent), Harm(v.Symptom))
		s.line("  On this path since %s", Time(f.PathSince))
		named := namedOn(f)
		for i, addr := range f.Path {
			mark := ""
			if named[i] {
				mark = "<== named"
			}
			s.line("    %2d  %s\t%s", i+1, Hop(addr), mark)
		}
	}
}

func (s *sheet) series(v *verdict.Verdict) {
	series := v.Evidence.Series
	if len(series) == 0 {
		return
	}
	s.line("\nThe crossing flows over time")
	for stretch := range slices.Chunk(series, (len(series)+ticketRows-1)/ticketRows) {
		var sent, lost uint64
		var delay float64
		for _, sample := range stretch {
			sent, lost, delay = sent+sample.Sent, lost+sample.Lost, delay+sample.AddedDelayMs*float64(sample.Sent)
		}
		if v.Symptom == verdict.Delay {
			s.line("  %s\t%.1f ms added, over %d probes", Time(stretch[0].Time), delay/float64(max(sent, 1)), sent)
		} else {
			s.line("  %s\t%s lost", Time(stretch[0].Time), Share(lost, sent))
		}
	}
}

func (s *sheet) rivals(rivals []verdict.Rival) {
	if len(rivals) > 0 {
		s.line("\nOther explanations that were weighed")
	}
	for _, r := range rivals {
		s.line("  - %s: %s", Rival(r), r.Why)
		if r.Direction == nil {
			continue
		}
		// Pairs with a handful of probes show nothing.
		pairs := slices.SortedStableFunc(slices.Values(r.Direction.Pairs), func(a, b [2]verdict.FlowEvidence) int { return cmp.Compare(b[0].Sent, a[0].Sent) })
		for _, pair := range pairs[:min(len(pairs), ticketFlows)] {
			s.line("      across it: %s\t%s", Flow(pair[0]), Share(pair[0].Bad, pair[0].Sent))
			s.line("      beside it: %s\t%s", Flow(pair[1]), Share(pair[1].Bad, pair[1].Sent))
		}
		for _, pair := range r.Direction.Borrowed[:min(len(r.Direction.Borrowed), ticketFlows)] {
			s.line("      from %s: %s\t%s", pair[0].Agent, Flow(pair[0]), Share(pair[0].Bad, pair[0].Sent))
			s.line("      the same packets from %s\t%s", pair[1].Agent, Share(pair[1].Bad, pair[1].Sent))
		}
	}
}
