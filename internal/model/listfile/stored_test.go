package listfile

import (
	"errors"
	"strings"
	"testing"
)

// c4e8eda or 14f837d took each of these.
func TestStoredListsKeepTheirEntries(t *testing.T) {
	for _, c := range []struct {
		read       func(string) string
		text, want string
	}{
		{reader(StoredTargets), "# prefix weight\n10.0.0.0/24 2.5\n10.0.1.0/24 10.0.1.9", "[{10.0.0.0/24 invalid IP 2.5} {10.0.1.0/24 10.0.1.9 1}]"},
		{reader(StoredTargets), "# prefix probe weight\n10.0.0.0/24 10.0.1.9 2", "[{10.0.0.0/24 10.0.1.9 2}]"},
		{reader(StoredTargets), "weight,prefix\n10.0.1.9,10.0.1.0/24", "[{10.0.1.0/24 10.0.1.9 1}]"},
		{reader(StoredTargets), "10.0.0.0 24", "[{10.0.0.0/32 10.0.0.0 24}]"},
		{reader(StoredNetworks), "Block list\n10/8\n10.0.0.9\t24\t\n10.1.0.0/16 7", "[{10.0.0.9/32 24 } {10.1.0.0/16 7 }]"},
		{reader(StoredTargets), "prefix,customer,Mbps\n10.0.0.0/24,District #12,5\n10.0.1.0/24,Other,6", "[{10.0.0.0/24 invalid IP 1} {10.0.1.0/24 invalid IP 1}]"},
		{reader(StoredTargets), "prefix,customer,address\n10.0.0.0/24,C# Host,none", "[{10.0.0.0/24 invalid IP 1}]"},
		{reader(StoredTargets), "prefix,end,weight\n10.0.0.9,10.0.0.77,", "[{10.0.0.9/32 10.0.0.9 1}]"},
		{reader(StoredTargets), "# prefix probe share origin\n10.0.0.0/24 10.0.0.9 2 64500", "[{10.0.0.0/24 invalid IP 2}]"},
		{reader(StoredTargets), "# prefix\tprobe\tnote\tweight\n10.0.0.0/24\t10.0.0.9\t\t5", "[{10.0.0.0/24 10.0.0.9 5}]"},
		{reader(StoredNetworks), "10.0.0.9 174 NA\n10.0.1.9 24 -", "[{10.0.0.9/32 174 NA} {10.0.1.9/32 24 -}]"},
		{reader(StoredAliases), "1st draft\n10.0.0.1 10.0.0.2", "[[10.0.0.1 10.0.0.2]]"},
	} {
		if got := c.read(c.text); got != c.want {
			t.Errorf("%q: %s", c.text, got)
		}
	}
}

func FuzzAStoredListAlwaysLoads(f *testing.F) {
	for _, text := range []string{"", "\x00", "hello", "prefix,asn\n10.0.0.0/8,\"", "10.0.0.0 10.0.0.9 - 5\n;\n\"\",", "1681915904,1681981439,7"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, targets := StoredTargets("f", strings.NewReader(text))
		_, networks := StoredNetworks("f", strings.NewReader(text))
		_, aliases := StoredAliases("f", strings.NewReader(text))
		_, forbidden := StoredForbidden("f", strings.NewReader(text))
		if err := errors.Join(targets, networks, aliases, forbidden); err != nil {
			t.Fatal(err)
		}
	})
}
