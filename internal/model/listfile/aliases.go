package listfile

import (
	"fmt"
	"io"
	"net/netip"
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
	if err := (&list{byPosition: add, stored: stored}).read(name, r); err != nil {
		return nil, err
	}
	return routers, nil
}
