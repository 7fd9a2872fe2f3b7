package feed

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"maps"
	"math"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

// A weight stays as it is listed until it is off by this factor, so that a list changes only where the traffic has.
const weightSlack = 1.25

// line is one of a list of targets. Its site is empty for a weight at all sites.
type line struct {
	prefix netip.Prefix
	addr   netip.Addr
	site   string
	weight float64
}

func compareLines(a, b line) int {
	return cmp.Or(a.prefix.Compare(b.prefix), cmp.Compare(a.site, b.site))
}

// linesOf returns them in order.
func linesOf(targets []plan.Target) (lines []line) {
	for _, t := range targets {
		before := len(lines)
		for site, weight := range t.Sites.All() {
			lines = append(lines, line{t.Prefix, t.Addr, site, weight})
		}
		if len(lines) == before {
			lines = append(lines, line{t.Prefix, t.Addr, "", t.Weight})
		}
	}
	slices.SortFunc(lines, compareLines)
	return lines
}

// measuredHeading starts a comment that names the sites whose lines follow some feed's routers. All other lines are from the operator's file.
const measuredHeading = "# Measured at:"

// measuredLines returns those of a feed's list that came from traffic. One from before there was a heading has them wherever it differs from the file.
func measuredLines(text []byte, listed, own []line) []line {
	measured := map[string]bool{}
	if _, rest, headed := bytes.Cut(text, []byte("\n"+measuredHeading)); headed {
		names, _, _ := bytes.Cut(rest, []byte("\n"))
		for _, name := range strings.Fields(string(names)) {
			site, _ := url.QueryUnescape(name) // The list's checksum has been checked.
			measured[site] = true
		}
		measured[""] = true
	} else {
		for _, l := range listed {
			at, inFile := slices.BinarySearchFunc(own, l, compareLines)
			measured[l.site] = measured[l.site] || !inFile || own[at].weight != l.weight
		}
	}
	return slices.DeleteFunc(slices.Clone(listed), func(l line) bool { return !measured[l.site] })
}

// list returns the next one, and the sites that are measured, given the measured lines in force. Those of other sites are another feed's, and stay.
// The operator's own targets are always listed, and say which address to probe. Their weights count only where there is no traffic.
func (w weights) list(own, fed []line) (lines []line, measured []string) {
	_, unsited := w[""]
	for _, l := range fed {
		if w[l.site] == nil && l.site != "" && !unsited {
			lines = append(lines, line{prefix: l.prefix, site: l.site, weight: l.weight})
		}
	}
	for _, c := range w.all() {
		l := line{prefix: c.prefix.prefix(), site: c.site, weight: rounded(c.rate)}
		at, listed := slices.BinarySearchFunc(fed, l, compareLines)
		if listed && max(l.weight/fed[at].weight, fed[at].weight/l.weight) < weightSlack {
			l.weight = fed[at].weight
		}
		lines = append(lines, l)
	}
	addrs, sites := map[netip.Prefix]netip.Addr{}, map[string]bool{}
	for _, l := range own {
		addrs[l.prefix] = l.addr
	}
	for i, l := range lines {
		lines[i].addr, sites[l.site] = addrs[l.prefix], true
	}
	slices.SortFunc(lines, compareLines)
	busy := len(lines)
	for _, l := range own {
		// A prefix has either one weight for all sites, or some for each.
		if others := linesFor(lines[:busy], l.prefix); len(others) == 0 || l.site != "" && !covers(others, l.site) {
			lines = append(lines, l)
		}
	}
	slices.SortFunc(lines, compareLines)
	delete(sites, "")
	return lines, slices.Sorted(maps.Keys(sites))
}

// linesFor returns one prefix's part of lines that are in order.
func linesFor(lines []line, prefix netip.Prefix) []line {
	from, _ := slices.BinarySearchFunc(lines, line{prefix: prefix}, compareLines)
	to := from
	for to < len(lines) && lines[to].prefix == prefix {
		to++
	}
	return lines[from:to]
}

// covers reports whether one prefix's lines have it probed from a site, or from all for "".
func covers(lines []line, site string) bool {
	_, found := slices.BinarySearchFunc(lines, site, func(l line, site string) int { return cmp.Compare(l.site, site) })
	return found || len(lines) > 0 && lines[0].site == ""
}

// rounded keeps three digits, which is more than sampling gives. A weight of 0 would never be probed.
func rounded(rate float64) float64 {
	unit := math.Pow10(max(int(math.Log10(max(rate, 1)))-2, 0))
	return max(math.Round(rate/unit)*unit, 1)
}

// lostTargets counts the old list's lines, and those that go or lose their address. The file's line for all sites may give way to measured ones.
func lostTargets(old, next, own []line) change {
	all, bySite := change{}, map[string]change{}
	for _, l := range old {
		now, site := linesFor(next, l.prefix), bySite[l.site]
		stays := covers(now, l.site) || l.site == "" && covers(linesFor(own, l.prefix), "")
		all.had++
		site.had++
		if !stays || l.addr.IsValid() && now[0].addr != l.addr {
			all.lost++
			site.lost++
		}
		bySite[l.site] = site
	}
	for _, site := range bySite {
		all.guts = all.guts || listfile.LosesMuch(site.had, site.lost)
	}
	return all
}

func targetsText(lines []line, measured []string) []byte {
	var text bytes.Buffer
	text.WriteString(measuredHeading)
	for _, site := range measured {
		text.WriteString(" " + url.QueryEscape(site))
	}
	text.WriteByte('\n')
	table := csv.NewWriter(&text)
	_ = table.Write([]string{"prefix", "address", "site", "weight"}) // A buffer takes everything.
	for _, l := range lines {
		_ = table.Write([]string{l.prefix.String(), string(l.addr.AppendTo(nil)), l.site, strconv.FormatFloat(l.weight, 'f', -1, 64)})
	}
	table.Flush()
	return text.Bytes()
}
