package listfile

import (
	"strings"
	"testing"
)

func TestAHashInAColumnOfTextKeepsTheValuesAfterIt(t *testing.T) {
	for _, c := range []struct {
		read       func(string) string
		text, want string
	}{
		{networks, "prefix,name,asn\n10.0.0.0/8,Level 3 #2,64500\n11.0.0.0/8,#1 Hosting,64501 # new", "[{10.0.0.0/8 64500 Level 3 #2} {11.0.0.0/8 64501 #1 Hosting}]"},
		{networks, "name\tprefix\tasn\nNet # 7\t10.0.0.0/8\t64500\n# Old\t11.0.0.0/8\t64501", "[{10.0.0.0/8 64500 Net # 7}]"},
		{targets, "prefix;note;weight\n10.1.2.0/24;see #5;3\n#10.1.3.0/24;old;2", "[{10.1.2.0/24 invalid IP 3}]"},
		{forbidden, "ticket,prefix\n#101,10.0.0.0/8", "f:2: this line may be an entry or a comment"},
		{forbidden, "ticket\tprefix\n#101\t10.0.0.0/8", "f:2: this line may be an entry or a comment"},
		{networks, "name,prefix,asn\nA,11.0.0.0/8,1\n#1 Hosting,10.0.0.0/8,2", "f:3: this line may be an entry or a comment"},
		{forbidden, "prefix,ticket\n#10.0.0.0/8,101\n11.0.0.0/8,102", "[11.0.0.0/8]"},
	} {
		if got := c.read(c.text); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q: %s", c.text, got)
		}
	}
}

func TestAMessageIsNoEmptyList(t *testing.T) {
	for _, read := range []func(string) string{targets, networks, aliases, forbidden} {
		for _, text := range []string{"Error: network is unreachable", "No route to host", "Host not found", "Error:\tno route to host", `{"message":"Invalid target"}`} {
			if got := read(text); !strings.HasPrefix(got, "f:1: ") {
				t.Errorf("%q: %s", text, got)
			}
		}
		for _, text := range []string{"prefix", "prefix weight", "Prefix\tAdded by", "network,comment"} {
			if got := read(text); got != "[]" {
				t.Errorf("%q: %s", text, got)
			}
		}
	}
}
