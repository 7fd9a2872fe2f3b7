package listfile

import (
	"cmp"
	"fmt"
	"io"
	"math/big"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"go4.org/netipx"
)

// Every agent is sent the whole list.
const maxForbidden = 250_000

var errManyForbidden = fmt.Errorf("a do-not-probe list holds at most %d entries; join neighbours into shorter prefixes", maxForbidden)

// Forbidden reads the addresses and prefixes that are never to be probed, one or more on a line.
// A note may follow them. A line that may mean more than is read of it refuses the list.
func Forbidden(name string, r io.Reader) ([]netip.Prefix, error) {
	return readForbidden(name, r, false)
}

// StoredForbidden reads a list that a cluster has taken. It never fails, and takes each line for the most that it may mean.
func StoredForbidden(name string, r io.Reader) ([]netip.Prefix, error) {
	return readForbidden(name, r, true)
}

func readForbidden(name string, r io.Reader, stored bool) ([]netip.Prefix, error) {
	var prefixes []netip.Prefix
	ranges := false
	noteHeader := func(header, first row, comment bool) error {
		ranges = namesRanges(header, first, comment)
		return nil
	}
	add := func(r row) error {
		line := forbiddenLine{prefixes: prefixes}
		if ranges {
			if span := rangeOf(r); span.IsValid() {
				line.prefixes, line.doubt = span.AppendPrefixes(prefixes), fmt.Errorf("the header makes this line a range; write %s", spell(span))
			}
		}
		for _, word := range wordsOf(r.cells) {
			line.take(word)
		}
		if prefixes = line.prefixes; line.doubt == nil && len(prefixes) > maxForbidden {
			return errManyForbidden
		}
		return line.doubt
	}
	if err := (&list{byPosition: add, noteHeader: noteHeader, omitsNothing: true, stored: stored}).read(name, r); err != nil {
		return nil, err
	}
	return prefixes, nil
}

const (
	rangeNoun = `(range|ipv|ip|address|addr|prefix|network|net)*`
	endName   = `^` + rangeNoun + `(end|last|to|stop|count|size)`
)

var (
	startHeader = regexp.MustCompile(`^` + rangeNoun + `(start|first|from|begin)` + rangeNoun + `$`)
	endHeader   = regexp.MustCompile(endName)
	// endWords is for comments, in which "Tom" and "today" name no end.
	endWords = regexp.MustCompile(strings.ReplaceAll(endName+`(ing)?`+rangeNoun, `)*`, `| )*`) + `\b`)
	// sentence matches a comment such as "from last audit".
	sentence   = regexp.MustCompile(`^from (last|end|stop|count|size) \pL`)
	nonLetters = regexp.MustCompile(`\PL+`)
	sizeWord   = regexp.MustCompile(`^(\d+)([kKmM]?)$`)
)

// namesRanges reports whether a table's first two columns are the start of a range, and its end or size.
func namesRanges(header, first row, comment bool) bool {
	spaced := func(text string) string { return nonLetters.ReplaceAllString(strings.ToLower(text), " ") }
	names := func(start, end string) bool {
		return startHeader.MatchString(letters(start)) && endHeader.MatchString(letters(end)) && (!comment || endWords.MatchString(spaced(end)))
	}
	if len(header.cells) < 2 {
		return false
	}
	h := header.compact().cells
	if len(h) < 3 || header.separator != ' ' {
		return len(h) > 1 && names(h[0], h[1])
	}
	if comment && sentence.MatchString(spaced(strings.Join(h, " "))) {
		return false
	}
	// White space also parts the words of a name, as in "start ip  end ip". But "ip first last" may head an address and two dates.
	dated := !startHeader.MatchString(letters(h[0])) && endHeader.MatchString(letters(h[2])) &&
		len(h) <= len(first.cells) && !addressLike.MatchString(first.cells[1])
	return names(h[0], h[1]) || !dated && names(h[0]+h[1], strings.Join(h[2:], " "))
}

// sizeOf reads a number of addresses, such as 1000 or 4k. It is zero for any other word.
func sizeOf(word string) *big.Int {
	size := new(big.Int)
	if m := sizeWord.FindStringSubmatch(word); m != nil {
		if n, err := strconv.ParseUint(m[1], 10, 64); err == nil {
			size.Lsh(size.SetUint64(n), map[string]uint{"k": 10, "m": 20}[strings.ToLower(m[2])])
		}
	}
	return size
}

// rangeOf reads a line of such a table. The range is not valid if it holds no more than the first cell.
func rangeOf(r row) netipx.IPRange {
	words := wordsOf(r.cells)
	if len(words) < 2 {
		return netipx.IPRange{}
	}
	start, err := parsePrefix(words[0])
	if err != nil {
		return netipx.IPRange{}
	}
	from := netipx.RangeOfPrefix(start.Masked())
	span := from
	if end, err := parsePrefix(words[1]); err == nil {
		span = between(start, end)
	} else if size := sizeOf(words[1]); size.Sign() > 0 {
		first := new(big.Int).SetBytes(from.From().AsSlice())
		span = netipx.IPRangeFrom(from.From(), addrOf(first.Add(first, size.Sub(size, big.NewInt(1))), start.Addr().BitLen()/8))
	}
	if span.From() == from.From() && !from.To().Less(span.To()) {
		return netipx.IPRange{}
	}
	return span
}

// between is the range that two prefixes end, in either order.
func between(a, b netip.Prefix) netipx.IPRange {
	from, to := netipx.RangeOfPrefix(a), netipx.RangeOfPrefix(b)
	if to.From().Less(from.From()) {
		from, to = to, from
	}
	return netipx.IPRangeFrom(from.From(), to.To())
}

var (
	dashes = regexp.MustCompile(`[-–—~]+|\.\.+`)
	// through matches what stands between the ends of a range.
	through  = regexp.MustCompile(`^([-–—~>=]+|\.\.+|…|→|(?i:to|through|thru|until|bis))$`)
	dateLike = regexp.MustCompile(`^((19|20)\d\d([-./]\d\d?){0,2}([T_].*)?|([0-2]?\d|3[01])[-./]([0-2]?\d|3[01])[-./](19|20)?\d\d)$`)
	// shortPrefix matches 10/8, 198.19/16 and 203.0.113.*, with the octets that are given and any length.
	shortPrefix = regexp.MustCompile(`^(\d{1,3}(?:\.\d{1,3}){0,3})(?:\.?/([89]|[1-3]\d)|(?:\.[*xX%]+)+(?:/\d+)?|\.)$`)
	dotted      = regexp.MustCompile(`\d\.\d+\.[\d*xX\[]|::|[[:xdigit:]]{4}:[[:xdigit:]:]+(/\d|\*)`)
	// These match the end of a range that is cut short, as in 192.0.2.0-3.255 and 2001:db8::1-ff.
	rangeEnd    = regexp.MustCompile(`^\.?\d[\d.]*$`)
	hexGroup    = regexp.MustCompile(`^[[:xdigit:]]{1,4}(:[[:xdigit:]]{1,4})*$`)
	smallNumber = regexp.MustCompile(`^/?\d{1,3}$`)
)

const punctuation = `()[]<>{}"'`

// wordsOf cuts cells into words, and a range into its ends and a dash.
func wordsOf(cells []string) (words []string) {
	for _, cell := range cells {
		for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return isBlank(r) || strings.ContainsRune(",;|", r) }) {
			if at := dashes.FindStringIndex(word); at != nil && addressLike.MatchString(word[:at[0]]) {
				words = append(words, word[:at[0]], "-")
				word = word[at[1]:]
			}
			if word = strings.Trim(word, punctuation); word != "" {
				words = append(words, word)
			}
		}
	}
	return words
}

// resemblesAddress reports whether a word may stand for addresses. In a note, 24/7 does not.
func resemblesAddress(word string, leading bool) bool {
	if dateLike.MatchString(strings.TrimRight(word, ".:")) {
		return false
	}
	short := shortPrefix.FindStringSubmatch(word)
	if short != nil && (strings.HasSuffix(word, "*") || short[2] != "" && (leading || strings.Contains(short[1], "."))) {
		return true
	}
	return addressLike.MatchString(word) || dotted.MatchString(word)
}

// forbiddenLine is the widest reading of a line so far.
type forbiddenLine struct {
	prefixes []netip.Prefix
	// doubt is the first reason why that reading may not be what was meant.
	doubt error
	// last is the latest prefix, which is bare if it was written with no length.
	last netip.Prefix
	bare bool
	// noted is set by the first word of a note. ranging means that last is followed by a word such as "to", and nothing else.
	noted, ranging, adjacent bool
}

func (l *forbiddenLine) take(word string) {
	prefix, err := parsePrefix(word)
	if span := l.widened(word, prefix); span.IsValid() {
		l.prefixes = span.AppendPrefixes(l.prefixes)
		l.doubt = cmp.Or(l.doubt, fmt.Errorf("%.80q may make %s stand for more; write %s if so, and else put it on a line of its own, or after a #", word, l.last.Addr(), spell(span)))
	}
	ends := l.ranging && rangeEnd.MatchString(word) && !dateLike.MatchString(word) || l.ranging && l.last.Addr().Is6() && hexGroup.MatchString(word)
	l.ranging, l.adjacent = l.adjacent && through.MatchString(word), err == nil || l.adjacent && strings.EqualFold(word, "up")
	switch {
	case err == nil && prefix.Bits() == 0 && prefix.Addr().Is4() && strings.Contains(word, ":"):
		// Lists of IPv6 bogons have ::ffff:0:0/96, and do not mean all of IPv4 by it. No packet goes there.
		l.last, l.bare = netip.PrefixFrom(netip.AddrFrom16(prefix.Addr().As16()), 96), false
	case err == nil:
		l.prefixes, l.last, l.bare = append(l.prefixes, prefix.Masked()), prefix, !strings.Contains(word, "/")
	case !l.last.IsValid() || resemblesAddress(word, !l.noted) || l.bare && smallNumber.MatchString(word) || ends:
		if l.doubt = cmp.Or(l.doubt, err); resemblesAddress(word, true) {
			l.prefixes = appendLoose(l.prefixes, word)
		}
	default:
		l.noted = true
	}
}

// widened returns what the last prefix stands for if the word, which may be a prefix too, belongs to it.
func (l *forbiddenLine) widened(word string, prefix netip.Prefix) netipx.IPRange {
	first := l.last.Addr()
	switch octet, err := strconv.ParseUint(word, 10, 8); {
	case l.ranging && prefix.IsValid():
		return between(l.last, prefix)
	case l.ranging && err == nil && first.Is4():
		end := first.As4()
		end[3] = byte(octet)
		return netipx.IPRangeFrom(first, netip.AddrFrom4(end))
	case !l.bare || prefix.IsValid() && (prefix.Addr() == first.Next() || strings.Contains(word, "/")):
		return netipx.IPRange{}
	}
	return extent(first, word)
}

// appendLoose adds what a word means that is an address or a prefix in some other hand.
func appendLoose(prefixes []netip.Prefix, word string) []netip.Prefix {
	if short := shortPrefix.FindStringSubmatch(word); short != nil {
		octets := strings.Count(short[1], ".") + 1
		word = short[1] + strings.Repeat(".0", 4-octets) + "/" + cmp.Or(short[2], strconv.Itoa(8*octets))
	} else if head, length, _ := strings.Cut(strings.Replace(word, ":*", "", 1), "/"); !strings.Contains(head, "::") && strings.Contains(head, ":") {
		word = head + "::/" + cmp.Or(length, strconv.Itoa(16*(strings.Count(head, ":")+1)))
	}
	if prefix, err := parsePrefix(word); err == nil {
		return append(prefixes, prefix.Masked())
	}
	return prefixes
}
