package listfile

import (
	"regexp"
	"slices"
	"strings"
)

// wideGap parts columns whose names have several words, such as "Seen by".
var wideGap = regexp.MustCompile(`\s{2,}|\t`)

func (f *reading) notePreamble(text string, line int) {
	f.preamble = append(f.preamble[max(0, len(f.preamble)+1-maxPreamble):], row{line: line, text: text})
}

// findMissedHeader looks further for the header of a list of networks, where position would take another number for the AS number.
// Prose shares words with headers, so a line counts only if the first entry has exactly its columns.
func (f *reading) findMissedHeader(first row) {
	placed, _ := networkFields(first.compact())
	at := slices.Index(first.cells, placed[asnColumn])
	if at < 0 || !origins.MatchString(placed[asnColumn]) && !noAS.MatchString(placed[asnColumn]) {
		return
	}
	// Among spaces, a title such as "Routes from AS" has an entry's columns if its name is a number.
	spaced := first.separator == ' '
	for _, line := range slices.Backward(f.preamble) {
		table, named, fits := f.exactLayout(line, first)
		if !fits {
			if spaced && mayBeUnparted(line.text) && f.unparted == nil {
				f.unparted = &line
			}
			continue
		}
		f.unparted = nil
		if at >= len(table.meaning) || table.meaning[at] == asnColumn {
			return
		}
		word := table.header.cells[at]
		prose := letters(word) == "" || namesAColumn(word, addressColumn, asnColumn) || sameAS(placed[asnColumn], named[asnColumn])
		if !spaced || !prose {
			f.table = table
			f.noteChange(line.line, "this line is now the header")
		}
		return
	}
}

// exactLayout reads a line as a header, and the first entry by it, if it names the prefix and the AS number where that has them.
func (l *list) exactLayout(line, first row) (layout, fields, bool) {
	text := strings.TrimFunc(strings.TrimLeft(line.text, "# "), isBlank)
	separator := sharedSeparator(text, first.text)
	words, err := l.splitAt(text, separator, layout{})
	partings := [][]string{words.cells}
	if separator == ' ' {
		partings = [][]string{wideGap.Split(text, -1), words.cells}
	}
	for _, cells := range partings {
		table, doubt := l.namedBy(row{line: line.line, cells: cells, separator: separator, text: text})
		entry, unsplit := l.splitAt(first.text, separator, table)
		if err != nil || doubt != nil || unsplit != nil || slices.ContainsFunc(cells, joiningWord.MatchString) {
			continue
		}
		f, fits := table.fieldsOf(entry)
		whole := len(entry.cells) >= len(cells) || len(entry.cells) == len(cells)-1 && table.meaning[len(cells)-1] == nameColumn
		if _, _, err := parseNetwork(f); fits && whole && err == nil && table.missesExtent(entry) == nil && (f[endColumn] == "" || !strings.Contains(f[prefixColumn], "/")) {
			return table, f, true
		}
	}
	return layout{}, fields{}, false
}

// mayBeUnparted reports whether a title reads like "Prefix Seen by ASN", and not like "Prefixes sorted by AS" or "Prefix and origin AS".
func mayBeUnparted(text string) bool {
	words := strings.Fields(strings.TrimLeft(text, "# "))
	joint := slices.IndexFunc(words, joiningWord.MatchString)
	return joint > 1 && namesAColumn(words[0], prefixColumn) && !strings.HasSuffix(letters(words[0]), "s") &&
		cellsNamed(words[:joint], asnColumn) == nil && cellsNamed(words[joint:], asnColumn) != nil
}

// nameMayBeAS reports whether an entry's name starts with another number than its AS number.
func nameMayBeAS(f fields) bool {
	word, _, _ := strings.Cut(f[nameColumn], " ")
	return origins.MatchString(word) && !sameAS(word, f[asnColumn])
}

func sameAS(a, b string) bool {
	first, err := parseASN(a)
	second, other := parseASN(b)
	return err == nil && other == nil && first == second
}
