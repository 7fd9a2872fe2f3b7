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
	// numbered matches up to a # that has text right after it, or stands in a table after its border or an empty cell.
	numbered = regexp.MustCompile(`^[\s\x{a0}\x{feff}\x{200b}"']*(#[^\s#]|[|,;][|,;\s"']*#)`)
	ticket   = regexp.MustCompile(`^#[\pL_-]*\d[\w-]*:?$`)
)

// unnumbered returns such a row from after its first # to any other.
func unnumbered(text string) string { return strings.SplitN(text, "#", 3)[1] }

// mayBeNumbered reports whether a line that reads as a comment may be such a row.
func (f *reading) mayBeNumbered(text string) bool {
	if !numbered.MatchString(text) || !addressLike.MatchString(text) {
		return false
	}
	names, separator := f.namesAbove(text)
	rest := strings.TrimLeftFunc(text, func(r rune) bool { return r != '#' })
	words := wordsOf([]string{rest})
	at := slices.IndexFunc(words, addressLike.MatchString)
	cell, _, _ := strings.Cut(rest, string(separator))
	switch column := slices.IndexFunc(names, isAddressName); {
	case at <= 0:
		return false
	case f.omitsNothing && (ticket.MatchString(words[0]) && !dateLike.MatchString(words[0][1:]) && at == 1 || holdsAddressCell(rest)):
		return true
	case separator == ' ':
		// A title may look like such a header, so the address must stand right under its name.
		return len(f.headings) > 0 && at == column
	default:
		return column > 0 && !addressLike.MatchString(cell) && !namesAColumn(names[0], weightColumn, asnColumn)
	}
}

func isAddressName(name string) bool { return namesAColumn(name, prefixColumn, addressColumn) }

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

// holdsAddressCell reports whether a line's first address starts a cell, other than the first.
func holdsAddressCell(text string) bool {
	cells := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(",;|\t", r) })
	at := slices.IndexFunc(cells, addressLike.MatchString)
	return at > 0 && addressLike.MatchString(wordsOf(cells[at:])[0])
}
