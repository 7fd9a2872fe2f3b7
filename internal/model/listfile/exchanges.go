package listfile

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
)

// No exchange's LAN is wider than these. A wider prefix is a slip, which would take many routers from their networks.
const widestLAN4, widestLAN6 = 16, 32

// Exchanges reads the prefix of an exchange's LAN, and then its name, on each line, unless a header says otherwise. Each comes as a network with no AS number.
func Exchanges(name string, r io.Reader) ([]Network, error) { return readExchanges(name, r, false) }

// StoredExchanges reads a list that a cluster has taken. It never fails.
func StoredExchanges(name string, r io.Reader) ([]Network, error) {
	return readExchanges(name, r, true)
}

func readExchanges(name string, r io.Reader, stored bool) ([]Network, error) {
	var lans []Network
	lineOf := map[netip.Prefix]int{}
	add := func(r row, f fields) error {
		// With two columns, the other is the name whatever the header calls it.
		if len(r.cells) == 2 && f[nameColumn]+f[lengthColumn] == "" {
			f[nameColumn] = r.cells[1-max(0, slices.IndexFunc(r.cells, addressLike.MatchString))]
		}
		prefix, err := parseSized(cmp.Or(f[prefixColumn], f[addressColumn]), f[lengthColumn])
		prefix = prefix.Masked()
		switch {
		case err != nil:
			return err
		case prefix.IsSingleIP():
			return fmt.Errorf("%s is one address; give the prefix of the whole LAN", prefix.Addr())
		case prefix.Bits() < widestLAN4 || prefix.Addr().Is6() && prefix.Bits() < widestLAN6:
			return fmt.Errorf("%s is too wide for an exchange's LAN", prefix)
		case f[nameColumn] == "":
			return fmt.Errorf(`%s has no name; put it after the prefix, or under a header "name"`, prefix)
		case lineOf[prefix] != 0:
			return fmt.Errorf("%s is also on line %d", prefix, lineOf[prefix])
		}
		lineOf[prefix] = r.line
		lans = append(lans, Network{Prefix: prefix, Name: f[nameColumn] + verdict.ExchangeMark})
		return nil
	}
	l := &list{
		columns: []column{prefixColumn, addressColumn, lengthColumn, nameColumn}, value: nameColumn, valueName: "the exchange's name", valueHeader: "name",
		byName: add, named: true, stored: stored,
		byPosition: func(r row) error { return add(r, fields{prefixColumn: r.cells[0], nameColumn: r.join(r.cells[1:])}) },
	}
	if err := l.read(name, r); err != nil {
		return nil, err
	}
	return lans, nil
}
