package branches

import (
	"fmt"
	"slices"
	"strings"
)

// Picture draws the map with a row for each address. Rows at one TTL are
// lettered, and each names the rows that follow it.
func (m *Map) Picture() string {
	p := picture{names: map[*Hop]string{}, levels: map[int][]*Hop{}}
	deepest := 0
	for _, h := range m.Hops {
		p.levels[h.TTL] = append(p.levels[h.TTL], h)
		p.addrWidth, deepest = max(p.addrWidth, len(h.Addr.String())), h.TTL
	}
	for ttl := 1; ttl <= deepest; ttl++ {
		p.arrange(ttl)
	}
	if deepest > 0 {
		fmt.Fprintf(&p.out, "%-10s%-*s  %10s  next\n", "hop", p.addrWidth, "address", "rtt")
	}
	for ttl := 1; ttl <= deepest; ttl++ {
		p.drawLevel(ttl)
	}
	m.summarise(&p.out)
	return p.out.String()
}

type picture struct {
	out       strings.Builder
	levels    map[int][]*Hop
	names     map[*Hop]string
	addrWidth int
}

// arrange names the hops at ttl.
func (p *picture) arrange(ttl int) {
	level := p.levels[ttl]
	for i, h := range level {
		slices.SortFunc(h.next, compareHops)
		p.names[h] = fmt.Sprint(ttl)
		if len(level) > 1 {
			p.names[h] += letters(i)
		}
	}
}

// letters counts a, b, ... z, aa, ab.
func letters(i int) string {
	last := string(rune('a' + i%26))
	if i < 26 {
		return last
	}
	return letters(i/26-1) + last
}

func (p *picture) drawLevel(ttl int) {
	level := p.levels[ttl]
	if len(level) == 0 {
		fmt.Fprintf(&p.out, "%-6d │  *\n", ttl)
	}
	for i, h := range level {
		art := "├─"
		switch {
		case len(level) == 1:
			art = "● "
		case i == 0:
			art = "┌─"
		case i == len(level)-1:
			art = "└─"
		}
		row := fmt.Sprintf("%-6s %s %-*s  %7.2f ms  %s", p.names[h], art, p.addrWidth, h.Addr, h.RTTMs, p.describe(h))
		p.out.WriteString(strings.TrimRight(row, " ") + "\n")
	}
}

func (p *picture) describe(h *Hop) string {
	var notes []string
	if len(h.next) > 0 {
		notes = append(notes, "→ "+p.list(h.next))
	}
	for _, note := range []struct {
		holds bool
		text  string
	}{
		{h.Balance != "", "(balances per " + string(h.Balance) + ")"},
		{h.Unsteady, "(varies per packet)"},
		{h.Tunnel, "(MPLS)"},
		{h.Translated, "(past a NAT)"},
		{h.Target, "target"},
	} {
		if note.holds {
			notes = append(notes, note.text)
		}
	}
	return strings.Join(notes, "  ")
}

// list names hops, with three or more neighbouring rows as a range.
func (p *picture) list(hops []*Hop) string {
	var parts []string
	for len(hops) > 0 {
		level := p.levels[hops[0].TTL]
		rows, run := level[slices.Index(level, hops[0]):], 1
		for run < min(len(hops), len(rows)) && hops[run] == rows[run] {
			run++
		}
		if run < 3 {
			parts, hops = append(parts, p.names[hops[0]]), hops[1:]
		} else {
			parts, hops = append(parts, p.names[hops[0]]+"–"+p.names[hops[run-1]]), hops[run:]
		}
	}
	return strings.Join(parts, " ")
}

func (m *Map) summarise(out *strings.Builder) {
	reasons := map[Status]string{
		Silent:    "did not answer",
		NotSent:   "was not probed: this host refused to send the probes",
		NoRoute:   "was not probed: this host has no route to it",
		Forbidden: "was not probed: it is forbidden, or is not one host's address",
	}
	reached := 0
	out.WriteString("\n")
	for _, t := range m.Targets {
		if t.Status == Reached {
			reached++
		} else {
			fmt.Fprintf(out, "%s %s\n", t.Addr, reasons[t.Status])
		}
	}
	for _, note := range m.Notes {
		out.WriteString(note + "\n")
	}
	if len(m.Doubted) > 0 {
		fmt.Fprintf(out, "Left out: %d pairs of addresses that seem to repeat a link, as at a router that answers from the link out. --json lists them.\n", len(m.Doubted))
	}
	fmt.Fprintf(out, "%d links, %d of %d targets reached, %d probes\n", len(m.Links), reached, len(m.Targets), m.ProbesSent)
	if !m.Complete {
		out.WriteString("The trace was cut short, so branches may be missing.\n")
	}
}
