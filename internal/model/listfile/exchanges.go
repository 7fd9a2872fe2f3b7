package listfile

import (
	"fmt"
	"io"
	"net/netip"

	"hopscope/internal/model/verdict"
)

// No exchange's LAN is wider than these. A wider prefix is a slip, which would take many routers from their networks.
const widestLAN4, widestLAN6 = 16, 32

// Exchanges reads the prefix of an exchange's LAN, and then its name, on each line. Each comes as a network with no AS number.
func Exchanges(name string, r io.Reader) ([]Network, error) { return readExchanges(name, r, false) }

// StoredExchanges reads a list that a cluster has taken. It never fails.
func StoredExchanges(name string, r io.Reader) ([]Network, error) {
	return readExchanges(name, r, true)
}

func readExchanges(name string, r io.Reader, stored bool) ([]Network, error) {
	var lans []Network
	lineOf := map[netip.Prefix]int{}
	add := func(r row) error {
		prefix, err := parsePrefix(r.cells[0])
		prefix = prefix.Masked()
		switch {
		case err != nil:
			return err
		case prefix.IsSingleIP():
			return fmt.Errorf("%s is one address; give the prefix of the whole LAN", prefix.Addr())
		case prefix.Bits() < widestLAN4 || prefix.Addr().Is6() && prefix.Bits() < widestLAN6:
			return fmt.Errorf("%s is too wide for an exchange's LAN", prefix)
		case len(r.cells) == 1:
			return fmt.Errorf("%s has no name after it", prefix)
		case lineOf[prefix] != 0:
			return fmt.Errorf("%s is also on line %d", prefix, lineOf[prefix])
		}
		lineOf[prefix] = r.line
		lans = append(lans, Network{Prefix: prefix, Name: r.join(r.cells[1:]) + verdict.ExchangeMark})
		return nil
	}
	if err := (&list{byPosition: add, named: true, stored: stored}).read(name, r); err != nil {
		return nil, err
	}
	return lans, nil
}
