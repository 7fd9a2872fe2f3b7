package feed

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"math"
	"net/netip"
	"slices"
	"strconv"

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

// list returns the next one, given the lines in force that a feed has made. Those of other sites are another feed's, and stay.
// The operator's own targets are always listed, and say which address to probe. Their weights count only where there is no traffic.
func (w weights) list(own, fed []line) (lines []line) {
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
	addrs, busy := map[netip.Prefix]netip.Addr{}, map[netip.Prefix]bool{}
	for _, l := range own {
		addrs[l.prefix] = l.addr
	}
	for i, l := range lines {
		if addr, stated := addrs[l.prefix]; stated {
			lines[i].addr, busy[l.prefix] = addr, true
		}
	}
	for _, l := range own {
		if !busy[l.prefix] {
			lines = append(lines, l)
		}
	}
	slices.SortFunc(lines, compareLines)
	return lines
}

// rounded keeps three digits, which is more than sampling gives. A weight of 0 would never be probed.
func rounded(rate float64) float64 {
	unit := math.Pow10(max(int(math.Log10(max(rate, 1)))-2, 0))
	return max(math.Round(rate/unit)*unit, 1)
}

// lostTargets counts the old list's prefixes, and those that go or lose their address.
func lostTargets(old, next []line) (had, lost int) {
	for i, l := range old {
		if i > 0 && old[i-1].prefix == l.prefix {
			continue
		}
		had++
		at, listed := slices.BinarySearchFunc(next, l.prefix, func(n line, p netip.Prefix) int { return n.prefix.Compare(p) })
		if !listed || l.addr.IsValid() && next[at].addr != l.addr {
			lost++
		}
	}
	return had, lost
}

func targetsText(lines []line) []byte {
	var text bytes.Buffer
	table := csv.NewWriter(&text)
	_ = table.Write([]string{"prefix", "address", "site", "weight"}) // A buffer takes everything.
	for _, l := range lines {
		_ = table.Write([]string{l.prefix.String(), string(l.addr.AppendTo(nil)), l.site, strconv.FormatFloat(l.weight, 'f', -1, 64)})
	}
	table.Flush()
	return text.Bytes()
}
