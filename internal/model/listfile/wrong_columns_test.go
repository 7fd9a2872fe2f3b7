package listfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnASPathIsNotTakenForAnOrigin(t *testing.T) {
	for _, line := range []string{
		"10.1.0.0/16|64496 64500", "10.1.0.0/16 64496 64500", "10.1.0.0/16\t3356 174", "10.1.0.0/16,64496 64500 64500,Big Net",
		"10.1.0.0/16 AS64496 AS64500", "10.1.0.0/16 64496 64500 i", "10.1.0.0/16 64496 {64500,64501}", "10.1.0.0/16,64496,64500",
		"10.1.0.0/16 64496 64500 Big Net", "10.1.0.0 16 64496 64500", "10.1.0.0/16|64496 64500|IGP",
	} {
		text := "10.0.0.0/16 64496\n" + line
		if got := networks(text); !strings.HasPrefix(got, "f:2: this may be an AS path") {
			t.Errorf("%q: %s", line, got)
		}
		if got := reader(StoredNetworks)(text); !strings.Contains(got, "{10.1.0.0/16 ") {
			t.Errorf("stored %q: %s", line, got)
		}
	}
	for _, text := range []string{"prefix,asn\n10.1.0.0/16,64496 64500", "prefix AS path\n10.1.0.0/16 64496 64500"} {
		if got := networks(text); !strings.HasPrefix(got, "f:2: this may be an AS path") {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestANameMayBeANumber(t *testing.T) {
	for _, text := range []string{
		"10.1.0.0/16 64500 1984 ehf", "10.1.0.0/16 64500 AS64500 Backbone", "10.1.0.0/16,64500,1001\n10.2.0.0/16,7,A\n10.3.0.0/16,8,B",
	} {
		if got := networks(text); !strings.HasPrefix(got, "[{10.1.0.0/16 64500 ") {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestADefaultRouteOwnsNoAddress(t *testing.T) {
	for _, line := range []string{"0.0.0.0/0 7", "::/0 7", "0.0.0.0/1 7\n128.0.0.0/1 7", "2000::/3 7", "0.0.0.0-255.255.255.255 7", "0.0.0.0\t0\t7"} {
		for _, read := range []func(string) string{networks, reader(StoredNetworks)} {
			if got := read(line + "\n240.0.0.0/4 64500"); got != "[{240.0.0.0/4 64500 }]" {
				t.Errorf("%q: %s", line, got)
			}
		}
	}
}

func TestAnIPv4PrefixInIPv6FormIsReadOrRefused(t *testing.T) {
	for _, read := range []func(string) string{forbidden, reader(StoredForbidden), targets} {
		if got := read("::ffff:203.0.113.0/24"); !strings.Contains(got, "203.0.113.0/24") {
			t.Error(got)
		}
	}
	if got := networks("::ffff:cb00:7100,24,64500"); got != "[{203.0.113.0/24 64500 }]" {
		t.Error(got)
	}
	for _, text := range []string{"::ffff:203.0.113.0/64", "::203.0.113.0/24", "::203.0.113.0/120", "64:ff9b::203.0.113.0/24"} {
		if got := forbidden(text); !strings.Contains(got, "mixes IPv4 and IPv6") {
			t.Errorf("%s: %s", text, got)
		}
	}
}

func TestNamesAreNotReadByPositionUnderAHeader(t *testing.T) {
	const netbox = "IP Address,VRF,Status,Interface,Parent\n192.0.2.1/31,Global,Active,et-0/0/1,core1"
	if all, err := Names("f", strings.NewReader(netbox)); err != nil || fmt.Sprint(all) != "[core1 et-0/0/1]" {
		t.Error(all, err)
	}
	for text, want := range map[string]string{
		"IP Address,VRF,Status,Box\n192.0.2.1,Global,Active,core1": "f:1: the header",
		"Adresse;Status;Gerät\n192.0.2.1;aktiv;core1":              "f:1: the header",
		"Adresse\tStatus\n192.0.2.1\taktiv":                        "f:1: the header",
		"IP Address  VRF     Box\n192.0.2.1   Global  core1":       "f:1: the header",
		"# ip,vrf,box\n192.0.2.1,Global,core1":                     "f:1: the header",
		"192.0.2.1,Global,Active,core1":                            "f:1: this line has more",
		"Our routers\n192.0.2.1 core1 et-0":                        "[core1 et-0]",
		"# exported today, by hand\n192.0.2.1,core1,et-0":          "[core1 et-0]",
	} {
		if got := reader(Names)(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q: %s", text, got)
		}
		if all, err := StoredNames("f", strings.NewReader(text)); err != nil || len(all) != 1 {
			t.Errorf("stored %q: %v, %v", text, all, err)
		}
	}
}

func TestATableOfLinksIsNoListOfAliases(t *testing.T) {
	if got := aliases("local_ip,peer_ip\n192.0.2.0,192.0.2.1"); !strings.HasPrefix(got, `f:1: the column "peer_ip"`) {
		t.Error(got)
	}
}
