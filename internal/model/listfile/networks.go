package listfile

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go4.org/netipx"
)

// Network says which AS owns a prefix.
type Network struct {
	Prefix netip.Prefix `json:"prefix"`
	ASN    uint32       `json:"asn"`
	Name   string       `json:"name,omitempty"`
}

// A prefix of up to defaultRouteBits is a default route or a part of one, such as 128.0.0.0/1 or 2000::/3.
// Whoever announces it carries traffic to those addresses, and holds none of them.
const defaultRouteBits = 3

// Networks reads a prefix or a range of addresses, its AS number and an optional name
// on each line. Of several origins, on one line or on more, it takes the first. A default route is passed over.
func Networks(name string, r io.Reader) ([]Network, error) { return readNetworks(name, r, &list{}) }

// StoredNetworks reads a list that a cluster has taken. It never fails.
func StoredNetworks(name string, r io.Reader) ([]Network, error) {
	return readNetworks(name, r, &list{stored: true})
}

func readNetworks(name string, r io.Reader, l *list) ([]Network, error) {
	var networks []Network
	// seen has each prefix's place in networks, and pieceOf the range of one that is only a part of its line.
	seen, pieceOf := map[netip.Prefix]int{}, map[netip.Prefix]netipx.IPRange{}
	// A line with no AS is passed over, but a file of only those lacks a column.
	var lacking error
	var paths pathFinder
	add := func(r row, f fields) error {
		if noAS.MatchString(f[asnColumn]) {
			if lacking == nil && f[asnColumn] == "" {
				lacking = fmt.Errorf("%s:%d: %w", name, r.line, lacksAS(f))
			}
			return doubtNoAS(f)
		}
		if text := cmp.Or(f[prefixColumn], f[addressColumn]); strings.HasPrefix(text, "255.") && isMask(text) && f[lengthColumn]+f[endColumn] == "" && !l.stored {
			return fmt.Errorf(`%s is a mask, and no network; call its column "mask"`, text)
		}
		if err := l.refuse(doubtComma(r, f)); err != nil {
			return err
		}
		paths.take(r, f)
		prefixes, asn, err := parseNetwork(f)
		prefixes = l.withoutDefaultRoutes(prefixes, r.line)
		for _, prefix := range prefixes {
			span := netipx.IPRangeFrom(prefixes[0].Addr(), netipx.PrefixLastIP(prefixes[len(prefixes)-1]))
			// The more specific line wins, though a wider range happens to be cut into the same piece.
			if at, known := seen[prefix]; !known {
				seen[prefix], networks = len(networks), append(networks, Network{Prefix: prefix, ASN: asn, Name: f[nameColumn]})
			} else if wider := pieceOf[prefix]; wider != span && wider.Contains(span.From()) && wider.Contains(span.To()) {
				networks[at] = Network{Prefix: prefix, ASN: asn, Name: f[nameColumn]}
				l.noteChange(r.line, "this line now wins over the wider range before it")
			} else {
				continue
			}
			if delete(pieceOf, prefix); len(prefixes) > 1 {
				pieceOf[prefix] = span
			}
		}
		if len(networks) > maxRows {
			return errTooLong
		}
		return err
	}
	l.columns = []column{prefixColumn, addressColumn, endColumn, lengthColumn, asnColumn, nameColumn}
	l.value, l.valueName, l.valueHeader, l.named, l.byName = asnColumn, "the AS number", "asn", true, add
	lines := headerless{list: l, add: add}
	l.byPosition, l.doubt = lines.take, doubtMissedHeader
	l.quick = func(text string) bool { return lines.takePlain(text, &networks, seen, &paths) }
	l.noteHeader = paths.noteHeader
	err := l.read(name, r)
	if err == nil {
		err = lines.finish(name)
	}
	if err == nil {
		err = l.refuse(paths.doubt(name))
	}
	if err == nil && networks == nil {
		err = l.refuse(lacking)
	}
	if err != nil {
		return nil, err
	}
	return networks, nil
}

func (l *list) withoutDefaultRoutes(prefixes []netip.Prefix, line int) []netip.Prefix {
	listed := len(prefixes)
	prefixes = slices.DeleteFunc(prefixes, func(p netip.Prefix) bool { return p.Bits() <= defaultRouteBits })
	if len(prefixes) < listed {
		l.noteChange(line, "a default route now owns no address")
	}
	return prefixes
}

const lengthAlone = "the number is now the length of a prefix that has no AS"

// headerless reads networks by position.
type headerless struct {
	*list
	add func(row, fields) error
	// bare lines have only an address and what could be its length. They wait to see whether all the others are sized: have a length there.
	bare           []row
	sized, unsized bool
}

func (h *headerless) take(r row) error {
	if len(r.cells) == 2 && !h.unsized && len(h.bare) < maxRows && !strings.Contains(r.cells[0], "/") &&
		prefixLength.MatchString(r.cells[1]) && startsBlock(r.cells[0], r.cells[1]) {
		h.bare = append(h.bare, r)
		return nil
	}
	return h.use(r)
}

func (h *headerless) use(r row) error {
	f, doubt := networkFields(r)
	if h.refuse(doubt) != nil {
		return doubt
	}
	if prefixLength.MatchString(f[lengthColumn]) && noAS.MatchString(f[asnColumn]) {
		h.noteChange(r.line, lengthAlone)
	}
	if err := h.add(r, f); err != nil {
		return err
	}
	h.sized, h.unsized = h.sized || f[lengthColumn] != "", h.unsized || f[lengthColumn] == ""
	return nil
}

func (h *headerless) finish(name string) error {
	if len(h.bare) > 0 && h.sized && !h.unsized {
		h.noteChange(h.bare[0].line, lengthAlone)
		return nil
	}
	for _, r := range h.bare {
		if err := h.refuse(h.use(r)); err != nil {
			return fmt.Errorf("%s:%d: %w", name, r.line, err)
		}
	}
	return nil
}

// doubtMissedHeader refuses a first entry with two numbers, if a line above it puts the AS number further right than its usual place.
// No rule tells such a header from a title, so neither reading is safe.
func doubtMissedHeader(table layout, above []row, first row) (int, error) {
	first = first.compact()
	f, _ := networkFields(first) // Its own doubts are raised when it is read.
	usual := slices.Index(first.cells, f[asnColumn])
	if table.meaning != nil || !whole.MatchString(f[asnColumn]) || !slices.ContainsFunc(first.cells[usual+1:], origins.MatchString) {
		return 0, nil
	}
	for _, line := range slices.Backward(above) {
		names, _ := new(list).splitAt(strings.TrimLeft(line.text, "# "), sharedSeparator(line.text, first.text), layout{}) // A title need not split.
		if at := slices.IndexFunc(names.cells, func(cell string) bool { return namesAColumn(cell, asnColumn) }); at >= 0 && namesAnAddress(names) {
			if at <= usual {
				break
			}
			return line.line, fmt.Errorf("this may be a title or a header, so %s on line %d may not be the AS number; "+
				"write AS%[1]s if it is, or else put a header with one word for each column right above that line", f[asnColumn], first.line)
		}
	}
	return 0, nil
}

// doubtNoAS refuses a line that has no AS number only because its cells are out of place.
func doubtNoAS(f fields) error {
	if f[asnColumn] == "NA" {
		return nil
	}
	if origins.MatchString(f[nameColumn]) {
		return fmt.Errorf("%.80q stands in the name's place, and there is no AS number; give every column one cell", f[nameColumn])
	}
	f[asnColumn] = "0"
	_, _, err := parseNetwork(f)
	return err
}

func lacksAS(f fields) error {
	return fmt.Errorf("%.80s has no AS number after it", cmp.Or(f[prefixColumn], f[addressColumn]))
}

var (
	prefixLength   = regexp.MustCompile(`^/?\d{1,3}$`)
	origins        = regexp.MustCompile(`^(?i:ASN?)? ?\{?(\d+)(?:\.(\d+))?([_, ][\d._, ]+)?\}?$`)
	thousandsComma = regexp.MustCompile(`^(?i:ASN?)? ?\d{1,3}(,\d{2,3})*,\d{3}(\.0+)?$`)
	noAS           = regexp.MustCompile(`^(|-|NA)$`)
	whole          = regexp.MustCompile(`^\d+$`)
	country        = regexp.MustCompile(`^([A-Z]{2}|None|Unknown)$`)
)

// networkFields reads a line that has no header. If it may mean something else, so much is said beside the best reading.
func networkFields(r row) (f fields, doubt error) {
	f[prefixColumn] = r.cells[0]
	rest := r.cells[1:]
	if len(rest) > 1 && rest[0] == "-" && (addressLike.MatchString(rest[1]) || origins.MatchString(rest[1])) {
		rest = rest[1:]
	}
	if !strings.Contains(f[prefixColumn], "/") && len(rest) > 0 {
		_, masked := maskBits(rest[0])
		switch more := len(rest) > 1; {
		case masked, more && prefixLength.MatchString(rest[0]) && (origins.MatchString(rest[1]) || noAS.MatchString(rest[1]) && startsBlock(r.cells[0], rest[0])):
			f[lengthColumn], rest = rest[0], rest[1:]
		case addressLike.MatchString(rest[0]), whole.MatchString(f[prefixColumn]):
			f[endColumn], rest = rest[0], rest[1:]
		}
	}
	// Some tables of ranges give the prefix too.
	if f[endColumn] != "" && len(rest) > 1 && strings.Contains(rest[0], "/") {
		rest = rest[1:]
	}
	if len(rest) > 1 && strings.EqualFold(rest[0], "AS") {
		rest = rest[1:]
	}
	if len(rest) > 0 {
		f[asnColumn], rest = rest[0], rest[1:]
	}
	doubt = doubtAS(r, f, rest)
	// Tables of ranges with five columns have a country before the name.
	if f[endColumn] != "" && len(rest) > 1 && country.MatchString(rest[0]) && (strings.Count(strings.TrimSpace(r.text), "\t") == 4 || r.separator != ' ') {
		rest = rest[1:]
	}
	f[nameColumn] = r.join(rest)
	return f, doubt
}

// startsBlock reports whether an address is the first of a prefix of the given length.
func startsBlock(addr, length string) bool {
	prefix, err := parseSized(addr, length)
	return err == nil && prefix == prefix.Masked()
}

// doubtAS says why the cell that stands in the AS number's place may not be that. The cells after it are given.
func doubtAS(r row, f fields, after []string) error {
	asn := f[asnColumn]
	if asn == "" && !strings.ContainsAny(r.text, ",;|\t") {
		return lacksAS(f)
	}
	if addr, err := parseAddr(f[prefixColumn]); err == nil && f[lengthColumn]+f[endColumn] == "" {
		if _, err := parsePrefix(addr.String() + "/" + asn); err == nil {
			return fmt.Errorf("%s may be the length of %s, with no AS number after it; write AS%[1]s if it is that number", asn, addr)
		}
	}
	if prefixLength.MatchString(asn) && strings.Contains(r.text, "\t\t"+asn+" ") {
		return fmt.Errorf("%s may start a name, after an empty cell; write AS%[1]s if it is the AS number", asn)
	}
	if (r.separator == ' ' || r.separator == ',') && len(after) > 0 && !strings.Contains(r.text, asn+"\t") {
		if spaced := asn + " " + after[0]; groupedByBlanks.MatchString(spaced) {
			return fmt.Errorf("%q may be one number; write the AS number with nothing between its digits, or as AS%s", spaced, asn)
		}
	}
	return nil
}

// doubtComma refuses an AS number such as 64,500. Only in CAIDA's layout, three bare cells between tabs, is that two origins.
func doubtComma(r row, f fields) error {
	if !thousandsComma.MatchString(f[asnColumn]) ||
		whole.MatchString(f[lengthColumn]) && strings.TrimSpace(r.text) == f[prefixColumn]+"\t"+f[lengthColumn]+"\t"+f[asnColumn] {
		return nil
	}
	return holdsComma(f[asnColumn])
}

func holdsComma(asn string) error {
	return fmt.Errorf("AS number %.80q holds a comma; write one number, and use one separator on a line", asn)
}

// parseNetwork returns no prefixes for a range that is said not to be routed.
func parseNetwork(f fields) ([]netip.Prefix, uint32, error) {
	text, end := cmp.Or(f[prefixColumn], f[addressColumn]), f[endColumn]
	if start, last, joined := strings.Cut(text, "-"); joined && addressLike.MatchString(start) {
		text, end = strings.TrimSpace(start), strings.TrimSpace(last)
	}
	if end != "" && whole.MatchString(text) {
		text, end = integerRange(text, end)
	}
	prefix, err := parseSized(text, f[lengthColumn])
	switch asn := f[asnColumn]; {
	case err != nil:
		return nil, 0, err
	case f[lengthColumn] == "" && strings.Contains(asn, ",") && !strings.HasPrefix(asn, "{"):
		return nil, 0, holdsComma(asn)
	}
	asn, err := parseASN(f[asnColumn])
	if err != nil || end == "" || !prefix.IsSingleIP() || strings.Contains(text, "/") && whole.MatchString(end) {
		return []netip.Prefix{prefix.Masked()}, asn, err
	}
	last, err := parseAddr(end)
	span := netipx.IPRangeFrom(prefix.Addr(), last)
	switch {
	case err != nil:
		return nil, 0, err
	case !span.IsValid():
		return nil, 0, fmt.Errorf("%s to %s is no range; put the lower address first", prefix.Addr(), last)
	case asn == 0:
		return nil, 0, nil
	}
	return span.Prefixes(), asn, nil
}

// parseSized reads a prefix whose length or netmask may have a column of its own.
func parseSized(text, length string) (netip.Prefix, error) {
	if ones, masked := maskBits(length); masked {
		length = strconv.Itoa(ones)
	}
	if length != "" && !strings.Contains(text, "/") {
		text += "/" + strings.TrimPrefix(length, "/")
	}
	return parsePrefix(text)
}

// parseASN refuses the dotted form, which cannot be told from a number that a
// spreadsheet has given decimals or a thousands separator.
func parseASN(text string) (uint32, error) {
	if parts := origins.FindStringSubmatch(text); parts != nil && parts[2] == "" && !groupedByBlanks.MatchString(text) {
		if asn, err := strconv.ParseUint(parts[1], 10, 32); err == nil {
			return uint32(asn), nil
		}
	}
	return 0, fmt.Errorf("%.80q is not an AS number; write it like 64500 or AS64500", text)
}
