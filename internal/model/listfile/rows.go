// Package listfile reads the lists that operators keep: targets, networks,
// aliases and addresses not to probe. One reader takes them as people and
// spreadsheets save them.
package listfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	maxLineBytes = 64 << 10
	maxRows      = 4_000_000
	// Up to this many lines of titles and headers may come before the first entry.
	maxHeaderLines = 5
	// Of the lines before the first entry, so many are searched for a header that was passed over.
	maxLinesAbove = 20
)

// Load opens path and reads it with one of this package's readers. An empty
// path gives an empty list.
func Load[T any](path string, read func(string, io.Reader) ([]T, error)) ([]T, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return read(path, file)
}

// row is one line that holds an entry.
type row struct {
	line  int
	cells []string
	// separator is the character between cells, or a space for any white space.
	separator rune
	text      string
}

// compact drops the empty cells before the first value.
func (r row) compact() row {
	for r.cells[0] == "" {
		r.cells = r.cells[1:]
	}
	return r
}

// join puts back together the cells of a name that held the separator.
func (r row) join(cells []string) string {
	if r.separator == ' ' || r.separator == '\t' {
		return strings.Join(cells, " ")
	}
	return strings.Join(cells, string(r.separator)+" ")
}

// list says how one kind of list is read.
type list struct {
	// decimalPoints reads 1.500 as 1.5, whatever the other numbers show.
	decimalPoints bool
	// noSites passes over a site column.
	noSites bool
	// columns are those that a header may name, in any order. value is the one that holds numbers.
	columns                []column
	value                  column
	valueName, valueHeader string
	// byPosition reads an entry that has no header, and byName one that has.
	byPosition func(row) error
	byName     func(row, fields) error
	// quick, if set, is first offered each line after the first entry of a list with no header. It reports whether it took it.
	quick func(text string) bool
	// noteHeader, if set, is shown the first entry and the line before it, which may be a comment. It may refuse that line.
	noteHeader func(header, first row, comment bool) error
	// doubt, if set, may refuse the way that the first entry is about to be read. It returns the line at fault.
	doubt func(table layout, above []row, first row) (int, error)
	// named lists have names, which may hold a # or a quote.
	named bool
	// omitsNothing marks a list that does harm if it is read as less than was meant.
	omitsNothing bool
	// stored lists were taken by a cluster already, perhaps under a release that refused less.
	stored bool
	change *Change
}

// refuse returns its argument, except for a stored list. Nothing refuses that, and the best reading of it stands.
func (l *list) refuse(err error) error {
	if l.stored {
		return nil
	}
	return err
}

// reading is the progress through one file.
type reading struct {
	*list
	headings []row
	// heading is the last line before the first entry, at headingLine.
	heading string
	// above holds the last lines before the first entry, comments too.
	above             []row
	headingLine, rows int
	table             layout
	// noExtent has the unknown columns that an entry has shown to hold no lengths.
	noExtent map[int]bool
}

// read calls byPosition or byName for each entry.
func (l *list) read(name string, r io.Reader) error {
	text, err := Text(r)
	if err != nil {
		return l.refuse(fmt.Errorf("%s: %w", name, err))
	}
	scanner := bufio.NewScanner(text)
	scanner.Buffer(nil, maxLineBytes)
	scanner.Split(scanLines)
	file, line := reading{list: l, noExtent: map[int]bool{}}, 0
	for scanner.Scan() {
		line++
		if at, err := file.take(scanner.Text(), line); l.refuse(err) != nil {
			return fmt.Errorf("%s:%d: %w", name, at, err)
		}
	}
	switch headings := file.headings; {
	case errors.Is(scanner.Err(), bufio.ErrTooLong):
		err = fmt.Errorf("%s:%d: the line is over %d bytes long", name, line+1, maxLineBytes)
	case scanner.Err() != nil:
		err = fmt.Errorf("%s:%d: %w", name, line+1, scanner.Err())
	case file.rows == 0 && len(headings) > 0 && !slices.ContainsFunc(headings, isHeader):
		err = fmt.Errorf("%s:%d: %w", name, headings[0].line, notAddress(headings[0].compact().cells[0]))
	}
	return l.refuse(err)
}

// take reads one line. With an error it returns the line at fault.
func (f *reading) take(text string, line int) (int, error) {
	if f.offersQuick() && f.quick(text) {
		f.rows++
		return 0, nil
	}
	entry, err := f.split(text, f.table.header.separator, f.table)
	entry.line = line
	if f.rows == 0 && !addressLike.MatchString(text) {
		f.above = append(f.above[max(0, len(f.above)-maxLinesAbove):], entry)
	}
	switch {
	case isRemark(text):
		return 0, nil
	case f.refuse(err) != nil:
		return line, err
	case !f.stored && (f.mayBeNumbered(text) || f.omitsNothing && losesItsAddress(entry)):
		return line, errNumbered
	case f.omitsNothing && f.mayBeNumbered(text):
		return line, f.byPosition(row{cells: []string{unnumbered(text)}})
	case strings.Contains(text, "#") && failedCell.MatchString(text) && !f.stored:
		return line, notValue(failedCell.FindStringSubmatch(text)[1])
	case f.startsNarrow(text) && !f.stored:
		return line, errNarrow
	case len(entry.cells) == 0:
		if text = strings.TrimFunc(text, isBlank); f.rows == 0 && f.headings == nil && strings.HasPrefix(text, "#") && !addressLike.MatchString(text) {
			f.heading, f.headingLine = text, line
		}
		return 0, nil
	case f.rows == 0 && ruled.MatchString(text):
		return 0, nil
	case f.rows == 0 && f.takesHeading(entry):
		f.headings, f.heading, f.headingLine = append(f.headings, entry), text, line
		return 0, nil
	case f.rows == maxRows && !f.stored:
		return line, errTooLong
	}
	if f.rows++; f.rows == 1 {
		if at, err := f.settleLayout(entry); f.refuse(err) != nil {
			return at, err
		}
		if entry, err = f.split(text, f.table.header.separator, f.table); f.refuse(err) != nil || len(entry.cells) == 0 {
			return line, err
		}
		entry.line = line
	}
	if strings.Contains(text, "#") && !strings.Contains(text, `"`) && strings.Contains(entry.join(entry.cells), "#") {
		f.noteChange(line, "the # is now part of a name, and no longer ends the line")
	}
	if err = f.use(entry); err != nil && f.stored {
		// Earlier releases ended a line at any #.
		before, _, _ := strings.Cut(text, "#")
		if entry, _ = f.split(before, f.table.header.separator, f.table); before != text && len(entry.cells) > 0 {
			err = f.use(entry)
		}
	}
	return line, err
}

func (f *reading) offersQuick() bool {
	return f.quick != nil && f.rows > 0 && f.rows < maxRows && f.table.meaning == nil && f.table.header.separator == 0
}

// settleLayout decides how the entries are read, given the first. With an error it returns the line at fault.
func (f *reading) settleLayout(first row) (line int, err error) {
	if f.noteHeader != nil {
		header, _ := f.split(strings.TrimLeft(f.heading, "# "), first.separator, layout{}) // A title need not split.
		if err := f.refuse(f.noteHeader(header, first, f.headings == nil)); err != nil {
			return f.headingLine, err
		}
	}
	if f.table, err = f.layoutOf(f.heading, first.text, f.headingLine); err != nil || f.doubt == nil {
		return f.headingLine, err
	}
	return f.doubt(f.table, f.above, first)
}

// isHeader reports whether a line that stands alone names columns, and is not a message that shares a word with them.
func isHeader(r row) bool {
	word := func(cell string) bool {
		return !namesAColumn(cell, prefixColumn, addressColumn, endColumn, lengthColumn, weightColumn, asnColumn, nameColumn, siteColumn)
	}
	return namesAnAddress(r) && (r.separator != ' ' || strings.Contains(r.text, "\t") && !word(r.cells[0]) || !slices.ContainsFunc(r.cells, word))
}

// takesHeading reports whether a line before the first entry is a title or a header. Only a header may follow what may be one.
func (f *reading) takesHeading(r row) bool {
	// The address may stand after a # that only the header shows to be text.
	if addressLike.MatchString(r.text) && slices.ContainsFunc(f.headings, isHeader) {
		return false
	}
	return isHeading(r) && len(f.headings) < maxHeaderLines && (namesAnAddress(r) || !slices.ContainsFunc(f.headings, endsHeadings))
}

// endsHeadings reports whether only entries can follow the line. A title such as "Our targets" names an address too.
func endsHeadings(r row) bool {
	return namesAnAddress(r) && r.separator != ' ' || namesAnAddress(row{cells: r.cells[:1]})
}

func (f *reading) use(entry row) error {
	if at := slices.IndexFunc(entry.cells, isErrorValue); at >= 0 && !f.stored {
		return notValue(entry.cells[at])
	}
	if f.table.meaning == nil {
		return f.byPosition(entry.compact())
	}
	named, fits := f.table.fieldsOf(entry)
	if fits && named[prefixColumn]+named[addressColumn] != "" {
		if err := f.refuse(f.table.missesExtent(entry, f.noExtent)); err != nil {
			return err
		}
		err := f.byName(entry, named)
		// A comment may describe only some of the lines. c4e8eda read the named cells by their order, and took no comment for a header.
		if err != nil && (f.stored && f.byPosition(entry.inOrder(named)) == nil || (f.stored || f.table.remarked) && f.byPosition(entry.compact()) == nil) {
			return nil
		}
		return err
	}
	if len(entry.compact().cells) > 1 && !f.table.usual() && !f.stored {
		return fmt.Errorf("this line does not fit the header on line %d; give every column a cell, and quote a value that holds the separator", f.table.header.line)
	}
	return f.byPosition(entry.compact())
}

func (r row) inOrder(f fields) row {
	r.cells = slices.DeleteFunc(f[:siteColumn], func(cell string) bool { return cell == "" })
	return r
}

var (
	errTooLong = fmt.Errorf("a list holds at most %d entries", maxRows)
	// ruled matches a line drawn under a header.
	ruled = regexp.MustCompile(`^[\s|+]*[-=]{2}[-=\s|+]*$`)
)

// scanLines is bufio.ScanLines, but a CR on its own also ends a line.
func scanLines(data []byte, atEOF bool) (int, []byte, error) {
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 && end+1 < len(data) && data[end] == '\r' && data[end+1] != '\n' {
		return end + 1, data[:end], nil
	}
	return bufio.ScanLines(data, atEOF)
}
