// Package affected keeps which sites' traffic to which prefixes an incident has hurt.
//
// A Set is worked on in memory. A Record is what the cluster stores: blocks that are only ever added to, each of
// which covers a range of addresses and can be read alone. So adding costs only what is new, and a search for one
// prefix decodes few blocks, however many prefixes there are.
package affected

import (
	"cmp"
	"iter"
	mathbits "math/bits"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// Row is one site's traffic to one prefix. The zero Prefix stands for other sites' agents.
type Row struct {
	Site   string       `json:"site"`
	Prefix netip.Prefix `json:"prefix,omitzero"`
	// Egress is the way out by which it met the fault, where the site has named its ways and the path shows which.
	Egress string `json:"egress"`
	// Measured is set if a probed flow met the fault. Otherwise the map only shows that such traffic may have.
	Measured bool `json:"measured"`
}

// Sites is a set of one Set's sites, with a bit for each. It never ends in a zero byte, so equal sets are equal strings.
type Sites string

// Or returns the union.
func (a Sites) Or(b Sites) Sites {
	if len(a) < len(b) {
		a, b = b, a
	}
	// Most unions add nothing, and need no copy.
	if a.holds(b) {
		return a
	}
	bits := []byte(a)
	for i := range len(b) {
		bits[i] |= b[i]
	}
	return Sites(bits)
}

func (a Sites) holds(b Sites) bool {
	if len(b) > len(a) || a == b {
		return a == b
	}
	for i := range len(b) {
		if b[i]&^a[i] != 0 {
			return false
		}
	}
	return true
}

func (a Sites) without(b Sites) Sites {
	if b.holds(a) {
		return ""
	} else if b == "" {
		return a
	}
	bits := []byte(a)
	for i := range min(len(a), len(b)) {
		bits[i] &^= b[i]
	}
	for len(bits) > 0 && bits[len(bits)-1] == 0 {
		bits = bits[:len(bits)-1]
	}
	return Sites(bits)
}

func (a Sites) has(i int) bool { return i/8 < len(a) && a[i/8]>>(i%8)&1 != 0 }

func (a Sites) each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range len(a) {
			for b := a[i]; b != 0; b &= b - 1 {
				if !yield(8*i + mathbits.TrailingZeros8(b)) {
					return
				}
			}
		}
	}
}

// cell holds one prefix's sites. All includes measured.
type cell struct{ all, measured Sites }

func (c cell) or(other cell) cell { return cell{c.all.Or(other.all), c.measured.Or(other.measured)} }

type entry struct {
	prefix netip.Prefix
	cell
}

// Set is a set of rows. The zero Set is empty.
type Set struct {
	// Partial is set by a survey that knows of more traffic which may be hurt.
	Partial bool
	// Joined and Left are when a route last moved onto the places that it surveyed, and off them.
	Joined, Left clock.Time
	// Links is as in a Record.
	Links []verdict.Link

	names []string
	bits  map[string]Sites
	// The first so many entries are sorted, with one for each prefix. Most rows come in order, so a wide set is never hashed or sorted.
	entries []entry
	sorted  int
}

func siteOf(origin string) string {
	site, _ := evidence.Origin.Split(origin)
	return site
}

// Site returns the set that holds only the named site. The name is an evidence.Origin, so it may give an egress too.
func (s *Set) Site(name string) Sites {
	if s.bits == nil {
		s.bits = map[string]Sites{}
	}
	site := s.bits[name]
	if site == "" {
		bits := make([]byte, len(s.names)/8+1)
		bits[len(bits)-1] = 1 << (len(s.names) % 8)
		site = Sites(bits)
		s.bits[name], s.names = site, append(s.names, name)
	}
	return site
}

// Grow makes room for so many more prefixes.
func (s *Set) Grow(prefixes int) { s.entries = slices.Grow(s.entries, prefixes) }

// Add puts in the sites' traffic to a prefix. A row that was measured stays so.
func (s *Set) Add(sites Sites, prefix netip.Prefix, measured bool) {
	e := entry{prefix.Masked(), cell{all: sites}}
	if measured {
		e.measured = sites
	}
	s.put(e)
}

func (s *Set) put(e entry) {
	n := len(s.entries)
	switch {
	case e.all == "":
	case n > 0 && s.entries[n-1].prefix == e.prefix:
		s.entries[n-1].cell = s.entries[n-1].or(e.cell)
	case s.sorted == n && (n == 0 || comparePrefixes(s.entries[n-1].prefix, e.prefix) < 0):
		s.entries, s.sorted = append(s.entries, e), n+1
	default:
		s.entries = append(s.entries, e)
	}
}

// inOrder returns one entry for each prefix.
func (s *Set) inOrder() []entry {
	head, tail := s.entries[:s.sorted], s.entries[s.sorted:]
	if len(tail) == 0 {
		return head
	}
	slices.SortFunc(tail, func(a, b entry) int { return comparePrefixes(a.prefix, b.prefix) })
	// What the head has already is joined in place, which is all that most surveys need.
	var rest Set
	for _, e := range tail {
		if at, found := find(head, e.prefix); found {
			head[at].cell = head[at].or(e.cell)
		} else {
			rest.put(e)
		}
	}
	// The rest is merged from the end, into the room that the tail took.
	s.entries, s.sorted = s.entries[:len(head)+len(rest.entries)], len(head)+len(rest.entries)
	for before, e := range slices.Backward(rest.entries) {
		at, _ := find(head, e.prefix)
		copy(s.entries[at+before+1:], head[at:])
		s.entries[at+before], head = e, head[:at]
	}
	return s.entries
}

func find(entries []entry, prefix netip.Prefix) (at int, found bool) {
	return slices.BinarySearchFunc(entries, prefix, func(e entry, prefix netip.Prefix) int { return comparePrefixes(e.prefix, prefix) })
}

func (s *Set) cellOf(prefix netip.Prefix) cell {
	if at, found := find(s.inOrder(), prefix.Masked()); found {
		return s.entries[at].cell
	}
	return cell{}
}

// Has reports whether it holds the traffic of all the sites to a prefix.
func (s *Set) Has(sites Sites, prefix netip.Prefix) bool {
	return s.cellOf(prefix).all.holds(sites)
}

// Lists reports whether it holds any site's traffic to a prefix.
func (s *Set) Lists(prefix netip.Prefix) bool { return s.cellOf(prefix).all != "" }

// rewrite replaces each cell, and drops those that come out empty.
func (s *Set) rewrite(change func(entry) cell) {
	entries := s.inOrder()
	s.entries, s.sorted = entries[:0], 0
	for _, e := range entries {
		s.put(entry{e.prefix, change(e)})
	}
}

// OnlyMeasured drops the rows that the map alone shows, and returns the set.
func (s *Set) OnlyMeasured() *Set {
	s.rewrite(func(e entry) cell { return cell{e.measured, e.measured} })
	return s
}

// comparePrefixes takes them as masked already, which Prefix.Compare would do again each time.
func comparePrefixes(a, b netip.Prefix) int {
	return cmp.Or(a.Addr().Compare(b.Addr()), a.Bits()-b.Bits())
}

// Summary counts a set.
type Summary struct {
	Sites []string `json:"sites"`
	// Prefixes counts all, and Measured those of them to which a probed flow met the fault.
	Prefixes int `json:"prefixes"`
	Measured int `json:"prefixes_measured"`
}

// Summary counts the set.
func (s *Set) Summary() Summary {
	var sum Summary
	var all, last Sites
	for _, e := range s.inOrder() {
		if e.all != last {
			all, last = all.Or(e.all), e.all
		}
		if e.prefix.IsValid() {
			sum.Prefixes++
			sum.Measured += min(len(e.measured), 1)
		}
	}
	sum.Sites = s.sitesIn(all, nil)
	return sum
}

// measuredSites names those that have a measured row.
func (s *Set) measuredSites(others []string) []string {
	var measured Sites
	for _, e := range s.entries {
		measured = measured.Or(e.measured)
	}
	return s.sitesIn(measured, others)
}

// sitesIn returns the sites' names in order, with some others.
func (s *Set) sitesIn(sites Sites, others []string) []string {
	names := append([]string{}, others...)
	for i := range sites.each() {
		names = append(names, siteOf(s.names[i]))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// subtract drops the rows that a record has, and returns the summary of the two together. It reads the record a line at a time.
func (s *Set) subtract(r *Record) Summary {
	sum := s.Summary()
	if r == nil {
		return sum
	}
	entries := s.inOrder()
	// An entry keeps what it is compared with until the end, since several blocks may have its prefix.
	stored := make([]cell, len(entries))
	for i := range r.Blocks {
		at, _ := slices.BinarySearchFunc(entries, r.Blocks[i].From, func(e entry, from netip.Addr) int { return e.prefix.Addr().Compare(from) })
		numbers := renumbering{set: s}
		// Blocks are made by this package, and the log's checksums guard them.
		_ = r.Blocks[i].read(func(names []string, l *line) bool {
			if at = seek(entries, at, l.prefix); at < len(entries) && entries[at].prefix == l.prefix {
				stored[at] = stored[at].or(numbers.cellOf(names, l))
			}
			return at < len(entries)
		})
	}
	sum.Sites = s.sitesIn("", slices.Concat(sum.Sites, r.Sites))
	sum.Prefixes, sum.Measured = sum.Prefixes+r.Prefixes, sum.Measured+r.Measured
	s.entries, s.sorted = entries[:0], 0
	for i, e := range entries {
		old := stored[i]
		if e.prefix.IsValid() {
			sum.Prefixes -= min(len(old.all), 1)
			sum.Measured -= min(len(old.measured), len(e.measured), 1)
		}
		measured := e.measured.without(old.measured)
		s.put(entry{e.prefix, cell{e.all.without(old.all).Or(measured), measured}})
	}
	return sum
}

// seek returns the first entry from a place on that is not before the prefix. That is mostly the next.
func seek(entries []entry, at int, prefix netip.Prefix) int {
	for near := min(at+2, len(entries)); at < near; at++ {
		if entries[at].prefix == prefix || comparePrefixes(entries[at].prefix, prefix) > 0 {
			return at
		}
	}
	ahead, _ := find(entries[at:], prefix)
	return at + ahead
}
