package listfile

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"

	"hopscope/internal/model/plan"
)

// Targets reads an address or a prefix on each line, then an optional weight.
// A prefix written with host bits, such as 192.0.2.9/24, names the address to
// probe in it; so does an address between the prefix and the weight, which may
// lie outside it, as a router that serves the prefix does.
// Under a header with a site column, a prefix has a line for each site that serves it.
func Targets(name string, r io.Reader) ([]plan.Target, error) { return readTargets(name, r, &list{}) }

// StoredTargets reads a list that a cluster has taken. It never fails.
func StoredTargets(name string, r io.Reader) ([]plan.Target, error) {
	return readTargets(name, r, &list{stored: true})
}

// EarlierTargets is StoredTargets for a list that an earlier release took. To those a site column was only a remark.
func EarlierTargets(name string, r io.Reader) ([]plan.Target, error) {
	return readTargets(name, r, &list{stored: true, noSites: true})
}

// FirstReleaseTargets is EarlierTargets for a list that c4e8eda took. To that release a point was always the decimal mark.
func FirstReleaseTargets(name string, r io.Reader) ([]plan.Target, error) {
	return readTargets(name, r, &list{stored: true, noSites: true, decimalPoints: true})
}

const maxSites = 4096

// listed is a target whose weight waits for the whole file to show how it writes numbers.
type listed struct {
	plan.Target
	weight, site string
	line         int
	// A prefix's first entry has its place among the targets, and counts its sites.
	at, sites int
}

func readTargets(name string, r io.Reader, l *list) ([]plan.Target, error) {
	stored := l.stored
	// Pointers, since a slice of millions is copied five times over as it grows.
	var entries []*listed
	style := numberStyle{stored: stored, points: l.decimalPoints}
	l.columns = []column{prefixColumn, addressColumn, endColumn, lengthColumn, weightColumn}
	if !l.noSites {
		l.columns = append(l.columns, siteColumn)
	}
	l.value, l.valueName, l.valueHeader = weightColumn, "the weight", "weight"
	l.byName = func(r row, f fields) error {
		target, err := parseTarget(f)
		if err != nil && stored { // Earlier releases passed over these columns.
			f[endColumn], f[lengthColumn] = "", ""
			target, err = parseTarget(f)
		}
		if _, other := netip.ParseAddr(f[weightColumn]); err == nil && other == nil {
			err = notWeight(f[weightColumn])
		}
		if err = cmp.Or(err, l.refuse(doubtAddr(target, f)), l.refuse(doubtSite(r, f))); err != nil {
			return err
		}
		if f[endColumn] != "" && !strings.Contains(f[prefixColumn], "/") {
			l.noteChange(r.line, "the end of the range is now read")
		}
		style.learn(f[weightColumn], r.separator)
		// A site beside no weight is only a remark.
		if f[weightColumn] == "" {
			if !stored && strings.Contains(r.text, "###") && narrowCell.MatchString(r.text) {
				return errNarrow
			}
			f[siteColumn] = ""
		}
		entries = append(entries, &listed{Target: target, weight: f[weightColumn], site: f[siteColumn], line: r.line})
		return nil
	}
	// sized counts the first lines, while each has a number that may be its address's length.
	sized, wide := 0, false
	l.byPosition = func(r row) error {
		f, err := targetFields(r.cells)
		if err != nil {
			return err
		}
		if addr, err := netip.ParseAddr(f[prefixColumn]); err == nil && sized == len(entries) {
			if span := extent(addr, f[weightColumn]); span.From() == addr {
				sized, wide = sized+1, wide || isBlock(span, addr)
			}
		}
		return l.byName(r, f)
	}
	if err := l.read(name, r); err != nil {
		return nil, err
	}
	if wide && sized == len(entries) && !stored {
		e := entries[0]
		return nil, fmt.Errorf("%s:%d: %s may be a length or a weight; write %s/%[3]s, or else %[5]s %[3]s", name, e.line, e.weight, e.Addr, e.Prefix)
	}
	return l.weigh(name, entries, &style)
}

// weigh reads the entries' weights, and joins those that give one prefix a weight at several sites.
func (l *list) weigh(name string, entries []*listed, style *numberStyle) (targets []plan.Target, err error) {
	type served struct {
		prefix netip.Prefix
		site   string
	}
	first, atSite := make(map[netip.Prefix]*listed, len(entries)), map[served]*listed{}
	targets = slices.Grow(targets, len(entries))
	for _, e := range entries {
		if e.Weight, err = style.weight(e.weight); err != nil {
			e.Weight = 1
		}
		earlier := first[e.Prefix]
		if e.site != "" {
			earlier = cmp.Or(atSite[served{e.Prefix, e.site}], earlier)
			atSite[served{e.Prefix, e.site}] = e
		}
		switch {
		case l.refuse(err) != nil:
			return nil, fmt.Errorf("%s:%d: %w", name, e.line, err)
		case earlier == nil:
			e.at, first[e.Prefix], targets = len(targets), e, append(targets, plan.Target{Prefix: e.Prefix, Addr: e.Addr})
		case earlier.site != e.site && earlier.site != "" && e.site != "" && earlier.Addr == e.Addr:
		case l.stored || earlier.site == e.site && earlier.Target == e.Target:
			continue
		case (earlier.site == "") != (e.site == ""):
			return nil, fmt.Errorf("%s:%d: %s is also on line %d, and only one of the two has a site and a weight; give them to both", name, e.line, e.Prefix, earlier.line)
		default:
			return nil, fmt.Errorf("%s:%d: %s has another weight or address on line %d; keep one of them", name, e.line, e.Prefix, earlier.line)
		}
		t := &targets[first[e.Prefix].at]
		if t.Weight += e.Weight; e.site != "" {
			if first[e.Prefix].sites++; first[e.Prefix].sites <= maxSites {
				t.Sites = t.Sites.With(e.site, e.Weight)
			} else if !l.stored {
				return nil, fmt.Errorf("%s:%d: a prefix has weights at %d sites at most", name, e.line, maxSites)
			}
		}
	}
	return targets, nil
}

func targetFields(cells []string) (f fields, err error) {
	prefix, err := parsePrefix(cells[0])
	if err != nil {
		return f, err
	}
	f[prefixColumn], cells = cells[0], cells[1:]
	if len(cells) > 0 && !strings.Contains(f[prefixColumn], "/") {
		if _, masked := maskBits(cells[0]); masked {
			f[lengthColumn], cells = cells[0], cells[1:]
		}
	}
	if len(cells) > 0 {
		if addr, err := netip.ParseAddr(cells[0]); err == nil {
			// Without a weight after it, an outside address may be a second target.
			if !prefix.Contains(addr) && len(cells) == 1 {
				return f, notIn(addr, prefix)
			}
			f[addressColumn], cells = cells[0], cells[1:]
		}
	}
	if len(cells) > 1 {
		return f, fmt.Errorf("%.80q follows the weight; write decimals with a point, and put # before a comment", cells[1])
	}
	if len(cells) == 1 {
		f[weightColumn] = cells[0]
	}
	return f, nil
}

// doubtAddr refuses an address to probe that is more likely a mask, or the end of a range.
func doubtAddr(t plan.Target, f fields) error {
	if !t.Addr.IsValid() || t.Prefix.Contains(t.Addr) {
		return nil
	}
	if _, masked := maskBits(t.Addr.String()); masked {
		return fmt.Errorf("%s is a mask, and no address to probe; leave it out", t.Addr)
	}
	if span := extent(t.Prefix.Addr(), t.Addr.String()); !strings.Contains(f[prefixColumn], "/") && t.Prefix.IsSingleIP() && span.IsValid() {
		return fmt.Errorf("%s may be the end of a range, or the address to probe; write %s, or else %s", t.Addr, spell(span), t.Prefix)
	}
	return nil
}

// doubtSite refuses a site that may be the rest of a weight which held the separator.
func doubtSite(r row, f fields) error {
	if site := f[siteColumn]; r.separator != ',' || site == "" || !numberLike.MatchString(site) {
		return nil
	}
	joined := f[weightColumn] + "," + f[siteColumn]
	if (groupedByCommas.MatchString(joined) || f[weightColumn] == "0") && strings.Contains(","+r.text, ","+joined) {
		return fmt.Errorf("%.80s may be one number, or a weight and a site; write the number with no comma, or quote the site", joined)
	}
	return nil
}

func notWeight(text string) error {
	return fmt.Errorf("weight %.80q is not a number of 0 or more; write it like 1500 or 0.25, and put # before a comment", text)
}

func notIn(addr netip.Addr, prefix netip.Prefix) error {
	return fmt.Errorf("%s is not in %s; put one target on each line", addr, prefix)
}

func parseTarget(f fields) (plan.Target, error) {
	prefix, err := parseSized(cmp.Or(f[prefixColumn], f[addressColumn]), f[lengthColumn])
	if err != nil {
		return plan.Target{}, err
	}
	if f[endColumn] != "" {
		if last, err := parseAddr(f[endColumn]); err == nil && prefix.IsSingleIP() {
			span := netipx.IPRangeFrom(prefix.Addr(), last)
			var exact bool
			if prefix, exact = span.Prefix(); !exact {
				return plan.Target{}, fmt.Errorf("%s to %s is not one prefix; give each prefix a line", span.From(), last)
			}
		}
	}
	target := plan.Target{Prefix: prefix.Masked()}
	if prefix.IsSingleIP() || prefix != target.Prefix {
		target.Addr = prefix.Addr()
	}
	if f[prefixColumn] != "" && f[addressColumn] != "" {
		if target.Addr, err = parseAddr(f[addressColumn]); err == nil && target.Addr.Is4() != prefix.Addr().Is4() {
			err = notIn(target.Addr, prefix)
		}
	}
	return target, err
}
