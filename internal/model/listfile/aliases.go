package listfile

import (
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
)

// Aliases reads the addresses of one router on each line.
func Aliases(name string, r io.Reader) ([][]netip.Addr, error) { return readAliases(name, r, false) }

// StoredAliases reads a list that a cluster has taken. It never fails.
func StoredAliases(name string, r io.Reader) ([][]netip.Addr, error) {
	return readAliases(name, r, true)
}

func readAliases(name string, r io.Reader, stored bool) ([][]netip.Addr, error) {
	var routers [][]netip.Addr
	lineOf := map[netip.Addr]int{}
	add := func(r row) error {
		var router []netip.Addr
		for _, cell := range slices.DeleteFunc(r.cells, func(cell string) bool { return cell == "" }) {
			addr, err := parseAddr(cell)
			if err != nil {
				return fmt.Errorf("%.80q is not an address; a line lists the addresses of one router, and # starts a comment", cell)
			}
			if line, listed := lineOf[addr]; !listed {
				lineOf[addr] = r.line
				router = append(router, addr)
			} else if line != r.line {
				return fmt.Errorf("%s is also on line %d; put all of a router's addresses on one line", addr, line)
			}
		}
		routers = append(routers, router)
		return nil
	}
	if err := (&list{byPosition: add, noteHeader: doubtAliasHeader, stored: stored}).read(name, r); err != nil {
		return nil, err
	}
	return routers, nil
}

// otherEnd matches the name of a column whose address is not the router's own.
var otherEnd = regexp.MustCompile(`^(bgp)?(peer|neighbou?r|remote|gateway|nexthop)(ipv?|addr|address)*$`)

// doubtAliasHeader refuses a table of links, whose two ends would be taken for one router.
func doubtAliasHeader(header, _ row, comment bool) error {
	at := slices.IndexFunc(header.cells, func(cell string) bool { return otherEnd.MatchString(letters(cell)) })
	if at < 0 || comment && header.separator == ' ' {
		return nil
	}
	return fmt.Errorf("the column %.40q holds another router's address; remove it, or put # before a title", header.cells[at])
}
