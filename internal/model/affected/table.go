package affected

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/model/evidence"
)

// Table is a set in order, to be paged. It never changes.
type Table struct {
	names    []string
	prefixes []netip.Prefix
	cells    []cell
}

// Table sorts the set.
func (s *Set) Table() *Table {
	entries := s.inOrder()
	t := &Table{slices.Clone(s.names), make([]netip.Prefix, len(entries)), make([]cell, len(entries))}
	for i, e := range entries {
		t.prefixes[i], t.cells[i] = e.prefix, e.cell
	}
	return t
}

// origins returns a function that lists a cell's origins at a site, or at any, in order.
// Once traffic is known to have taken some egress, the row from before that was known is left out.
func (t *Table) origins(site string) func(cell) []int {
	// Few prefixes differ in their sites.
	known := map[Sites][]int{}
	order := make([]int, 0, len(t.names))
	for i, name := range t.names {
		if site == "" || site == siteOf(name) {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(t.names[a], t.names[b]) })
	return func(c cell) []int {
		list, ok := known[c.all]
		if ok {
			return list
		}
		for _, i := range order {
			if !c.all.has(i) {
				continue
			}
			if n := len(list); n > 0 && t.names[list[n-1]] == siteOf(t.names[i]) {
				list = list[:n-1]
			}
			list = append(list, i)
		}
		known[c.all] = list
		return list
	}
}

func (t *Table) row(at, origin int) Row {
	site, egress := evidence.Origin.Split(t.names[origin])
	return Row{Site: site, Prefix: t.prefixes[at], Egress: egress, Measured: t.cells[at].measured.has(origin)}
}

// Page returns some of the rows from a site to the prefixes that overlap the given one, and how many there are in all.
// Either may be unset, for any. Rows are ordered by prefix, site and egress.
func (t *Table) Page(site string, within netip.Prefix, offset, limit int) (rows []Row, total int) {
	rows, origins := []Row{}, t.origins(site)
	for at, prefix := range t.prefixes {
		if within.IsValid() && !within.Overlaps(prefix) {
			continue
		}
		list := origins(t.cells[at])
		for n := max(offset-total, 0); n < len(list) && len(rows) < limit; n++ {
			rows = append(rows, t.row(at, list[n]))
		}
		total += len(list)
	}
	return rows, total
}

// Prefixes counts the table's prefixes.
func (t *Table) Prefixes() int { return len(t.prefixes) }

// Find returns a prefix's place among them.
func (t *Table) Find(prefix netip.Prefix) (at int, found bool) {
	return slices.BinarySearchFunc(t.prefixes, prefix.Masked(), comparePrefixes)
}

// Heaviest takes the weight of the prefix at each place, and returns all rows of the heaviest, until it has limit or more.
func (t *Table) Heaviest(weights []float64, limit int) (rows []Row) {
	order, origins := make([]int, len(weights)), t.origins("")
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(weights[b], weights[a]), a-b) })
	for _, at := range order {
		if len(rows) >= limit {
			break
		}
		for _, origin := range origins(t.cells[at]) {
			rows = append(rows, t.row(at, origin))
		}
	}
	return rows
}
