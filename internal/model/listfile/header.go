package listfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// A line with something like an address or a host name is never a header,
	// so a mistyped first entry is refused and not passed over.
	addressLike = regexp.MustCompile(`\d\.\d+\.\d+[./]\d|::|(:[0-9a-fA-F]+){3}`)
	hostLike    = regexp.MustCompile(`^[\w*-]+(\.[\w-]+)+$`)
	entryLike   = regexp.MustCompile(`^(?i:ASN?)?\d+($|[^\pL\d])|^[[:xdigit:]]{4}:[[:xdigit:]*]`)
	// A line with one of these is a sentence, such as "Prefixes by traffic".
	joiningWord = regexp.MustCompile(`^(?i:a|an|the|and|or|by|with|of|per|for|in|on|then|each|our|its|their|is|are)$`)
)

func isHeading(r row) bool {
	words := wordsOf(r.cells)
	if len(words) == 0 || slices.ContainsFunc(words, func(word string) bool { return resemblesAddress(word, true) }) {
		return len(words) == 0
	}
	first := words[0]
	return !hostLike.MatchString(r.compact().cells[0]) && !entryLike.MatchString(first) || dateLike.MatchString(first)
}

// column is the meaning of a cell. They come in this order where there is no header.
type column int

const (
	prefixColumn column = iota
	addressColumn
	endColumn
	lengthColumn
	weightColumn
	asnColumn
	nameColumn
	siteColumn
	columns
	unknownColumn = columns
)

// columnNames match a header's cell once it is cut down to lower-case letters.
// Each column has its plain names first, then those that count only if no cell has a plain one.
var columnNames = [columns][]*regexp.Regexp{
	prefixColumn: patterns(`(ip|ipv|bgp|announced|destination|dst|target)?(prefix|subnet|cidr)(es|s)?`,
		`(ip|ipv|destination|dst)?(network|net|netblock|block|route|range|inetnum)s?`),
	addressColumn: patterns(`ip|(ip)?addr(ess)?(es)?|targets?|alias(es)?|`+boundNamed(`start|first|from|begin|low|min`),
		`hosts?|dst|dest|destination|(target|probe|host|network)(ip|addr|address)`),
	endColumn: patterns(boundNamed(`end|last|to|stop|high|max`)),
	lengthColumn: patterns(`(prefix|mask)?len(gth)?|bits|(net|subnet)?mask`,
		`(dst|dest|destination|target|ip|ipv|net|network|subnet|prefix|pfx|cidr|route|p)+(mask|len|length|bits)+`),
	weightColumn: patterns(`weight|share|traffic`, `.*(weight|share|traffic).*`),
	asnColumn:    patterns(`(origin|bgp)?(asn?|autonomoussystem)(number|num|no|nr|id)?|autnum`, `origins?`),
	nameColumn: patterns(`(asn?|autonomoussystem)(name|org.*|desc.*)|name|org.*|owner|provider|holder|isp|carrier`,
		`.*name|desc.*`),
	siteColumn: patterns(`site`, `sitename`, `siteid`),
}

// boundNamed matches the names that converters give to one end of a range, such as network_last_ip or startIpNum.
func boundNamed(words string) string {
	return `(range|ipv?|addr(ess)?|net(work)?|block)*(` + words + `)(range|ipv?|addr(ess)?|num(ber)?|int(eger)?)*`
}

func patterns(texts ...string) (list []*regexp.Regexp) {
	for _, text := range texts {
		list = append(list, regexp.MustCompile(`^(`+text+`)$`))
	}
	return list
}

func letters(cell string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, cell)
}

// cellsNamed returns the places in a header that may be the column.
func cellsNamed(header []string, c column) (at []int) {
	for _, name := range columnNames[c] {
		for i, cell := range header {
			if name.MatchString(letters(cell)) {
				at = append(at, i)
			}
		}
		if at != nil {
			break
		}
	}
	return at
}

func namesAColumn(cell string, among ...column) bool {
	return slices.ContainsFunc(among, func(c column) bool { return cellsNamed([]string{cell}, c) != nil })
}

func namesAnAddress(header row) bool {
	return cellsNamed(header.cells, prefixColumn) != nil || cellsNamed(header.cells, addressColumn) != nil
}

// fields are an entry's values, by their meaning.
type fields [columns]string

// layout gives the meaning of each of a table's columns. The zero layout takes cells as they come.
type layout struct {
	header  row
	meaning []column
	// remarked means that the header is a comment, and gives the usual order.
	remarked bool
}

// layoutOf reads the line before the first entry, which may be a header or a mere title.
// If it is a header that leaves the columns in doubt, so much is said beside the best reading.
func (l *list) layoutOf(heading, entry string, line int) (table layout, doubt error) {
	separator := sharedSeparator(heading, entry)
	header, err := l.splitAt(strings.TrimLeft(heading, "# "), separator, layout{})
	if err != nil || len(header.cells) < 2 || l.columns == nil {
		return layout{}, nil //nolint:nilerr // A title need not split.
	}
	if separator == ' ' && slices.ContainsFunc(header.cells, joiningWord.MatchString) {
		return layout{}, nil
	}
	header.line = line
	table = layout{header: header, meaning: slices.Repeat([]column{unknownColumn}, len(header.cells))}
	for _, c := range l.columns {
		at := cellsNamed(header.cells, c)
		if len(at) > 0 && table.meaning[at[0]] == unknownColumn {
			table.meaning[at[0]] = c
		}
		if len(at) > 1 && c == l.value {
			doubt = fmt.Errorf("the header has both %.40q and %.40q; rename the one that is not %s", header.cells[at[0]], header.cells[at[1]], l.valueName)
		}
	}
	first, err := l.splitAt(entry, separator, table)
	if err != nil {
		return layout{}, nil //nolint:nilerr // The entry's own error is given when it is read.
	}
	table.findMask(first)
	misplaced := table.findAddress(first) && namesAnAddress(header)
	comment := strings.HasPrefix(heading, "#")
	table.remarked, doubt = comment && table.usual(), cmp.Or(doubt, table.missesExtent(first, map[int]bool{}))
	if table.has(l.value) && (table.has(prefixColumn) || table.has(addressColumn)) && (!comment || l.describes(table, first)) {
		return table, doubt
	}
	if comment || misplaced && separator == ' ' || len(header.cells) != len(first.cells) && (separator == ' ' || !namesAnAddress(header)) {
		return layout{}, nil
	}
	if table, err = l.withoutValue(table, first); err != nil {
		// Earlier releases ended a line at any #, and took the header for what stood before it.
		if before, _, cut := strings.Cut(entry, "#"); cut && l.stored {
			return l.layoutOf(heading, before, line)
		}
		return table, err
	}
	return table, doubt
}

// describes reports whether a comment is the header of the first entry, and does not just share its words.
func (l *list) describes(t layout, first row) bool {
	value, filled := l.value, len(slices.DeleteFunc(slices.Clone(first.cells), func(cell string) bool { return cell == "" }))
	// An address after a target is the one to probe, whatever a comment calls it. A longer line is read only by a header.
	if value == weightColumn && (filled <= 3 || !l.stored) && len(first.cells) > 1 && t.meaning[0] <= addressColumn && t.meaning[1] == unknownColumn && addressLike.MatchString(first.cells[1]) {
		l.noteChange(t.header.line, "the address after each target is now the one to probe")
		return false
	}
	f, fits := t.fieldsOf(first)
	return fits && (f[value] == "" || numberLike.MatchString(f[value]) || origins.MatchString(f[value]))
}

// findMask takes a column such as "Subnet" for the length, if it holds a mask or a length and another cell holds the address.
func (t layout) findMask(first row) {
	at := slices.Index(t.meaning, prefixColumn)
	if at < 0 || at >= len(first.cells) || t.has(lengthColumn) {
		return
	}
	bare := func(cell string) bool {
		_, err := parseAddr(cell)
		return err == nil && cell != first.cells[at]
	}
	if (isMask(first.cells[at]) || prefixLength.MatchString(first.cells[at])) && slices.ContainsFunc(first.cells, bare) {
		t.meaning[at] = lengthColumn
	}
}

// findAddress takes the one unnamed cell that holds an address, if the header names none that does, and reports whether it did.
func (t layout) findAddress(first row) bool {
	var found []int
	for i, cell := range first.cells[:min(len(first.cells), len(t.meaning))] {
		switch holds := addressLike.MatchString(cell); {
		case t.meaning[i] > addressColumn:
			if holds && t.meaning[i] == unknownColumn {
				found = append(found, i)
			}
		case holds:
			return false
		}
	}
	if len(found) == 1 {
		for i := range t.meaning {
			if t.meaning[i] <= addressColumn {
				t.meaning[i] = unknownColumn
			}
		}
		t.meaning[found[0]] = prefixColumn
	}
	return len(found) == 1
}

var numberLike = regexp.MustCompile(`^[\d.,' ]+%?$`)

// withoutValue settles a header that lacks the list's column of numbers. Weights may be left out, but not go by an unknown name.
func (l *list) withoutValue(table layout, first row) (layout, error) {
	unnamed := l.value == asnColumn
	for i, cell := range first.cells[:min(len(first.cells), len(table.meaning))] {
		unnamed = unnamed || table.meaning[i] == unknownColumn && numberLike.MatchString(cell)
	}
	switch {
	case !table.has(prefixColumn) && !table.has(addressColumn):
		return layout{}, fmt.Errorf("the header %.80q names no column for the prefix; call one \"prefix\", or put # before a title", table.names())
	case unnamed:
		return layout{}, fmt.Errorf("the header %.80q names no column for %s; call one %q, or put # before a title", table.names(), l.valueName, l.valueHeader)
	}
	return table, nil
}

func (t layout) names() string     { return strings.Join(t.header.cells, ", ") }
func (t layout) has(c column) bool { return slices.Contains(t.meaning, c) }

// sharedSeparator returns the separator that two lines have most of, or a space.
func sharedSeparator(a, b string) rune {
	best, most := ' ', 0
	for _, r := range ";|\t," {
		if n := min(strings.Count(a, string(r)), strings.Count(b, string(r))); n > most {
			best, most = r, n
		}
	}
	// Tabs that line up columns may come several to a cell.
	if best == '\t' && strings.Contains(a, "\t\t") {
		return ' '
	}
	return best
}

// holdsText reports whether a cell is free text with a value still to come, so that a # in it starts no comment.
func (t layout) holdsText(cell int, separator rune) bool {
	return separator != ' ' && separator == t.header.separator && cell < len(t.meaning) && t.meaning[cell] >= nameColumn &&
		slices.ContainsFunc(t.meaning[cell:], func(c column) bool { return c < nameColumn })
}

// usual reports whether reading by position would give what the header says.
func (t layout) usual() bool {
	return slices.IsSorted(t.meaning) && !t.has(unknownColumn) && !t.has(siteColumn)
}

// fieldsOf reads a row by its header, and reports whether the two fit.
func (t layout) fieldsOf(r row) (f fields, fits bool) {
	cells := r.cells
	if r.separator == '\t' && len(cells) > len(t.meaning) {
		cells = slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return cell == "" })
	}
	// Without quotes, only the cell count shows that a name held the separator.
	if at, over := slices.Index(t.meaning, nameColumn), len(cells)-len(t.meaning); at >= 0 && over > 0 {
		cells = slices.Concat(cells[:at], []string{r.join(cells[at : at+over+1])}, cells[at+over+1:])
	}
	onlyNameMissing := len(cells) == len(t.meaning)-1 && t.meaning[len(cells)] == nameColumn
	if r.separator != t.header.separator || len(cells) > len(t.meaning) || len(cells) < len(t.meaning) && r.separator == ' ' && !onlyNameMissing {
		return f, false
	}
	for i, cell := range cells {
		if t.meaning[i] != unknownColumn {
			f[t.meaning[i]] = cell
		}
	}
	return f, true
}
