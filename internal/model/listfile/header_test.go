package listfile

import (
	"strings"
	"testing"
)

func TestAHeaderIsFoundAboveACommentOrWithAJoiningWord(t *testing.T) {
	for _, text := range []string{
		"# prefix,rank,asn\n# exported today\n10.0.0.0/8,5,64500",
		"Prefix      Seen by   ASN\n10.0.0.0/8  312       64500",
		"# prefix,rank,asn\n#\n10.0.0.0/8,,64500",
		"# prefix,rank,asn,name\n#\n10.0.0.0/8,5,64500,",
		"# prefix\trank\tasn\n# today\n10.0.0.0/8\t5\t64500",
		"# prefix rank asn\n# ------ ---- ---\n10.0.0.0/8 5 64500",
		"# address length rank asn\n#\n10.0.0.0 8 5 64500",
		"Weekly export\n# prefix,rank,asn\n10.0.0.0/8,5,64500",
		"# Prefix    No of peers   Origin AS\n10.0.0.0/8  312       64500",
		"# Prefix    Peer count   Origin\n# today\n10.0.0.0/8  312       64500",
		"# prefix,asn,rank\n# prefix,rank,asn\n#\n10.0.0.0/8,5,64500",
	} {
		for _, read := range []func(string) string{networks, reader(StoredNetworks)} {
			if got := read(text); got != "[{10.0.0.0/8 64500 }]" {
				t.Errorf("%q: %s", text, got)
			}
		}
	}
}

func TestAHeaderWhoseColumnsCannotBePartedIsRefused(t *testing.T) {
	const text = "Prefix Seen by ASN\n10.0.0.0/8 312 64500\n11.0.0.0/8 7 64501"
	if got := networks(text); !strings.HasPrefix(got, "f:1: either of two columns") {
		t.Error(got)
	}
	if got := reader(StoredNetworks)(text); !strings.HasPrefix(got, "[{10.0.0.0/8 312 ") {
		t.Errorf("stored: %s", got)
	}
}

func TestATitleMovesNoASNumberThatANumberFollows(t *testing.T) {
	for _, title := range []string{
		"Prefixes by AS", "Prefixes  by  AS", "Prefixes sorted by AS", "Prefix list by origin AS", "# Prefix and origin AS", "# Prefix to ASN",
		"# prefix -> asn", "# Routes from AS",
		"# Prefix Origin AS Name", "# cut from: prefix,peers,asn", "# Top prefixes, Frankfurt, ranked by AS", "# prefix,rank,asn\n# prefix,asn,name",
	} {
		for _, entry := range []string{"10.0.0.0/8 64500 360", "10.0.0.0/8 64500 360 Net", "10.0.0.0/8,64500,360", "10.0.0.0 8 64500", "10.0.0.0/8 64500 AS64500"} {
			text := title + "\n# exported today\n" + entry + "\n11.0.0.0/8 64501 Big Net"
			if got := networks(text); !strings.HasPrefix(got, "[{10.0.0.0/8 64500 ") || !strings.HasSuffix(got, "64501 Big Net}]") {
				t.Errorf("%q: %s", text, got)
			}
		}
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
