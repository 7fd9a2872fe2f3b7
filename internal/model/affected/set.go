// Package affected keeps which sites' traffic to which prefixes an incident has hurt.
//
// A Set is worked on in memory. A Record is what the cluster stores: blocks that are only ever added to, each of
// which covers a range of addresses and can be read alone. So adding costs only what is new, and a search for one
// prefix decodes few blocks, however many prefixes there are.
package affected

import (
	"cmp"
	"iter"
	"maps"
	mathbits "math/bits"
	"net/netip"
	"slices"
	"strings"
)

// Row is one site's traffic to one prefix. The zero Prefix stands for other sites' agents.
type Row struct {
	Site   string       `json:"site"`
	Prefix netip.Prefix `json:"prefix,omitzero"`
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
	same := true
	for i := 0; i < len(b) && same; i++ {
		same = b[i]&^a[i] == 0
	}
	if same {
		return a
	}
	bits := []byte(a)
	for i := range len(b) {
		bits[i] |= b[i]
	}
	return Sites(bits)
}

func (a Sites) without(b Sites) Sites {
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

// Set is a set of rows. The zero Set is empty.
type Set struct {
	names []string
	bits  map[string]Sites
	cells map[netip.Prefix]cell
}

// Site returns the set that holds only the named site.
func (s *Set) Site(name string) Sites {
	if s.bits == nil {
		s.bits, s.cells = map[string]Sites{}, map[netip.Prefix]cell{}
	}
	if s.bits[name] == "" {
		bits := make([]byte, len(s.names)/8+1)
		bits[len(bits)-1] = 1 << (len(s.names) % 8)
		s.bits[name], s.names = Sites(bits), append(s.names, name)
	}
	return s.bits[name]
}

// Add puts in the sites' traffic to a prefix. A row that was measured stays so.
func (s *Set) Add(sites Sites, prefix netip.Prefix, measured bool) {
	if sites == "" {
		return
	}
	prefix = prefix.Masked()
	c := s.cells[prefix]
	if c.all = c.all.Or(sites); measured {
		c.measured = c.measured.Or(sites)
	}
	s.cells[prefix] = c
}

// AddListed takes prefixes that suffered from some of the sites, and leaves alone those that it has.
// Such lists do not say from which site, unless there is only one of either.
func (s *Set) AddListed(names []string, prefixes []netip.Prefix) {
	var sites Sites
	for _, name := range names {
		sites = sites.Or(s.Site(name))
	}
	if len(prefixes) == 0 {
		s.Add(sites, netip.Prefix{}, false)
	}
	for _, prefix := range prefixes {
		if s.cells[prefix.Masked()].all == "" {
			s.Add(sites, prefix, len(names) == 1 || len(prefixes) == 1)
		}
	}
}

func (s *Set) keys() []netip.Prefix {
	keys := slices.AppendSeq(make([]netip.Prefix, 0, len(s.cells)), maps.Keys(s.cells))
	// They are masked already, which Prefix.Compare would do again each time.
	slices.SortFunc(keys, func(a, b netip.Prefix) int { return cmp.Or(a.Addr().Compare(b.Addr()), a.Bits()-b.Bits()) })
	return keys
}

// Table is a set in order, to be paged. It never changes.
type Table struct {
	names    []string
	prefixes []netip.Prefix
	cells    []cell
}

// Table sorts the set.
func (s *Set) Table() *Table {
	t := &Table{slices.Clone(s.names), s.keys(), make([]cell, len(s.cells))}
	for i, prefix := range t.prefixes {
		t.cells[i] = s.cells[prefix]
	}
	return t
}

// Page returns some of the rows from a site to the prefixes that overlap the given one, and how many there are in all.
// Either may be unset, for any. Rows are ordered by prefix, and then by site.
func (t *Table) Page(site string, within netip.Prefix, offset, limit int) (rows []Row, total int) {
	order := make([]int, 0, len(t.names))
	for i, name := range t.names {
		if site == "" || site == name {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(t.names[a], t.names[b]) })
	rows = []Row{}
	// Few prefixes differ in their sites.
	selected := map[Sites][]int{}
	for at, prefix := range t.prefixes {
		if within.IsValid() && !within.Overlaps(prefix) {
			continue
		}
		c := t.cells[at]
		sites, known := selected[c.all]
		if !known {
			sites = slices.DeleteFunc(slices.Clone(order), func(i int) bool { return !c.all.has(i) })
			selected[c.all] = sites
		}
		for n := max(offset-total, 0); n < len(sites) && len(rows) < limit; n++ {
			rows = append(rows, Row{t.names[sites[n]], prefix, c.measured.has(sites[n])})
		}
		total += len(sites)
	}
	return rows, total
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
	sum, distinct := Summary{Sites: []string{}}, map[Sites]bool{}
	for prefix, c := range s.cells {
		if distinct[c.all] = true; prefix.IsValid() {
			sum.Prefixes++
			sum.Measured += min(len(c.measured), 1)
		}
	}
	var all Sites
	for sites := range distinct {
		all = all.Or(sites)
	}
	for i := range all.each() {
		sum.Sites = append(sum.Sites, s.names[i])
	}
	slices.Sort(sum.Sites)
	return sum
}

// absorb adds a record's rows, and returns the blocks of what the record lacked.
func (s *Set) absorb(r *Record) []Block {
	if s.bits == nil {
		*s = *r.Set()
		return nil
	}
	// The two share their numbering of the sites.
	stored := Set{names: s.names, bits: s.bits, cells: map[netip.Prefix]cell{}}
	r.addTo(&stored)
	s.names = stored.names
	news := Set{names: s.names, cells: map[netip.Prefix]cell{}}
	for prefix, c := range s.cells {
		old := stored.cells[prefix]
		if c == old {
			continue
		}
		measured := c.measured.without(old.measured)
		if all := c.all.without(old.all).Or(measured); all != "" {
			news.cells[prefix] = cell{all, measured}
		}
	}
	for prefix, old := range stored.cells {
		c := s.cells[prefix]
		s.cells[prefix] = cell{c.all.Or(old.all), c.measured.Or(old.measured)}
	}
	return news.blocks()
}
