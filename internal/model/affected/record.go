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

// Holds reports whether it has a row from the site to a prefix that overlaps the given one. Either may be unset, for any.
func (r *Record) Holds(site string, prefix netip.Prefix) bool {
	if r == nil || site != "" && !slices.Contains(r.Sites, site) {
		return false
	}
	if !prefix.IsValid() {
		return len(r.Sites) > 0
	}
	return r.any(func(b *Block) bool { return b.mayHold(prefix) }, func(names []string, l *line) bool {
		if !l.prefix.Overlaps(prefix) {
			return false
		}
		for at := range l.all.each() {
			if site == "" || site == siteOf(names[at]) {
				return true
			}
		}
		return false
	})
}

// AnyPrefix reports whether any of its prefixes fits.
func (r *Record) AnyPrefix(fits func(netip.Prefix) bool) bool {
	return r.any(func(*Block) bool { return true }, func(_ []string, l *line) bool { return l.prefix.IsValid() && fits(l.prefix) })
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

func (r *Record) addTo(s *Set) {
	for i := 0; r != nil && i < len(r.Blocks); i++ {
		renumbered := map[Sites]Sites{}
		// Blocks are made by this package, and the log's checksums guard them.
		_ = r.Blocks[i].read(func(names []string, l *line) bool {
			all, known := renumbered[l.all]
			if !known {
				for site := range l.all.each() {
					all = all.Or(s.Site(names[site]))
				}
				renumbered[l.all] = all
			}
			s.Add(all, l.prefix, false)
			for _, site := range l.measured {
				s.Add(s.Site(names[site]), l.prefix, true)
			}
			return true
		})
	}
}
