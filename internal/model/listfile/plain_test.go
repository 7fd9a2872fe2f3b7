package listfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

// A space before a line keeps it from the quick reader, and means nothing.
func TestPlainLinesAreReadAsAnyOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	for range 5000 {
		lines := []string{pick("# Ours", "# prefix asn name", "prefix asn name", "name,prefix,asn", "Prefix AS path", "")}
		for range 1 + random.IntN(5) {
			lines = append(lines, pick("192.0.2.0/24", "192.0.2.9/24", "192.0.2.9/32", "198.51.100.0", "0.0.0.0/0", "255.255.0.0/16", "2001:db8::/32", "::ffff:192.0.2.0/120", "10.0.0.0-10.0.0.9")+
				pick(" AS1", " AS1", " AS0", " AS007", " AS64500", " AS4294967296", " 24", " AS+1", " AS1_2")+
				pick("", "", " ", " Example", " Example Transit, Inc.", " AS2", " as2 i", " ASN2", " Asia 2", " A", " NA", " i", " 123", " a  b", " Err:501", " C# Net", " US Net", " A (B)"))
		}
		for _, read := range []func(string, io.Reader) ([]Network, error){Networks, StoredNetworks} {
			quick, quickErr := read("", strings.NewReader(strings.Join(lines, "\n")))
			slow, slowErr := read("", strings.NewReader(strings.Join(lines, "\n ")))
			if !slices.Equal(quick, slow) || (quickErr == nil) != (slowErr == nil) {
				t.Fatalf("%q gives %v, %v, and not %v, %v", lines, quick, quickErr, slow, slowErr)
			}
		}
	}
}

func TestAWrittenNetworkIsReadBack(t *testing.T) {
	for _, name := range []string{"", "Example Transit, Inc.", "C# Hosting", "District #12", `The "Net"`, "AS64500 Net", "360 Net", "Télécom", "a;b|c", "O'Neil's"} {
		want := []Network{{Prefix: netip.MustParsePrefix("192.0.2.0/24"), ASN: 64500, Name: name}, {Prefix: netip.MustParsePrefix("2001:db8::/32"), ASN: 64500, Name: name}}
		got, err := Networks("", bytes.NewReader(AppendNetwork(AppendNetwork(nil, want[0]), want[1])))
		if !slices.Equal(got, want) {
			t.Errorf("%q: %v, %v", name, got, err)
		}
	}
}

func TestAHeaderMayReorderAndAddAnExchangesColumns(t *testing.T) {
	for _, text := range []string{
		"prefix,ix_id,name\n192.0.2.0/24,26,Example IX\n", "name;prefix\nExample IX;192.0.2.0/24\n", "prefix name\n192.0.2.0/24 Example IX\n",
		"prefix,exchange\n192.0.2.0/24,Example IX\n", "# prefix name\n192.0.2.0/24 Example IX\n", "Our exchanges\n192.0.2.0/24 Example IX\n",
	} {
		for _, read := range []func(string, io.Reader) ([]Network, error){Exchanges, StoredExchanges} {
			if got, err := read("", strings.NewReader(text)); err != nil || len(got) != 1 || got[0].Name != "Example IX (exchange)" {
				t.Errorf("%q: %v, %v", text, got, err)
			}
		}
	}
}

func TestAnExchangeIsALANAndAName(t *testing.T) {
	got, err := Exchanges("", strings.NewReader("prefix,name\n192.0.2.9/24,Example Peering Point # Main\n2001:db8::/64,Example Peering Point\n"))
	if err != nil || len(got) != 2 || got[0] != (Network{Prefix: netip.MustParsePrefix("192.0.2.0/24"), Name: "Example Peering Point (exchange)"}) {
		t.Errorf("%v, %v", got, err)
	}
	for _, bad := range []string{"192.0.2.0/24", "192.0.2.1 IX", "192.0.0.0/2 IX", "2001::/16 IX", "192.0.2.0/24 A\n192.0.2.0/24 B", "192.0.2.0/24 A\nB"} {
		if _, err := Exchanges("", strings.NewReader(bad)); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
