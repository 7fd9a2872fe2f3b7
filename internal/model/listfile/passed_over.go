package listfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// missesExtent refuses a header that passes over the cell which makes an entry more than one address.
// It notes in cleared each column that the entry shows to hold something else. A single host shows nothing.
func (t layout) missesExtent(entry row, cleared map[int]bool) error {
	f, _ := t.fieldsOf(entry)
	for i, cell := range entry.cells[:min(len(entry.cells), len(t.meaning))] {
		if t.meaning[i] != unknownColumn || cleared[i] || f[lengthColumn]+f[endColumn] != "" {
			continue
		}
		prefix, _ := parsePrefix(cmp.Or(f[prefixColumn], f[addressColumn])) // The entry's own error is given when it is read.
		if !prefix.IsValid() || strings.Contains(cmp.Or(f[prefixColumn], f[addressColumn]), "/") {
			break
		}
		addr := prefix.Addr()
		span := extent(addr, cell)
		if isBlock(span, addr) {
			return fmt.Errorf(`the column %.40q may make %s stand for %s; call it "length", "mask" or "end" if so, and else remove it`, t.header.cells[i], addr, spell(span))
		}
		cleared[i] = span.From() != addr && !slices.Contains([]string{"", "1", "0.0.0.0", addr.String()}, cell)
	}
	return nil
}

// A spreadsheet fills a cell with # if its number does not fit. That would pass for a comment.
var (
	errNarrow       = errors.New("### may be a number that did not fit a spreadsheet's column; put the value there, or remove it")
	narrowCell      = regexp.MustCompile(`[,;|\t] *"?#{3,}"? *($|[,;|\t])|^[^#]* #{3,}\s*$`)
	narrowFirstCell = regexp.MustCompile(`^\s*"?#{3,}"?[ ,;|\t]`)
)

// startsNarrow reports whether an entry starts with such a cell, in a table whose first column is not the address.
func (f *reading) startsNarrow(text string) bool {
	if !narrowFirstCell.MatchString(text) || !addressLike.MatchString(text) {
		return false
	}
	header, _ := f.splitAt(strings.TrimLeft(f.heading, "# "), sharedSeparator(f.heading, text), layout{}) // A title need not split.
	column := slices.IndexFunc(header.cells, isAddressName)
	// Comments start so too, so among spaces the address must stand right under its name.
	spaced := header.separator == ' ' && !strings.Contains(text, "\t")
	return isHeader(header) && column > 0 && (!spaced || column == slices.IndexFunc(strings.Fields(text), addressLike.MatchString))
}
