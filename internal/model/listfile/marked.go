package listfile

import (
	"errors"
	"regexp"
	"slices"
	"strings"
)

// A row whose first cell is a ticket, such as #101 or #INC4411, looks like a comment.

var (
	errNumbered = errors.New(`this line may be an entry or a comment; remove the # from its first cell, or start the line with "# "`)
	// numbered matches up to a # that has text right after it, or stands in a table after its border or an empty cell, or in a quoted cell.
	numbered = regexp.MustCompile(`^[\s\x{a0}\x{feff}\x{200b}"'(\[]*(#[^\s#]|[|,;][|,;\s"']*#|"#[^"]*" *[|,;\t])`)
	ticket   = regexp.MustCompile(`^#([\pL_/-]*|(?:\p{Lu}{2,3}|(?i:inc|chg|ticket|case|ref)) )\d[\w-]*([./]\d+)?[.:)\]"']*[\s\x{a0},;|]`)
	// joined matches a ticket with only a mark before the next number. No IPv6 address has a letter after f, or a dot in its second group.
	joined = regexp.MustCompile(`(#[\pL_-]*[g-zG-Z][\pL_-]*\d+)[-–—:=>]+(\d)|(#\d+)[-–—:=>]+(\d+\.)`)
	// runsIntoAddress matches a word and a number with only a mark before an IPv4 address.
	runsIntoAddress = regexp.MustCompile(`^#\pL+ \d+[-–—:=>]+\d+\.\d+\.\d+\.\d`)
	// parted matches what is no sentence running into the address after it: it has no words, or ends in a mark.
	parted = regexp.MustCompile(`^\PL*$|[-–—:=>→]$`)
	// term matches the words of a network's comments that have a ticket's shape.
	term = regexp.MustCompile(`^#(?i:rfc|bcp|ipv|v|asn?|vlan|vrf)([-_]?\d| \d+ )`)
	// clause matches several words and their punctuation.
	clause = regexp.MustCompile(`^[^,;|\t]+ [^,;|\t]+[,;] `)
)

// unnumbered returns such a row from after its first # to any other.
func unnumbered(text string) string { return strings.SplitN(unjoined(text), "#", 3)[1] }

func unjoined(text string) string { return joined.ReplaceAllString(text, "$1$3 $2$4") }

// mayBeNumbered reports whether a line that reads as a comment may be such a row.
func (f *reading) mayBeNumbered(text string) bool {
	// Doubt only refuses a new list.
	if f.omitsNothing && !f.stored && runsIntoAddress.MatchString(text) && !term.MatchString(text) {
		return true
	}
	if !numbered.MatchString(text) || !addressLike.MatchString(text) {
		return false
	}
	names, separator := f.namesAbove(text)
	rest := strings.TrimLeftFunc(unjoined(text), func(r rune) bool { return r != '#' })
	words := wordsOf([]string{rest})
	at := slices.IndexFunc(words, addressLike.MatchString)
	cell, _, _ := strings.Cut(rest, string(separator))
	switch column := slices.IndexFunc(names, isAddressName); {
	case at <= 0:
		return false
	case f.omitsNothing && f.looksLikeARow(rest, words[:at]):
		return true
	case separator == ' ':
		// A title may look like such a header, so the address must stand right under its name.
		return len(f.headings) > 0 && at == column
	default:
		return column > 0 && !addressLike.MatchString(cell) && !namesAColumn(names[0], weightColumn, asnColumn)
	}
}

func isAddressName(name string) bool { return namesAColumn(name, prefixColumn, addressColumn) }

// losesItsAddress reports whether a # cuts a line that is no header off from all its addresses, as in "INC#4411,192.0.2.0/24".
// What is left would pass for a title.
func losesItsAddress(r row) bool {
	_, rest, cut := strings.Cut(r.text, "#")
	if !cut || len(r.cells) == 0 || !addressLike.MatchString(rest) || slices.ContainsFunc(r.cells, addressLike.MatchString) {
		return false
	}
	return !slices.ContainsFunc(r.cells, isAddressName) || !spacedRemark.MatchString("#"+rest)
}

// namesAbove splits a row's header. If that starts with a column called #, it has passed for a comment too.
func (f *reading) namesAbove(text string) (names []string, separator rune) {
	for _, header := range slices.Backward(slices.Concat(f.above, f.headings)) {
		separator = sharedSeparator(header.text, text)
		names = strings.FieldsFunc(header.text, func(r rune) bool { return r == separator || separator == ' ' && isBlank(r) })
		if slices.ContainsFunc(names, isAddressName) {
			break
		}
	}
	return names, separator
}

// looksLikeARow tells a row from prose with no help from a header, given the words before its first address.
func (f *reading) looksLikeARow(text string, lead []string) bool {
	if term.MatchString(text) {
		return false
	}
	// Doubt only refuses a new list, so there any number may be a ticket. In a stored one it would stop probes.
	if !f.stored && slices.ContainsFunc(lead, mayBeTicket) {
		return true
	}
	words := addressCell(text)
	if ticket.MatchString(text) && !isDate(lead[0]) {
		return !f.stored || parted.MatchString(strings.Join(lead[1:], " ")) || words != nil && addressLike.MatchString(words[0])
	}
	prose := func(word string) bool { return !addressLike.MatchString(word) && !through.MatchString(word) }
	return words != nil && !slices.ContainsFunc(words, prose) && !clause.MatchString(text)
}

// mayBeTicket takes a bare year for one too.
func mayBeTicket(word string) bool {
	return strings.ContainsAny(word, "0123456789") && (!isDate(word) || whole.MatchString(strings.Trim(word, "#.:")))
}

func isDate(word string) bool { return dateLike.MatchString(strings.Trim(word, "#.:")) }

// addressCell returns the words of the cell that holds a line's first address, unless that is the first cell.
func addressCell(text string) []string {
	cells := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(",;|\t", r) })
	if at := slices.IndexFunc(cells, addressLike.MatchString); at > 0 {
		return wordsOf(cells[at : at+1])
	}
	return nil
}

var (
	errCutShort = errors.New(`the # may start a comment or stand in a cell before more of the entry; remove it, or put a space and a word after it`)
	// border matches a separator, and the space that the table puts after it.
	border = regexp.MustCompile(`([,;|\t])( ?)`)
)

// hidesCells reports whether the # that starts rest stands in a table's cell, before others that say what the row forbids.
// That is doubtful if the text may as well be a sentence or a disabled entry, or if only spaces align the table.
func hidesCells(before, rest string) (hides, doubtful bool) {
	borders := border.FindAllStringSubmatch(before, -1)
	if borders == nil {
		return hidesCellsAfter("  ", "", before, rest)
	}
	// The last may be a comma inside the cell.
	for _, b := range [][]string{borders[len(borders)-1], borders[0]} {
		if hides, doubtful = hidesCellsAfter(b[1], b[2], before, rest); hides || doubtful {
			break
		}
	}
	return hides, doubtful
}

func hidesCellsAfter(separator, space, before, rest string) (hides, doubtful bool) {
	own, later, _ := strings.Cut(rest, separator)
	if spacedRemark.MatchString(own) && !inName(before, rest) {
		return false, false
	}
	widens := func(word string) bool { return resemblesAddress(word, false) || smallNumber.MatchString(word) }
	sentence := space == "" && strings.HasPrefix(later, " ") && strings.Contains(own[min(2, len(own)):], " ")
	if separator != "  " && !sentence && !addressLike.MatchString(own) {
		return slices.ContainsFunc(wordsOf([]string{later}), widens), false
	}
	return false, slices.ContainsFunc(strings.Split(later, separator), func(cell string) bool {
		words := wordsOf([]string{cell})
		return len(words) == 1 && widens(words[0])
	})
}
