package listfile

import (
	"strings"
	"testing"
)

func TestAHeaderIsFoundAmongTheLinesBeforeTheFirstEntry(t *testing.T) {
	for _, text := range []string{
		"# prefix,rank,asn\n# exported today\n10.0.0.0/8,5,64500",
		"# prefix,rank,asn\n#\n10.0.0.0/8,5,64500",
		"# prefix rank asn\n# ------ ---- ---\n10.0.0.0/8 5 64500",
		"Weekly export\n# prefix,rank,asn\n10.0.0.0/8,5,64500",
		"# prefix,asn,rank\n# prefix,rank,asn\n10.0.0.0/8,5,64500",
		"# prefix,asn,rank\nprefix,rank,asn\n# prefix,asn,rank\n10.0.0.0/8,5,64500",
		"Prefix      Seen by   ASN\n10.0.0.0/8  312       64500",
		"# Prefix    No of peers   Origin AS\n10.0.0.0/8  312       64500",
		"Prefixes  by  AS\n10.0.0.0/8 64500",
		"# Routes seen yesterday, origin first\n# by hand\n10.0.0.0/8 64500",
	} {
		for _, read := range []func(string) string{networks, reader(StoredNetworks)} {
			if got := read(text); got != "[{10.0.0.0/8 64500 }]" {
				t.Errorf("%q: %s", text, got)
			}
		}
	}
	if got := targets("# prefix,vlan,weight\n#\n10.0.0.0/24,210,3"); got != "[{10.0.0.0/24 invalid IP 3}]" {
		t.Errorf("targets: %s", got)
	}
	if got := forbidden("# start,count\n#\n10.0.0.0,768"); !strings.HasPrefix(got, "f:3: the header makes this line a range") {
		t.Errorf("forbidden: %s", got)
	}
}

func TestATitleThatMayMoveTheASNumberIsRefused(t *testing.T) {
	if got := networks("Prefix Seen by ASN\n10.0.0.0/8 312 64500"); !strings.HasPrefix(got, "f:1: 312 or 64500 may be the AS number") {
		t.Error(got)
	}
	for _, text := range []string{"Prefixes sorted by AS\n10.0.0.0/8 64500 Example", "Prefixes sorted by AS\n10.0.0.0 8 64500"} {
		if got := networks(text); !strings.HasPrefix(got, "[{10.0.0.0/8 64500 ") {
			t.Errorf("%q: %s", text, got)
		}
	}
}
