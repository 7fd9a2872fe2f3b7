package listfile

import (
	"strings"
	"testing"
)

func TestALineThatMayBeAHeaderOrATitleIsNotGuessedAt(t *testing.T) {
	for _, text := range []string{
		"# prefix,rank,asn\n# exported today\n10.0.0.0/8,5,64500",
		"Prefix      Seen by   ASN\n10.0.0.0/8  312       64500",
		"# prefix rank asn\n# ------ ---- ---\n10.0.0.0/8 5 AS64500",
		"# address length rank asn\n#\n10.0.0.0 8 5 64500",
		"# IP to ASN\n# exported today\n10.0.0.0/8 64500 12",
	} {
		if got := networks(text); !strings.HasPrefix(got, "f:1: this may be a title or a header") {
			t.Errorf("%q: %s", text, got)
		}
		if got := reader(StoredNetworks)(text); !strings.HasPrefix(got, "[{10.0.0.0/8 ") {
			t.Errorf("stored %q: %s", text, got)
		}
	}
	for _, text := range []string{
		"# IP to ASN\n# exported today\n10.0.0.0/8 AS64500 12",
		"# IP to ASN\n# exported today\n10.0.0.0/8 64500 Big Net",
		"# Prefix Origin AS Name\n# exported today\n10.0.0.0/8 64500 360 Net",
		"# prefix,rank,asn\n# prefix,asn,name\n#\n10.0.0.0/8,64500,360",
	} {
		if got := networks(text); !strings.HasPrefix(got, "[{10.0.0.0/8 64500 ") {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestMasksAndRangesAreReadUnderOtherNames(t *testing.T) {
	for _, text := range []string{
		"Network,Subnet,AS\n10.8.0.0,255.255.255.0,64500",
		"Subnet,IP,AS\n255.255.255.0,10.8.0.0,64500",
		"Address;Prefix;ASN\n10.8.0.0;/24;64500",
		"Network\tCIDR\tASN\n10.8.0.0\t24\t64500",
		"network_start_ip,network_last_ip,autonomous_system_number\n10.8.0.0,10.8.0.255,64500",
		"network_start_integer,network_last_integer,autonomous_system_number\n168296448,168296703,64500",
		"network,network_start_ip,network_last_ip,asn\n10.8.0.0/24,10.8.0.0,10.8.0.255,64500",
		"ip_range_start,ip_range_end,asn\n10.8.0.0,10.8.0.255,64500",
		"startIpNum,endIpNum,asn\n168296448,168296703,64500",
	} {
		if got := networks(text); got != "[{10.8.0.0/24 64500 }]" {
			t.Errorf("%q: %s", text, got)
		}
	}
	if got := targets("Network,Subnet,Weight\n10.8.0.0,255.255.255.0,3"); got != "[{10.8.0.0/24 invalid IP 3}]" {
		t.Error(got)
	}
	if got := networks("prefix,asn\n10.0.0.0/8,1\n255.255.255.0,2"); !strings.HasPrefix(got, "f:3: 255.255.255.0 is a mask") {
		t.Error(got)
	}
}

func TestARowThatStartsWithAFailedFormulaIsNoComment(t *testing.T) {
	for _, read := range []func(string) string{targets, networks, forbidden} {
		for _, cell := range []string{"#N/A", `"#N/A"`, "#REF!", "#NAME?", "#NV", "#¡VALOR!", `"#101"`} {
			if got := read("customer,prefix,asn,weight\n" + cell + ",10.1.0.0/24,7,1\nB,10.2.0.0/24,8,1"); !strings.HasPrefix(got, "f:2: ") {
				t.Errorf("%s: %s", cell, got)
			}
		}
	}
	if got := targets("#TODO! ask about these\n10.1.0.0/24 2"); got != "[{10.1.0.0/24 invalid IP 2}]" {
		t.Error(got)
	}
	if got := reader(StoredTargets)("prefix,weight\n#N/A,3\n10.1.0.0/24,2"); got != "[{10.1.0.0/24 invalid IP 2}]" {
		t.Error(got)
	}
}

func TestProseAmongTheFirstCommentsIsNoHeader(t *testing.T) {
	if got := targets("# Top prefixes, Frankfurt, ranked by traffic\n# exported today\n10.1.0.0/24,900"); got != "[{10.1.0.0/24 invalid IP 900}]" {
		t.Error(got)
	}
	if got := networks("# cut from: prefix,peers,asn\n# kept: first and last\n10.0.0.0/8,64500"); got != "[{10.0.0.0/8 64500 }]" {
		t.Error(got)
	}
}
