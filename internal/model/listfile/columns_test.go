package listfile

import (
	"strings"
	"testing"
)

func TestNetworksAsRegistriesAndSpreadsheetsGiveThem(t *testing.T) {
	const want = "[{10.8.0.0/15 64500 Big Net}]"
	for _, text := range []string{
		"Bulk mode; whois.example [2027-01-04 10:00:00 +0000]\nAS | IP | BGP Prefix | CC | Registry | AS Name\n" +
			"64500 | 10.8.0.9 | 10.8.0.0/15 | NL | ripencc | Big Net\nNA | 10.99.0.1 | NA | | other | NA\n64501 64500 | 10.9.0.1 | 10.8.0.0/15 | NL | x | y",
		"Prefix,VLAN,Origin AS number,Name\n10.8.0.0/15,210,64500,Big Net",
		"Origin AS;Peer AS;Route;Next hop name;AS name\n64500;174;10.8.0.0/15;edge;Big Net",
		"# prefix,vlan,asn,name\n10.8.0.0/15,210,64500,Big Net",
		"Netz\tVLAN id\tAS number\tOrganisation\n10.8.0.0/15\t\t64500\tBig Net",
		"prefix\t\tasn\tname\n10.8.0.0/15\t64500\tBig Net",
		"prefix       vlan  asn    name\n-----------  ----  -----  ----\n10.8.0.0/15  210   64500  Big Net",
		"Prefix,Origin,ASN,Name\n10.8.0.0/15,IGP,64500,Big Net",
		"network,autonomous_system_number,autonomous_system_organization\n10.8.0.0/15,64500,\"Big Net\"",
		"address,netmask,asn,name\n10.8.0.0,255.254.0.0,64500,Big Net",
		"10.8.0.0 255.254.0.0 64500 Big Net",
		"10.8.0.0\t10.9.255.255\t64500\tNL\tBig Net\n10.10.0.0\t10.10.2.255\t0\tNone\tNot routed",
		"10.8.0.0,10.9.255.255,64500,\"Big Net\"",
		"10.8.0.0 - 10.9.255.255 AS64500 Big Net",
		"10.8.0.0-10.9.255.255;64500;Big Net",
		"start_ip,end_ip,country,asn,as_name,as_domain\n10.8.0.0,10.9.255.255,NL,AS64500,Big Net,big.example",
		"10.8.0.0/15 64500 Big Net\n10.8.0.0/15 64501 Other Net",
		"# As a routing table gives them\n10.8.0.0/15 64500 Big Net",
		"# Routes seen yesterday, origin first\n10.8.0.0/15 64500 Big Net",
		"# origin checked prefixes only\n10.8.0.0/15 64500 Big Net",
		"# prefix vlan asn name\n10.8.0.0/15 210 AS64500 Big Net",
		"Prefixes by AS\n10.8.0.0/15 64500 Big Net",
		"Our networks\n10.8.0.0/15 64500 Big Net",
	} {
		if got := networks(text); got != want {
			t.Errorf("%q: %s", text, got)
		}
	}
	for text, want := range map[string]string{
		"10.8.0.0 10.8.2.255 7 BT Group":                     "[{10.8.0.0/23 7 BT Group} {10.8.2.0/24 7 BT Group}]",
		"2001:db8::\t2001:db8::ffff\t7":                      "[{2001:db8::/112 7 }]",
		"prefix,vlan,name,asn\n10.0.0.0/8,210,Big, Inc.,7\n": "[{10.0.0.0/8 7 Big, Inc.}]",
	} {
		if got := networks(text); got != want {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestWeightsFollowTheFilesDecimalMark(t *testing.T) {
	for text, want := range map[string]string{
		"prefix;weight\n10.0.0.1;1.500\n10.0.0.2;2,5":      "1500",
		"10.0.0.1 1.500\n10.0.0.2 1.250.000":               "1500",
		"10.0.0.1;1,500\n10.0.0.2;0,25":                    "1.5",
		"10.0.0.1,\"1,500\"\n10.0.0.2,2.5":                 "1500",
		"10.0.0.1;1.500\n10.0.0.2;0.125":                   "1.5",
		"10.0.0.1 1.500":                                   "1.5",
		"10.0.0.1;1.234,5":                                 "1234.5",
		"10.0.0.1;1,234.5":                                 "1234.5",
		"10.0.0.1;1\u202f500":                              "1500",
		"Prefix,VLAN,Traffic (Gbit/s)\n10.0.0.1,210,4":     "4",
		"# Targets by traffic\n10.0.0.1 3":                 "3",
		"# busiest prefixes, weight last\n10.0.0.1 3":      "3",
		"prefix,site\n10.0.0.1,ams":                        "1",
		"Our targets\n10.0.0.1 3 # a title of two words\n": "3",
	} {
		if got := targets(text); !strings.HasPrefix(got, "[{10.0.0.1/32 10.0.0.1 "+want+"}") {
			t.Errorf("%q: %s", text, got)
		}
	}
}

// The last column is what the first release read, and a cluster may hold in its log.
func TestColumnsInDoubtAreRefusedUnlessStoredAlready(t *testing.T) {
	storedTargets, storedNetworks := reader(StoredTargets), reader(StoredNetworks)
	for _, c := range []struct {
		read, stored    func(string) string
		text, want, old string
	}{
		{networks, storedNetworks, "Prefix,VLAN,Nummer\n10.0.0.0/8,210,7", `f:1: the header "Prefix, VLAN, Nummer" names no column for the AS number`, "8 210 7}"},
		{networks, storedNetworks, "Netz;Nummer\n10.0.0.0/8;7", "f:1: the header", "8 7 }"},
		{networks, storedNetworks, "prefix,AS,ASN\n10.0.0.0/8,1,2", `f:1: the header has both "AS" and "ASN"`, "8 1 }"},
		{networks, storedNetworks, "prefix vlan asn\n10.0.0.0/8 210 7\n11.0.0.0/8 9", "f:3: this line does not fit the header on line 1", "8 9 }"},
		{targets, storedTargets, "prefix,vlan\n10.0.0.1,210", `f:1: the header "prefix, vlan" names no column for the weight`, " 210}"},
		{targets, storedTargets, "10.0.0.1;1.500\n10.0.0.2;12", `f:1: weight "1.500" is ambiguous`, " 1.5}"},
		{targets, storedTargets, "10.0.0.1 1.500\n10.0.0.2 2,5\n10.0.0.3 2.5", `f:1: weight "1.500" is ambiguous`, " 1.5}"},
	} {
		if got := c.read(c.text); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q: %s", c.text, got)
		}
		if got := c.stored(c.text); !strings.Contains(got, c.old) {
			t.Errorf("stored %q: %s", c.text, got)
		}
	}
	for text, want := range map[string]string{
		"prefix,vlan,asn\n10.0.0.0/8,210,": "f:2: 10.0.0.0/8 has no AS number",
		"10.9.0.0 10.8.0.0 7":              "f:1: 10.9.0.0 to 10.8.0.0 is no range",
		"prefix;asn\n10.0.0.0/8;64 500":    `f:2: "64 500" is not an AS number`,
	} {
		if got := networks(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestOrdinaryTablesOfNetworksAreRead(t *testing.T) {
	for text, name := range map[string]string{
		"start_ip,stop_ip,asn\n100.64.0.0,100.64.255.255,64500":                                                 "",
		"100.64.0.0,100.64.255.255,64500,School District #12":                                                   "School District #12",
		"100.64.0.0/16 64500 C# Hosting #2 # a note":                                                            "C# Hosting #2",
		"100.64.0.0\t100.64.255.255\t64500\tNL\tLtd \"Example Net":                                              "Ltd \"Example Net",
		"100.64.0.0 0.0.255.255 64500":                                                                          "",
		"100.64.0.0/16\t64500\t360 Net":                                                                         "360 Net",
		`"0","16777215","0.0.0.0/8","-","-"` + "\n" + `"1681915904","1681981439","100.64.0.0/16","64500","Net"`: "Net",
		"1681915904\t1681981439\t64500\tNL\tNet":                                                                "Net",
		"ip_from,ip_to,cidr,asn\n281472363659264,281472363724799,100.64.0.0/16,64500":                           "",
		"281472363659264,281472363724799,64500":                                                                 "",
		"network,country,asn,as_name\n198.51.100.0/24,NL,,\n100.64.0.0/16,NL,AS64500,\"Net, Inc.\"\n; EOF":      "Net, Inc.",
	} {
		if got := networks(text); got != "[{100.64.0.0/16 64500 "+name+"}]" {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestRangesAndMasksAreReadWholeOrRefused(t *testing.T) {
	const whole = "[{203.0.113.0/24 invalid IP 5}]"
	for _, c := range []struct {
		read       func(string) string
		text, want string
	}{
		{targets, "DST_NET,DST_MASK,weight\n203.0.113.0,24,5", whole},
		{targets, "203.0.113.0 255.255.255.0 5", whole},
		{targets, "start,end,weight\n203.0.113.0,203.0.113.255,5", whole},
		{targets, "start,end,weight\n203.0.113.0,203.0.113.254,5", "f:2: 203.0.113.0 to 203.0.113.254 is not one prefix"},
		{targets, "203.0.113.0 203.0.113.255 5", "f:1: 203.0.113.255 may be the end of a range, or the address to probe; write 203.0.113.0/24"},
		{targets, "203.0.113.0/24 255.255.255.0 5", "f:1: 255.255.255.0 is a mask"},
		{targets, "203.0.113.0 24\n198.51.100.0 25", "f:1: 24 may be a length or a weight; write 203.0.113.0/24, or else 203.0.113.0/32 24"},
		{targets, "203.0.113.0 24\n198.51.100.9 25", "[{203.0.113.0/32 203.0.113.0 24}"},
		{targets, "address,Maske,weight\n203.0.113.0,24,5", `f:1: the column "Maske" may make 203.0.113.0 stand for 203.0.113.0/24`},
		{targets, "# prefix weight\n203.0.113.0/24 5\n198.51.100.0/24 198.51.100.9", "[{203.0.113.0/24 invalid IP 5} {198.51.100.0/24 198.51.100.9 1}]"},
		{networks, "from,bis,asn\n100.64.0.0,100.64.255.255,64500", `f:1: the column "bis" may make 100.64.0.0 stand for 100.64.0.0/16`},
		{targets, "203.0.113.0 24\n198.51.100.9 32", "f:1: 24 may be a length or a weight"},
		{networks, "prefix,name,asn\n100.0.0.0/8,Net,7\n100.64.0.0/16,64500", `f:3: "64500" stands in the name's place`},
		{networks, "prefix\tasn\tname\n100.0.0.0/8\t7\tNet\n100.64.0.0/16\t\t64500", `f:3: "64500" stands in the name's place`},
		{networks, "prefix,asn\n100.0.0.0/8,7\n\"100.64.0.0/16,64500\"", `f:3: "100.64.0.0/16,64500" is not an address`},
		{networks, "100.0.0.0/8,7\n64500,100.64.0.0/16", `f:2: "64500" is not an address`},
		{networks, "100.64.0.0/16,64,500,Net", `f:1: "64 500" may be one number`},
		{networks, "100.64.0.0/16\t\t21 Net", "f:1: 21 may start a name"},
		{networks, "100.64.0.9\t24\t", "f:1: 24 may be the length of 100.64.0.9"},
		{networks, "100.64.0.0\t100.64.255.255\t64 500\tNL\tNet", `f:1: "64 500" may be one number`},
		{networks, "100.64.0.0/16 64\u00a0500", `f:1: "64 500" may be one number`},
	} {
		if got := c.read(c.text); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q: %s", c.text, got)
		}
	}
}
