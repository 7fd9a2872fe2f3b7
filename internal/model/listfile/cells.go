package listfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

func isBlank(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' }

// padding matches the blanks around a cell. A tab that separates is none: it may end an empty cell.
func padding(separator rune) func(rune) bool {
	return func(r rune) bool { return isBlank(r) && (r != '\t' || separator != '\t') }
}

// split cuts a line into cells, without its comment and its empty last cells.
// The separator is the header's, or else whatever follows the first word.
// With an error it returns the cells before the one at fault.
func (l *list) split(line string, usual rune, table layout) (row, error) {
	if usual == ' ' || !strings.ContainsRune(line, usual) {
		usual = separatorOf(strings.TrimFunc(line, isBlank))
	}
	return l.splitAt(line, usual, table)
}

func (l *list) splitAt(text string, separator rune, table layout) (r row, err error) {
	r = row{separator: separator, text: text}
	whole := strings.TrimFunc(text, padding(separator))
	if strings.ContainsRune(whole, 0) {
		return r, errors.New("this is not text: it holds a NUL byte; save the file as UTF-8")
	}
	// Each is told how much of the line is left.
	comment := func(left int) bool {
		if left < len(whole) && table.holdsText(len(r.cells), separator) && !spacedRemark.MatchString(whole[len(whole)-left:]) {
			return false
		}
		if l.omitsNothing && len(r.cells) > 0 {
			hides, doubtful := hidesCells(whole[:len(whole)-left], whole[len(whole)-left:])
			if doubtful {
				err = l.refuse(errCutShort)
			} else if hides {
				return false
			}
		}
		return !l.named && (l.byName == nil || separator == ' ') || !inName(whole[:len(whole)-left], whole[len(whole)-left:])
	}
	line := whole
	for line != "" && (line[0] != '#' || !comment(len(line))) && !strings.HasPrefix(line, "//") {
		quoted, rest, closed := cutQuoted(line)
		// Tab-separated files quote nothing, and a name of several words may have a quote in it.
		if !closed && (!l.named || !strings.Contains(text, "\t") && (separator != ' ' || len(r.cells) <= 2)) {
			err = errors.New("a quote is not closed")
			break
		}
		cell, rest := cutCell(rest, separator, comment)
		if cell = strings.TrimFunc(quoted+cell, isBlank); len(r.cells) == 0 && strings.HasPrefix(cell, "#") {
			break
		}
		r.cells, line = append(r.cells, cell), rest
	}
	if len(r.cells) > 0 && spreadsheetError.MatchString(line) {
		err = notValue(spreadsheetError.FindString(line))
	}
	for len(r.cells) > 0 && r.cells[len(r.cells)-1] == "" {
		r.cells = r.cells[:len(r.cells)-1]
	}
	return r, err
}

var (
	endsInWord   = regexp.MustCompile(`(^|[\s,;|])[^\s,;|:]*\pL\.? ?$`)
	spacedRemark = regexp.MustCompile(`^#+ +[^\d ]`)
	// remark matches the comments of block lists. A row whose first cell is empty starts the same way.
	remark = regexp.MustCompile(`^;+\s*([^\d\s;"][^;]*)?$`)
)

// inName reports whether a # is part of a name, as in "District #12" or "C# Hosting".
func inName(before, rest string) bool {
	digit := len(rest) > 1 && rest[1] >= '0' && rest[1] <= '9'
	const longestWord = 64
	return endsInWord.MatchString(before[max(0, len(before)-longestWord):]) && (digit || !strings.HasSuffix(before, " "))
}

func isRemark(line string) bool {
	line = strings.TrimLeftFunc(line, isBlank)
	return strings.HasPrefix(line, ";") && remark.MatchString(line) && !addressLike.MatchString(line)
}

// errorValue is what a spreadsheet leaves of a formula that failed, in several languages. It would otherwise pass for a comment.
const errorValue = `#(?:N/[ABD]\b|NV\b|Н/Д|[\p{Lu}/0¡¿_]+[!?])`

var (
	spreadsheetError = regexp.MustCompile(`^` + errorValue)
	errorCell        = regexp.MustCompile(`^(` + errorValue + `|Err:5\d\d)$`)
	// failedCell is such an error at the start of a row, where a comment such as "#TODO! ask" is none.
	failedCell = regexp.MustCompile(`^[\s\x{feff}]*"?(` + errorValue + `)"?( *[,;|\t]| +[\d:])`)
)

// isErrorValue finds the errors that quotes or a column of text keep from ending their line.
func isErrorValue(cell string) bool {
	return cell != "" && (cell[0] == '#' || cell[0] == 'E') && errorCell.MatchString(cell)
}

func notValue(text string) error {
	return fmt.Errorf("%s is a spreadsheet's error; put a value there", text)
}

func separatorOf(line string) rune {
	const separators = ",;|"
	end := strings.IndexFunc(line, func(r rune) bool { return isBlank(r) || strings.ContainsRune(separators, r) })
	if end < 0 {
		return ' '
	}
	if next, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(line[end:], isBlank)); strings.ContainsRune(separators, next) {
		return next
	}
	return ' '
}

// cutQuoted takes any quoted text off the start of a line. It takes nothing if the quote is not closed.
func cutQuoted(line string) (text, rest string, closed bool) {
	quote := line[:1]
	if quote != `"` && (quote != "'" || strings.Count(line, quote) < 2) {
		return "", line, true
	}
	for rest = line; strings.HasPrefix(rest, quote); {
		var part string
		if part, rest, closed = strings.Cut(rest[1:], quote); !closed {
			return "", line, false
		}
		// A doubled quote stands for one.
		text += quote + part
	}
	return text[1:], rest, true
}

// cutCell takes what is before the next separator or comment.
func cutCell(line string, separator rune, comment func(left int) bool) (cell, rest string) {
	for i, r := range line {
		switch {
		case r == separator || separator == ' ' && isBlank(r):
			return line[:i], strings.TrimLeftFunc(strings.TrimPrefix(line[i:], string(separator)), padding(separator))
		case r == '#' && comment(len(line)-i):
			return line[:i], ""
		}
	}
	return line, ""
}
