package listfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// nameHeader cuts the rows of a list of names. It is zero if the list has no header.
type nameHeader struct {
	row
	// aligned leaves out the empty cells, for rows that tabs only line up.
	columns, aligned nameColumns
}

func nameHeaderOf(heading, first row) nameHeader {
	for _, separator := range []rune{'\t', sharedSeparator(heading.text, first.text), heading.separator} {
		header := heading.cutAt(separator)
		if columns := nameColumnsOf(header); columns.width > 0 && (separator != '\t' || first.separator == ' ') {
			return nameHeader{header, columns, nameColumnsOf(header.filled())}
		}
	}
	return nameHeader{}
}

// doubtNameHeader refuses a line above the entries that heads their columns, but does not say which is the address and which the router.
func doubtNameHeader(heading, first row, comment bool) error {
	header := heading.cutAt(sharedSeparator(heading.text, first.text))
	parted := header.separator != ' '
	prose := slices.ContainsFunc(strings.Fields(header.text), joiningWord.MatchString)
	overColumns := len(header.cells) > 2 && len(header.cells) >= len(first.cells)
	heads := parted && (namesAnAddress(header) || !comment && !prose) || !comment && !prose && overColumns
	if len(header.cells) < 2 || !heads {
		return nil
	}
	return fmt.Errorf(`the header %.80q does not say which columns hold the address and the router; call them "address" and "router", or put # before a title`, strings.Join(header.cells, ", "))
}

// hasMoreThanAName reports whether a row has more columns than can be read with no header. Spaces may part the words of an interface.
func hasMoreThanAName(r row) bool {
	if r.separator == ' ' {
		r = r.cutAt('\t')
	}
	return len(slices.DeleteFunc(r.filled().cells, isMask)) > 3
}

// fit cuts a row as its header is cut, and returns the columns to read it by.
func (h *nameHeader) fit(r row) (row, nameColumns, error) {
	tabs := strings.Count(r.text, "\t")
	switch {
	case h.cells == nil && tabs > 1 && r.separator == ' ':
		if cut := r.cutAt('\t').filled(); len(cut.cells) > 2 && cut.cells[0] == r.cells[0] {
			r = cut
		}
		return r, h.columns, nil
	case h.cells == nil || !strings.ContainsRune(r.text, h.separator) || h.separator == ' ':
		return r, h.aligned, nil
	case h.separator != '\t':
		return r.cutAt(h.separator), h.columns, nil
	}
	r = r.cutAt('\t')
	filled, gapless := r.filled(), h.aligned == h.columns
	named := h.columns.router < len(r.cells) && r.cells[h.columns.router] != ""
	switch missing := h.aligned.width - len(filled.cells); {
	case gapless && len(r.cells) <= h.columns.width, named && tabs == strings.Count(h.text, "\t"):
		return r, h.columns, nil
	case missing == 0, missing == 1 && h.aligned.width == 3 && h.aligned.port == 2:
		return filled, h.aligned, nil
	}
	return r, h.columns, errors.New("this line does not fit the header; put one tab between every two columns, in the header too")
}

// cutAt splits a row again, at another separator.
func (r row) cutAt(separator rune) row {
	cut, _ := new(list).splitAt(r.text, separator, layout{}) // The first split has given any error.
	return cut
}

// filled drops the empty cells.
func (r row) filled() row {
	r.cells = slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" })
	return r
}
