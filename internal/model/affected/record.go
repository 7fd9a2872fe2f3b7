package affected

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Record is all that one incident is known to have hurt. It never changes once it is stored. A nil Record is empty.
type Record struct {
	Summary
	// Places is the digest of the places that were last surveyed, and Named is set once any were the verdict's name.
	Places uint64
	Named  bool
	// Sample is set while it has only suspects' rows. Then only the measured ones are known to be hurt, and the rest is at risk.
	// Sufferers are the sites of those.
	Sample    bool     `json:",omitempty"`
	Sufferers []string `json:",omitempty"`
	// Links are those of a segment that the last survey took, if it left some out.
	Links []verdict.Link
	// Began is when the first survey that it still holds was made.
	Began clock.Time
	// Partial is set if more may have been hurt than the map can show, as on a way back.
	Partial bool
	// Pending is set from a survey of the open verdict until the one that follows its end is in.
	Pending bool
	// Reviewed is the cut up to which it has taken in evidence that came late.
	Reviewed clock.Time
	Blocks   []Block
	// Updates counts those that it has taken.
	Updates uint64
}

// Whole reports whether the record holds all that the incident hurt.
func (r *Record) Whole() bool { return r != nil && !r.Partial }

// Size is about how many bytes it takes.
func (r *Record) Size() int {
	const overhead = 80
	size := overhead
	for _, site := range r.Sites {
		size += len(site)
	}
	for i := range r.Blocks {
		size += overhead + len(r.Blocks[i].Data)
	}
	return size
}

// Hurt counts the rows that are known to be hurt.
func (r *Record) Hurt() Summary {
	if r.Sample {
		return Summary{Sites: r.Sufferers, Prefixes: r.Measured, Measured: r.Measured}
	}
	return r.Summary
}

// Holds reports whether it has a row from the site to a prefix that overlaps the given one. Either may be unset, for any.
func (r *Record) Holds(site string, prefix netip.Prefix) bool {
	return r != nil && r.holds(site, prefix, false)
}

// Hurts is Holds for the rows that are known to be hurt.
func (r *Record) Hurts(site string, prefix netip.Prefix) bool {
	return r != nil && r.holds(site, prefix, r.Sample)
}

// Exposes is Holds for a record whose rows are only at risk, unless they are measured.
func (r *Record) Exposes(site string, prefix netip.Prefix) bool {
	return r != nil && r.Sample && r.holds(site, prefix, false)
}

func (r *Record) holds(site string, prefix netip.Prefix, measured bool) bool {
	sites := r.Sites
	if measured {
		sites = r.Sufferers
	}
	if site != "" && !slices.Contains(sites, site) {
		return false
	}
	if !prefix.IsValid() {
		return len(sites) > 0
	}
	return r.any(func(b *Block) bool { return b.mayHold(prefix) }, func(names []string, l *line) bool {
		if !l.prefix.Overlaps(prefix) {
			return false
		}
		from := func(at int) bool { return site == "" || site == siteOf(names[at]) }
		if measured {
			return slices.ContainsFunc(l.measured, from)
		}
		return slices.ContainsFunc(slices.Collect(l.all.each()), from)
	})
}

// AnyPrefix reports whether any prefix that is known to be hurt fits.
func (r *Record) AnyPrefix(fits func(netip.Prefix) bool) bool {
	return r.any(func(*Block) bool { return true }, func(_ []string, l *line) bool {
		return l.prefix.IsValid() && (!r.Sample || len(l.measured) > 0) && fits(l.prefix)
	})
}

// any takes a block that cannot be read for a match, so that damage never passes for an all clear.
func (r *Record) any(within func(*Block) bool, fits func([]string, *line) bool) (found bool) {
	for i := 0; r != nil && i < len(r.Blocks) && !found; i++ {
		if b := &r.Blocks[i]; within(b) && b.read(func(names []string, l *line) bool {
			found = fits(names, l)
			return !found
		}) != nil {
			return true
		}
	}
	return found
}

// Set decodes it.
func (r *Record) Set() *Set {
	s := new(Set)
	r.addTo(s)
	return s
}

// addAll takes the rows of a set that numbers its sites otherwise.
func (s *Set) addAll(other *Set) { (&Record{Blocks: other.blocks()}).addTo(s) }

// Table decodes the rows that are known to be hurt.
func (r *Record) Table() *Table {
	if r.Sample {
		return r.Set().OnlyMeasured().Table()
	}
	return r.Set().Table()
}

func (r *Record) addTo(s *Set) {
	if r == nil {
		return
	}
	s.Grow(r.Prefixes + 1)
	for i := range r.Blocks {
		numbers := renumbering{set: s}
		// Blocks are made by this package, and the log's checksums guard them.
		_ = r.Blocks[i].read(func(names []string, l *line) bool {
			s.put(entry{l.prefix.Masked(), numbers.cellOf(names, l)})
			return true
		})
	}
}
