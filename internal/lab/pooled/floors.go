package pooled

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// A floor is measured on throws 1 to leastThrows, and on as many again, up to mostThrows, while it is too low to tell a collapse.
	leastThrows, mostThrows = 10, 30
	// whole names the floor of all cases together.
	whole      = "*"
	floorsFile = "testdata/floors.tsv"
	header     = "throws\tmisses\tblames\tclears\tbroken\tgone\tcase\n"
	row        = "%d\t%d\t%d\t%d\t%d\t%d\t%s\n"
)

// A floor is how a case did when it was measured.
type floor struct {
	throws int
	flaws  flaws
}

type floors map[string]floor

// of takes a case that is not listed as flawless.
func (fs floors) of(name string) floor {
	f, listed := fs[name]
	if !listed {
		return floor{throws: leastThrows}
	}
	return f
}

func parseFloors(text string) (floors, error) {
	fs := floors{}
	for line := range strings.Lines(strings.TrimPrefix(text, header)) {
		var f floor
		var name string
		n := &f.flaws
		_, err := fmt.Sscanf(line, row, &f.throws, &n[missed], &n[blamed], &n[cleared], &n[broke], &n[gone], &name)
		if err != nil {
			return nil, fmt.Errorf("%s: %q: %w", floorsFile, line, err)
		}
		_, again := fs[name]
		if again || f.throws < 1 || slices.Min(n[:]) < 0 || name != whole && slices.Max(n[:]) > f.throws {
			return nil, fmt.Errorf("%s: %q is listed twice, or its counts cannot be", floorsFile, line)
		}
		fs[name] = f
	}
	return fs, nil
}

func (fs floors) String() string {
	var text strings.Builder
	text.WriteString(header)
	for _, name := range slices.Sorted(maps.Keys(fs)) {
		n := fs[name].flaws
		fmt.Fprintf(&text, row, fs[name].throws, n[missed], n[blamed], n[cleared], n[broke], n[gone], name)
	}
	return text.String()
}
