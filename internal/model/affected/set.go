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
	// Partial is set by a survey that knows of more traffic which may be hurt.
	Partial bool
	// Joined and Left are when a route last moved onto the places that it surveyed, and off them.
	Joined, Left clock.Time
	// Links is as in a Record.
	Links []verdict.Link

	names []string
	bits  map[string]Sites
	cells map[netip.Prefix]cell
}

func siteOf(origin string) string {
	site, _ := evidence.Origin.Split(origin)
	return site
}

// Site returns the set that holds only the named site. The name is an evidence.Origin, so it may give an egress too.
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

// Has reports whether it holds the traffic of all the sites to a prefix.
func (s *Set) Has(sites Sites, prefix netip.Prefix) bool {
	return sites.without(s.cells[prefix.Masked()].all) == ""
}

// AddListed takes prefixes that suffered from some of the sites, and leaves alone those that it has.
// Such lists do not say from which site, unless there is only one of either.
// The spared sites get no rows from it.
func (s *Set) AddListed(names []string, prefixes []netip.Prefix, spared ...string) {
	var sites Sites
	for _, name := range names {
		if !slices.Contains(spared, name) {
			sites = sites.Or(s.Site(name))
		}
	}
	for _, prefix := range prefixes {
		if s.cells[prefix.Masked()].all == "" {
			s.Add(sites, prefix, len(names) == 1 || len(prefixes) == 1)
		}
	}
	// A site with no row to any of them suffered on its way to other sites.
	known := s.Summary().Sites
	for _, name := range names {
		if len(prefixes) == 0 || !slices.Contains(known, name) {
			s.Add(s.Site(name), netip.Prefix{}, false)
		}
	}
}

func (s *Set) keys() []netip.Prefix {
	keys := slices.AppendSeq(make([]netip.Prefix, 0, len(s.cells)), maps.Keys(s.cells))
	slices.SortFunc(keys, comparePrefixes)
	return keys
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
		sum.Sites = append(sum.Sites, siteOf(s.names[i]))
	}
	slices.Sort(sum.Sites)
	sum.Sites = slices.Compact(sum.Sites)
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
