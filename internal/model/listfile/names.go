package listfile

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"hopscope/internal/model/names"
)

const maxNameBytes = 255

// Named is an address and its name.
type Named struct {
	Addr netip.Addr
	names.Name
}

var (
	// The plainest names come first.
	routerHeaders    = patterns(`(router|device|node|sys)(name)?`, `host(name)?`, `parent|virtualmachine`, `name`)
	interfaceHeaders = patterns(`(interface|intf|if|port)(name)?`, `name`)
)

// nameColumns are the places that a header gives, or -1. It has width cells, or is zero if there is none.
type nameColumns struct{ address, router, port, width int }

func nameColumnsOf(header row) nameColumns {
	addresses := slices.Concat(cellsNamed(header.cells, addressColumn), cellsNamed(header.cells, prefixColumn))
	if addresses == nil {
		return nameColumns{}
	}
	taken := []int{addresses[0]}
	take := func(names []*regexp.Regexp) int {
		for _, name := range names {
			for i, cell := range header.cells {
				if name.MatchString(letters(cell)) && !slices.Contains(taken, i) {
					taken = append(taken, i)
					return i
				}
			}
		}
		return -1
	}
	if c := (nameColumns{addresses[0], take(routerHeaders), take(interfaceHeaders), len(header.cells)}); c.router >= 0 {
		return c
	}
	return nameColumns{}
}

// arrange returns a row's address, router and interface, in that order.
func (c nameColumns) arrange(r row) (address string, _ names.Name, _ error) {
	cell := func(cells []string, i int) string {
		if i < 0 || i >= len(cells) {
			return ""
		}
		return cells[i]
	}
	if c.width > 0 {
		if r.separator == ' ' && c.port == c.width-1 && len(r.cells) > c.width {
			r.cells = append(r.cells[:c.port:c.port], r.join(r.cells[c.port:]))
		}
		if len(r.cells) > c.width {
			return "", names.Name{}, errors.New("this line has more cells than the header; quote a value that holds the separator")
		}
		return cell(r.cells, c.address), names.Name{Router: cell(r.cells, c.router), Interface: cell(r.cells, c.port)}, nil
	}
	at := max(slices.IndexFunc(r.cells, addressLike.MatchString), 0)
	rest := slices.DeleteFunc(slices.Delete(slices.Clone(r.cells), at, at+1), isMask)
	name := names.Name{Router: cell(rest, 0), Interface: cell(rest, 1)}
	if r.separator == ' ' && len(rest) > 2 {
		name.Interface = r.join(rest[1:])
	}
	return r.cells[at], name, nil
}

// Names reads an address, its router and an optional interface on each line. A header may reorder them, and add columns.
func Names(name string, r io.Reader) ([]Named, error) { return readNames(name, r, &list{}) }

// StoredNames reads a list that a cluster has taken. It never fails.
func StoredNames(name string, r io.Reader) ([]Named, error) {
	return readNames(name, r, &list{stored: true})
}

func readNames(name string, r io.Reader, l *list) ([]Named, error) {
	var all []Named
	known, header := names.Table{}, nameHeader{}
	l.noteHeader = func(heading, first row, comment bool) error {
		header = nameHeaderOf(heading, first)
		if header.cells == nil {
			return doubtNameHeader(heading, first, comment)
		}
		return nil
	}
	l.byPosition = func(r row) error {
		if header.cells == nil && !l.stored && hasMoreThanAName(r) {
			return errors.New(`this line has more than an address, a router and an interface; put a header such as "address,router,interface" above the columns`)
		}
		entry, err := readName(r, &header)
		if old, listed := known[entry.Addr]; err == nil && !listed {
			known[entry.Addr], all = entry.Name, append(all, entry)
		} else if err == nil && old != entry.Name {
			err = fmt.Errorf("%s is already named %q", entry.Addr, old)
		}
		return err
	}
	if err := l.read(name, r); err != nil {
		return nil, err
	}
	return all, nil
}

func readName(r row, header *nameHeader) (Named, error) {
	r, columns, err := header.fit(r)
	if err != nil {
		return Named{}, err
	}
	address, name, err := columns.arrange(r)
	if err != nil {
		return Named{}, err
	}
	// Inventories give an interface's address with the length of its subnet.
	prefix, err := parsePrefix(address)
	if err != nil {
		return Named{}, notAddress(address)
	}
	entry := Named{prefix.Addr(), name}
	switch text := entry.String(); {
	case entry.Router == "":
		return entry, errors.New("the router's name is missing; write a line like 192.0.2.1 core1.ams et-0/0/1")
	case len(text) > maxNameBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, func(c rune) bool { return !unicode.IsGraphic(c) }):
		return entry, fmt.Errorf("a router and its interface are at most %d bytes of printable UTF-8", maxNameBytes)
	}
	return entry, nil
}
